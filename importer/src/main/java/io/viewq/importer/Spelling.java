package io.viewq.importer;

import io.viewq.state.tasks.TypedName;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reduces text to what a reader sees of it. */
public final class Spelling {
  private static final Pattern ANY_INVISIBLE = Pattern.compile(TypedName.INVISIBLE);

  /** Joiners and selectors are part of the spelling in Persian, Indic scripts and emoji. */
  private static final Pattern STRAY_INVISIBLE =
      Pattern.compile(
          "(?<!\\P{ASCII})%1$s|[%1$s&&[^\\u200C\\u200D\\uFE0F]]".formatted(TypedName.INVISIBLE));

  private static final Pattern SPACE = Pattern.compile("\\p{Z}");
  private static final Pattern DASH = Pattern.compile(TypedName.DASH);
  private static final Pattern NO_LETTER_OR_DIGIT = Pattern.compile("[^\\p{L}\\p{N}]+");

  // Each Cyrillic or Greek letter of the first is drawn like the Latin one at its place in the
  // second.
  private static final String FOREIGN = "АВЕКМНОРСТУХІЈЅаеорсухіјѕкΑΒΕΖΗΙΚΜΝΟΡΤΥΧοικνρ";
  private static final String LATIN = "ABEKMHOPCTYXIJSaeopcyxijskABEZHIKMNOPTYXoikvp";

  private Spelling() {}

  /** Drops invisible characters and outer spaces, and writes spaces and accents in one way. */
  public static String visible(String text) {
    if (isAscii(text)) {
      return text.strip();
    }
    String seen = SPACE.matcher(STRAY_INVISIBLE.matcher(text).replaceAll("")).replaceAll(" ");
    return Normalizer.normalize(seen.strip(), Normalizer.Form.NFC);
  }

  /** Returns the same for visible texts that are drawn alike. */
  static String appearance(String text) {
    String drawn = text;
    if (!isAscii(text)) {
      drawn =
          Normalizer.normalize(ANY_INVISIBLE.matcher(text).replaceAll(""), Normalizer.Form.NFKC);
      drawn = DASH.matcher(drawn).replaceAll("-");
      for (int i = 0; i < FOREIGN.length(); i++) {
        drawn = drawn.replace(FOREIGN.charAt(i), LATIN.charAt(i));
      }
    }
    return drawn.contains("  ") ? drawn.replaceAll(" +", " ") : drawn;
  }

  /** Returns only the letters and digits, in lower case and without accents. */
  static String letters(String text) {
    String apart = Normalizer.normalize(appearance(text), Normalizer.Form.NFD);
    return NO_LETTER_OR_DIGIT.matcher(apart).replaceAll("").toLowerCase(Locale.ROOT);
  }

  static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > Byte.MAX_VALUE) {
        return false;
      }
    }
    return true;
  }

  static boolean isDigits(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (!Character.isDigit(text.charAt(i))) {
        return false;
      }
    }
    return !text.isEmpty();
  }

  static boolean hasLetterOrDigit(String text) {
    return text.chars().anyMatch(Character::isLetterOrDigit);
  }

  static boolean hasDigit(String text) {
    return text.chars().anyMatch(Character::isDigit);
  }
}

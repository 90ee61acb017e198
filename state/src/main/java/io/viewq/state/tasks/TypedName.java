package io.viewq.state.tasks;

import io.viewq.state.access.WorkerNames;
import java.text.Normalizer;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A name as a person typed or pasted it. It matches the names that differ from it only in letter
 * case, spaces, invisible characters or dashes. The rules follow the JDK's version of Unicode, so
 * only reads may use them.
 */
public final class TypedName {
  /** The characters that are not drawn, as a class of a regular expression. */
  public static final String INVISIBLE =
      "[\\p{Cf}\\u034F\\u115F\\u1160\\u17B4\\u17B5\\u180B-\\u180F\\u2800\\u3164\\uFE00-\\uFE0F\\uFFA0\\x{E0100}-\\x{E01EF}]";

  /** The same for dashes, and for the minus signs and bars that are drawn like them. */
  public static final String DASH =
      "[\\p{Pd}\\u02D7\\u2043\\u207B\\u208B\\u2212\\u23AF\\u2500\\u2796\\u30FC\\uFF70]";

  private static final String BLANK = "[\\p{Z}\\p{Cc}" + INVISIBLE + "]";
  private static final Pattern OUTER_BLANKS =
      Pattern.compile("^%1$s++|(?<!%1$s)%1$s++$".formatted(BLANK));

  private static final Pattern ANY_INVISIBLE = Pattern.compile(INVISIBLE);
  private static final Pattern DASHES = Pattern.compile(DASH);
  private static final Pattern GAPS = Pattern.compile("[-" + BLANK + "]+");

  /**
   * A name without its gaps, which are spaces and dashes.
   *
   * @param gaps the places in the text where it had one
   * @param partings those of them that had a dash between two digits
   */
  private record Folded(String text, BitSet gaps, BitSet partings) {
    static Folded of(String name) {
      String plain = plain(name);
      StringBuilder text = new StringBuilder();
      BitSet gaps = new BitSet();
      BitSet partings = new BitSet();
      Matcher gap = GAPS.matcher(plain);
      while (gap.find()) {
        gap.appendReplacement(text, "");
        gaps.set(text.length());
        if (gap.group().contains("-")
            && isDigit(plain, gap.start() - 1)
            && isDigit(plain, gap.end())) {
          partings.set(text.length());
        }
      }
      return new Folded(gap.appendTail(text).toString(), gaps, partings);
    }

    private static boolean isDigit(String text, int index) {
      return index >= 0 && index < text.length() && Character.isDigit(text.charAt(index));
    }

    /**
     * Bins 1-12 and 11-2 are not the same, so each name needs a gap where the other has a parting.
     */
    boolean is(BiPredicate<String, String> related, Folded other) {
      return related.test(text, other.text)
          && partings.stream().allMatch(other.gaps::get)
          && other.partings.get(0, text.length()).stream().allMatch(gaps::get);
    }
  }

  private final String typed;
  private final Folded folded;

  public TypedName(String typed) {
    this.typed = typed;
    this.folded = Folded.of(typed);
  }

  public boolean matches(@Nullable String name) {
    return name != null && folded.is(String::equals, Folded.of(name));
  }

  /** A device's name also matches the workers under it, such as {@code robot-12/arm}. */
  boolean matchesWorker(@Nullable String worker) {
    return worker != null && folded.is(WorkerNames::owns, Folded.of(worker));
  }

  /** Returns a few likely spellings, for look-ups among names that are too many to compare. */
  List<String> spellings() {
    String trimmed = OUTER_BLANKS.matcher(typed).replaceAll("");
    return Stream.of(
            typed, trimmed, trimmed.toLowerCase(Locale.ROOT), trimmed.toUpperCase(Locale.ROOT))
        .distinct()
        .toList();
  }

  /** Leaves one case, one kind of dash and one way to write each letter, and nothing invisible. */
  private static String plain(String name) {
    String visible =
        Normalizer.normalize(ANY_INVISIBLE.matcher(name).replaceAll(""), Normalizer.Form.NFKD);
    // Turkish has a dot on the capital of i, which decomposing has set apart.
    return DASHES
        .matcher(visible)
        .replaceAll("-")
        .toLowerCase(Locale.ROOT)
        .toUpperCase(Locale.ROOT)
        .replace("I\u0307", "I");
  }
}

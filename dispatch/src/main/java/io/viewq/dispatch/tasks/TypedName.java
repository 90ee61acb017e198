package io.viewq.dispatch.tasks;

import io.viewq.dispatch.Ownership;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.function.BiPredicate;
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
  private static final Pattern BLANKS = Pattern.compile(BLANK);
  private static final Pattern OUTER_BLANKS =
      Pattern.compile("^%1$s++|(?<!%1$s)%1$s++$".formatted(BLANK));

  private static final Pattern ANY_INVISIBLE = Pattern.compile(INVISIBLE);
  private static final Pattern DASHES = Pattern.compile(DASH);
  private static final Pattern GAPS = Pattern.compile("[-" + BLANK + "]+");
  private static final Pattern GAP_BESIDE_NO_DIGIT = Pattern.compile("(?<!\\d)-|-(?!\\d)");

  /** A name in the two forms in which it is compared. */
  private record Folded(String withoutSpaces, String withoutDashes) {
    static Folded of(String name) {
      String plain = plain(name);
      String gapped = GAPS.matcher(plain).replaceAll("-");
      // Bins 1-12 and 11-2 are not the same.
      return new Folded(
          BLANKS.matcher(plain).replaceAll(""), GAP_BESIDE_NO_DIGIT.matcher(gapped).replaceAll(""));
    }

    boolean is(BiPredicate<String, String> related, Folded other) {
      return related.test(withoutSpaces, other.withoutSpaces)
          || (!withoutDashes.isEmpty() && related.test(withoutDashes, other.withoutDashes));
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
    return worker != null && folded.is(Ownership::owns, Folded.of(worker));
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

package io.viewq.dispatch.tasks;

import io.viewq.dispatch.Ownership;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A name as a person typed or pasted it. It matches the names that differ from it only in letter
 * case, spaces, invisible characters or the kind of dash. The rules follow the JDK's version of
 * Unicode, so only reads may use them.
 */
public final class TypedName {
  private static final String BLANK = "[\\p{Z}\\p{Cc}\\p{Cf}]";
  private static final Pattern BLANKS = Pattern.compile(BLANK);
  private static final Pattern OUTER_BLANKS =
      Pattern.compile("^%1$s++|(?<!%1$s)%1$s++$".formatted(BLANK));
  private static final Pattern DASHES = Pattern.compile("\\p{Pd}");

  private final String typed;
  private final String folded;

  public TypedName(String typed) {
    this.typed = typed;
    this.folded = fold(typed);
  }

  public boolean matches(@Nullable String name) {
    return name != null && fold(name).equals(folded);
  }

  /** A device's name also matches the workers under it, such as {@code robot-12/arm}. */
  boolean matchesWorker(@Nullable String worker) {
    return worker != null && Ownership.owns(folded, fold(worker));
  }

  /** Returns a few likely spellings, for look-ups among names that are too many to compare. */
  List<String> spellings() {
    String trimmed = OUTER_BLANKS.matcher(typed).replaceAll("");
    return Stream.of(
            typed, trimmed, trimmed.toLowerCase(Locale.ROOT), trimmed.toUpperCase(Locale.ROOT))
        .distinct()
        .toList();
  }

  private static String fold(String name) {
    String visible =
        BLANKS.matcher(Normalizer.normalize(name, Normalizer.Form.NFKC)).replaceAll("");
    return DASHES
        .matcher(visible)
        .replaceAll("-")
        .toLowerCase(Locale.ROOT)
        .toUpperCase(Locale.ROOT);
  }
}

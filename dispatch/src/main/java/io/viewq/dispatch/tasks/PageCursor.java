package io.viewq.dispatch.tasks;

import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text that continues a listing. It names a rank rather than a task, so it works on any replica
 * and whatever has become of the tasks already listed.
 */
final class PageCursor {
  private static final Pattern FORM =
      Pattern.compile("([a-z_]+)-([0-9a-f]{1,16})-([0-9a-f]{1,16})-([0-9a-f]{1,15})");

  private PageCursor() {}

  static String after(Enum<?> listed, Rank last) {
    return "%s-%x-%x-%x".formatted(nameOf(listed), last.queue(), last.value(), last.ticket());
  }

  /** Returns the lowest rank that belongs on the next page. */
  static Rank parse(Enum<?> listed, String cursor) throws Refusal {
    Matcher parts = FORM.matcher(cursor);
    if (!parts.matches() || !parts.group(1).equals(nameOf(listed))) {
      throw Refusal.badCursor();
    }
    return new Rank(number(parts, 2), number(parts, 3), number(parts, 4) + 1);
  }

  private static String nameOf(Enum<?> listed) {
    return listed.name().toLowerCase(Locale.ROOT);
  }

  private static long number(Matcher parts, int group) {
    return HexFormat.fromHexDigitsToLong(parts.group(group));
  }
}

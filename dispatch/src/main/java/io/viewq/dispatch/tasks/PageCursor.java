package io.viewq.dispatch.tasks;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a listing goes on. It has ranks rather than a task, so it works on any replica and whatever
 * has become of the tasks already listed.
 *
 * @param frame in a search, the rank of the queue that was being listed; in a listing by token, the
 *     rank at which it ends
 * @param task the lowest rank that belongs on the next page
 */
record PageCursor(Rank frame, Rank task) {
  private static final String RANK = "-([0-9a-f]{1,16})".repeat(3) + "-([0-9a-f]{1,15})";
  private static final Pattern FORM = Pattern.compile("([a-z_]+)" + RANK + RANK);

  static PageCursor parse(String kind, String cursor) throws Refusal {
    Matcher parts = FORM.matcher(cursor);
    if (!parts.matches() || !parts.group(1).equals(kind)) {
      throw Refusal.badCursor();
    }
    return new PageCursor(rank(parts, 2), rank(parts, 6));
  }

  static boolean isOf(String kind, String cursor) {
    return cursor.startsWith(kind + "-");
  }

  String format(String kind) {
    return kind + format(frame) + format(task);
  }

  private static String format(Rank rank) {
    return "-%x-%x-%x-%x".formatted(rank.queue(), rank.value(), rank.readyMillis(), rank.ticket());
  }

  private static Rank rank(Matcher parts, int first) {
    return new Rank(
        number(parts, first),
        number(parts, first + 1),
        number(parts, first + 2),
        number(parts, first + 3));
  }

  private static long number(Matcher parts, int group) {
    return HexFormat.fromHexDigitsToLong(parts.group(group));
  }
}

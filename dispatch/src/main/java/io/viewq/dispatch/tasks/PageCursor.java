package io.viewq.dispatch.tasks;

import io.viewq.protocol.wire.TaskState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text that continues a listing. It names a rank rather than a task, so it works on any replica
 * and whatever has become of the tasks already listed.
 */
final class PageCursor {
  private static final Pattern FORM = Pattern.compile("([a-z]+)_(-?[0-9]{1,16})_([0-9]{1,16})");

  private PageCursor() {}

  static String after(TaskState state, Rank last) {
    return Outcomes.nameOf(state) + '_' + last.value() + '_' + last.ticket();
  }

  /** Returns the lowest rank that belongs on the next page. */
  static Rank parse(TaskState state, String cursor) throws Refusal {
    Matcher parts = FORM.matcher(cursor);
    if (!parts.matches() || !parts.group(1).equals(Outcomes.nameOf(state))) {
      throw Refusal.badCursor();
    }
    return Rank.of(Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3)) + 1);
  }
}

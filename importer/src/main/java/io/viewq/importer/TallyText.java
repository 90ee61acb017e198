package io.viewq.importer;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Says what became of an import's rows. */
public final class TallyText {
  private record Remedy(long tasks, String text) {}

  private TallyText() {}

  public static String summary(Tally.Totals totals) {
    StringBuilder words = new StringBuilder(tasks(totals.created()) + " added.");
    if (totals.existing() > 0) {
      words.append(
          " %s there already, the first on line %d."
              .formatted(tasks(totals.existing()), totals.firstExistingLine()));
    }
    if (totals.completed() + totals.dead() > 0) {
      words.append(
          " Of those, these will not be picked again: %d completed, %d dead."
              .formatted(totals.completed(), totals.dead()));
    }
    return words.toString();
  }

  public static String describe(Tally.LeftOut row) {
    if (row.after() != null) {
      return "line %d: The task '%s' in %s is %s, because its `after` names '%s', which will not be done."
          .formatted(row.line(), row.id(), row.zone(), row.state(), row.after());
    }
    String detail = row.conflict() ? " that differs from this row" : "";
    boolean isHeld = row.state().equals("claimed") || row.state().equals("overdue");
    return "line %d: The id '%s' in %s is that of a %s."
        .formatted(
            row.line(),
            row.id(),
            row.zone(),
            isHeld && !row.conflict()
                ? "held task whose cancellation has been requested"
                : row.state() + " task" + detail);
  }

  public static List<String> remedies(Tally.Totals totals) {
    return Stream.of(
            new Remedy(
                totals.cancelled(),
                "not added, because a cancelled task has the id. To add such rows, run this again with --reopen-cancelled."),
            new Remedy(
                totals.conflicting(),
                "not added, because the id is that of a task with another queue, payload, lock, tag, `reply_to` or `after`, or a shorter delay. Compare them with 'viewq task' first: a task that has only been moved to another queue is yours already. If yours are other work, give those rows other ids, or cancel the unfinished tasks and give --reopen-cancelled."),
            new Remedy(
                totals.behindConflicting(),
                "not added, because `after` names such a row, or one that waits for it. Mend that row, and any `after` that names it, and run this again."),
            new Remedy(
                totals.cancelRequested(),
                "not added, because a task with the id is being cancelled, and is still held. Once the holders have stopped, run this again with --reopen-cancelled."),
            new Remedy(totals.dead(), "given up as dead. Revive such tasks with 'viewq release'."),
            new Remedy(
                totals.stalled(),
                "cancelled or held up by a task in `after` that is cancelled, about to be, or dead. Add or release that one first, and then run this again with --reopen-cancelled."))
        .filter(remedy -> remedy.tasks() > 0)
        .map(remedy -> tasks(remedy.tasks()) + " " + remedy.text())
        .toList();
  }

  public static String tasks(long count) {
    return count == 1 ? "1 task was" : String.format(Locale.ROOT, "%,d tasks were", count);
  }
}

package io.viewq.importer;

import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * Finds the rows that are in already, but whose tasks do not wait for all that their {@code after}
 * names. The cluster can say so only once the rows above have been added, and one of those may be a
 * step that was completed and has been forgotten since.
 *
 * @param isInFile takes a zone, and an id for which some row waits
 */
record RepeatedSteps(
    TaskReader reader,
    BiPredicate<String, String> isInFile,
    boolean reopensCancelled,
    BadRows bad) {
  /** Takes a row, and the task that has its id. The check ends when the reader finishes. */
  void check(String zone, Batch.Row row, TaskInfo own) {
    if (own.getState() != TaskState.CANCELLED) {
      checkNext(zone, row, notAwaitedBy(own, row));
    }
  }

  private static Iterator<String> notAwaitedBy(TaskInfo task, Batch.Row row) {
    return row.task().getAfterList().stream()
        .filter(id -> !task.getWaitingForList().contains(id))
        .iterator();
  }

  /** Reads the steps one by one, so that a row is reported once at most. */
  private void checkNext(String zone, Batch.Row row, Iterator<String> steps) {
    if (steps.hasNext()) {
      String id = steps.next();
      reader.read(
          zone,
          id,
          step ->
              problemWith(zone, row, id, step)
                  .ifPresentOrElse(
                      problem -> bad.add(row.line(), problem), () -> checkNext(zone, row, steps)));
    }
  }

  private Optional<String> problemWith(
      String zone, Batch.Row row, String id, Optional<TaskInfo> step) {
    if (step.isEmpty()) {
      return isInFile.test(zone, id)
          ? Optional.of(
              "Its task is in already, but '%s' in its `after` would be added now. If that step was completed and has been forgotten, remove its row. If it is new, cancel this row's task and give --reopen-cancelled, or give this row another id."
                  .formatted(id))
          : Optional.empty();
    }
    TaskState state = step.get().getState();
    if (state == TaskState.CANCELLED && reopensCancelled && isInFile.test(zone, id)) {
      return Optional.of(
          "Its task is in already, and would not wait for '%s', which would be added anew. Cancel this row's task, so that both are, or remove this row if it may go first."
              .formatted(id));
    }
    return state == TaskState.COMPLETED
            || (state == TaskState.CANCELLED && row.task().getOnCancelled() == OnCancelled.CONTINUE)
        ? Optional.empty()
        : Optional.of(
            "Its task is in already, and does not wait for '%s'. Add that with 'viewq update --add-after', or cancel the task and give --reopen-cancelled."
                .formatted(id));
  }
}

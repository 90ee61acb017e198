package io.viewq.importer;

import io.viewq.protocol.wire.TaskInfo;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the rows that are in already, and wait in vain for a step that their tasks have gained
 * since. No {@code after} in the file leads to such a step.
 */
final class AddedSteps {
  private final TaskReader reader;
  private final Tally tally;
  private final Tally.StallListener onStalled;

  private record Waiter(long line, TaskInfo task) {}

  /** By zone and id. */
  private final Map<List<String>, Waiter> waiters = new HashMap<>();

  AddedSteps(TaskReader reader, Tally tally, Tally.StallListener onStalled) {
    this.reader = reader;
    this.tally = tally;
    this.onStalled = onStalled;
  }

  /** Must come once all rows are in. */
  void countStalled(Spool spool, MadeUpIds ids) throws IOException, InterruptedException {
    if (!tally.hasBlockedRepeats()) {
      return;
    }
    Predecessors predecessors = new Predecessors(reader, this::heldUp);
    spool.forEachRow(
        (to, row) -> {
          if (tally.isBlockedRepeat(row.line())) {
            reader.read(
                to.zone(),
                ids.named(to, row).getId(),
                own -> own.ifPresent(task -> follow(predecessors, to.zone(), row, task)));
          }
        });
    reader.finish();
  }

  private void follow(Predecessors predecessors, String zone, Batch.Row row, TaskInfo task) {
    if (!row.task().getAfterList().containsAll(task.getWaitingForList())) {
      TaskInfo small = task.toBuilder().clearPayload().build();
      waiters.put(List.of(zone, task.getId()), new Waiter(row.line(), small));
      predecessors.follow(zone, small);
    }
  }

  private void heldUp(String zone, String id, TaskInfo obstacle) {
    Waiter waiter = waiters.get(List.of(zone, id));
    if (waiter != null) {
      onStalled.stalled(zone, id, obstacle.getState());
      tally.addStalled(zone, waiter.line(), waiter.task(), obstacle.getId());
    }
  }
}

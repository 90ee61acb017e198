package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the backlog that release 0.1.0 stored from rows into {@link Runs}, queue by queue and in
 * claim order. Like all making of runs it changes no answer, so each replica does it by itself, and
 * may serve between any two steps if it is restarted. Tasks that have become ready since the
 * upgrade rank after all of these, so their runs cannot overlap.
 */
record Conversion(Tables tables, TaskIndexing indexing) {
  private static final int TASKS_PER_STEP = 128;

  /**
   * How far it has got. No task behind that may be converted, as runs may surround it.
   *
   * @param lastTicket the last that the former release gave out
   * @param queue a rank among all queues
   * @param task a rank in that queue
   */
  record Progress(long lastTicket, Rank queue, Rank task) {
    static Progress start(long lastTicket) {
      return new Progress(lastTicket, Rank.LOWEST, Rank.LOWEST);
    }

    void write(RowWriter out) {
      task.write(queue.write(out.unsigned(lastTicket)));
    }

    static Progress read(RowReader in) {
      return new Progress(in.unsigned(), Rank.read(in), Rank.read(in));
    }
  }

  /** Takes a bounded step, and returns how many tasks it has passed. */
  long step(Progress progress) {
    IndexEntry entry = tables.indexes().ceiling(Keys.allQueues(), progress.queue());
    if (entry == null) {
      tables.ledger().conversion = null;
      return 0;
    }
    TaskQueue queue = tables.queues().get(entry.target());
    List<IndexEntry> offers =
        tables.indexes().list(queue.offeredIndex, progress.task(), 2 * TASKS_PER_STEP);
    int count = Math.min(offers.size(), TASKS_PER_STEP);
    tables.live().prefetch(offers.subList(count, offers.size()));
    long passed = 0;
    for (int i = 0; i < count; i++) {
      Rank next = i + 1 < offers.size() ? offers.get(i + 1).rank() : null;
      passed += convert(queue, offers.get(i), next, progress.lastTicket());
    }
    tables.ledger().conversion =
        count < offers.size()
            ? new Progress(progress.lastTicket(), entry.rank(), offers.get(count).rank())
            : new Progress(progress.lastTicket(), entry.rank().next(), Rank.LOWEST);
    return passed;
  }

  /** Converts an offer and the other tasks of its lock, if they can all be neighbours in a run. */
  private int convert(TaskQueue queue, IndexEntry offer, @Nullable Rank next, long lastTicket) {
    long priority = offer.rank().value();
    if ((next == null || next.value() != priority) && !tables.runs().hasOpenRun(queue, priority)) {
      return 1; // It would be alone in its run.
    }
    Task first = tables.live().get(offer);
    List<IndexEntry> entries =
        first.lock == null
            ? List.of(offer)
            : tables.locks().named(first.zone, first.lock).onlyLane(queue, Run.TASKS_THAT_FIT);
    Rank last = entries.isEmpty() ? null : entries.getLast().rank();
    if (last == null
        || !entries.getFirst().equals(offer)
        || last.value() != priority
        || (next != null && next.isBefore(last))) {
      return 1;
    }
    List<Task> tasks = entries.stream().map(tables.live()::get).toList();
    if (tasks.stream()
        .allMatch(task -> task.state == TaskState.READY && task.ticket <= lastTicket)) {
      indexing.moveToRun(tasks);
    }
    return tasks.size();
  }
}

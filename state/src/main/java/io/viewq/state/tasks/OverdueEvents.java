package io.viewq.state.tasks;

import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.TaskState;
import java.util.List;

/**
 * Gives overdue tasks their events. Any number of tasks {@linkplain Timetable become overdue} in
 * one step, but an event changes its task's row. So timer messages record them a bounded number at
 * a time, and a task that is changed before its turn gets its event just ahead of that change's.
 *
 * <p>An index has one entry for each queue with such tasks left. Its rank is the queue's number,
 * and then the rank among the queue's leases from which to go on.
 */
record OverdueEvents(Tables tables) {
  static final int EVENTS_PER_RUN = 1_000;

  boolean areWaiting() {
    return unrecorded().first() != null;
  }

  /** Must come before the queue passes the lease of its alarm. */
  void beforePassing(TaskQueue queue) {
    IndexEntry waiting =
        tables.indexes().ceiling(unrecorded().key, Rank.startOfQueue(queue.number));
    if (waiting == null || waiting.rank().queue() != queue.number) {
      Rank first = Linked.row(tables.leases().next(queue), queue.key).rank();
      unrecorded().add(first.inQueue(queue.number), queue.key);
    }
  }

  /** Does a bounded part of what is left. */
  void recordSome(Lifecycle lifecycle, long nowMillis) {
    for (int left = EVENTS_PER_RUN; left > 0 && areWaiting(); left--) {
      tables.room().make();
      IndexEntry waiting = Linked.row(unrecorded().first(), unrecorded().key);
      TaskQueue queue = tables.queues().get(waiting.target());
      unrecorded().remove(waiting.rank());
      List<IndexEntry> leases =
          tables.states().list(queue, TaskState.OVERDUE, waiting.rank().inQueue(0), 2);
      if (!leases.isEmpty()) {
        Task task = tables.live().get(leases.getFirst());
        lifecycle.catchUp(task, nowMillis);
        recordIfOwed(task, nowMillis);
      }
      if (leases.size() > 1) {
        unrecorded().add(leases.getLast().rank().inQueue(queue.number), queue.key);
      }
    }
  }

  private WatchedIndex unrecorded() {
    return tables.queues().unrecordedOverdue;
  }

  /** Must come before any change of a task that may be held. */
  void recordIfOwed(Task task, long nowMillis) {
    if (task.isHeld() && !task.hasOverdueEvent && tables.queues().of(task).isOverdue(task)) {

      task.hasOverdueEvent = true;
      tables.events().record(task, Event.Kind.OVERDUE, nowMillis);
      tables.live().changed(task);
    }
  }
}

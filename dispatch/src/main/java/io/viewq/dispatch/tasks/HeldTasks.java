package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskState;

/**
 * Keeps each held task in the indexes of its queue's leases and of its worker's tasks, and for
 * {@link NameSearch} in that of the shortened leases.
 */
final class HeldTasks {
  final FreshClaims fresh = new FreshClaims(this::index);

  private final Queues queues;
  private final Timetable leases;
  private final Indexes indexes;

  HeldTasks(Queues queues, Timetable leases, Indexes indexes) {
    this.queues = queues;
    this.leases = leases;
    this.indexes = indexes;
  }

  void add(Task task, long nowMillis) {
    fresh.add(task, nowMillis);
  }

  void remove(TaskQueue queue, Task task) {
    if (!fresh.remove(task)) {
      leases.remove(queue, task);
      indexes.remove(heldBy(task), Rank.ofTicket(task.ticket));
      countIfOverdue(queue, task, -1);
      if (task.wasLeaseShortened) {
        indexes.remove(Keys.shortened(queue.number), Rank.ofTicket(task.ticket));
      }
    }
  }

  private void index(Task task) {
    TaskQueue queue = queues.of(task);
    leases.add(queue, task);
    indexes.add(heldBy(task), Rank.ofTicket(task.ticket), task.key);
    countIfOverdue(queue, task, 1);
    if (task.wasLeaseShortened) {
      indexes.add(Keys.shortened(queue.number), Rank.ofTicket(task.ticket), task.key);
    }
  }

  private void countIfOverdue(TaskQueue queue, Task task, int change) {
    if (queue.isOverdue(task)) {
      queues.addToCount(queue, TaskState.OVERDUE, change);
    }
  }

  private static Key heldBy(Task task) {
    return Keys.heldBy(task.zone, Invariant.present(task.holder));
  }
}

package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;

/**
 * Keeps each held task in three indexes: its queue's leases, its worker's tasks and its zone's.
 *
 * <p>The last is for reads that take several pages. It is in the order of tokens, so a task keeps
 * its place however its lease changes, and a new claim is ahead of every cursor.
 */
final class HeldTasks {
  final FreshClaims fresh = new FreshClaims(this::index);

  private final LiveTasks live;
  private final Queues queues;
  private final Timetable leases;
  private final Indexes indexes;

  HeldTasks(LiveTasks live, Queues queues, Timetable leases, Indexes indexes) {
    this.queues = queues;
    this.leases = leases;
    this.indexes = indexes;
    this.live = live;
    live.cached().forEach(task -> fresh.add(task, /* nowMillis= */ 0));
  }

  /**
   * Returns a place in {@link Keys#heldIn}. With the queue in it, a listing can pass over others.
   */
  static Rank rankInZone(long ticket, long queueNumber) {
    return Rank.of(ticket, queueNumber);
  }

  static boolean isInQueue(IndexEntry ofZone, TaskQueue queue) {
    return ofZone.rank().ticket() == queue.number;
  }

  void add(Task task, long nowMillis) {
    if (task.isCrashLooping) {
      addCrashLoop(queues.of(task), task);
    }
    fresh.add(task, nowMillis);
  }

  void remove(TaskQueue queue, Task task) {
    if (task.isCrashLooping) {
      removeCrashLoop(queue, task);
    }
    if (!fresh.remove(task)) {
      removeLease(queue, task);
      indexes.remove(heldBy(task), Rank.ofTicket(task.ticket));
      indexes.remove(queue.zonesHeldIndex, rankInZone(task.ticket, queue.number));
    }
  }

  /** Gives a held task's lease another end. The caller must save the task. */
  void moveLease(Task task, long dueMillis, long nowMillis) {
    if (fresh.remove(task)) {
      task.dueMillis = dueMillis;
      fresh.add(task, nowMillis);
    } else {
      TaskQueue queue = queues.of(task);
      removeLease(queue, task);
      task.dueMillis = dueMillis;
      addLease(queue, task);
    }
  }

  /** Notes that the task's holder has opened a session. The caller must save the task. */
  void resume(Task task) {
    TaskQueue queue = queues.of(task);
    task.resumed += task.resumed < Integer.MAX_VALUE ? 1 : 0;
    if (!task.isCrashLooping && task.resumed > queue.settings.getMaxAttempts()) {
      task.isCrashLooping = true;
      addCrashLoop(queue, task);
    }
  }

  private void addCrashLoop(TaskQueue queue, Task task) {
    indexes.add(Keys.crashLooping(queue.number), Rank.ofTicket(task.ticket), task.key);
    if (queue.crashLooping++ == 0) {
      indexes.add(Keys.queuesWithCrashLoops(), queue.rankAmongAll(), queue.key);
    }
    queues.changed(queue);
  }

  private void removeCrashLoop(TaskQueue queue, Task task) {
    indexes.remove(Keys.crashLooping(queue.number), Rank.ofTicket(task.ticket));
    if (--queue.crashLooping == 0) {
      indexes.remove(Keys.queuesWithCrashLoops(), queue.rankAmongAll());
    }
    queues.changed(queue);
  }

  private void index(Task task) {
    live.noteSettled(task);
    TaskQueue queue = queues.of(task);
    addLease(queue, task);
    indexes.add(heldBy(task), Rank.ofTicket(task.ticket), task.key);
    indexes.add(queue.zonesHeldIndex, rankInZone(task.ticket, queue.number), task.key);
  }

  private void addLease(TaskQueue queue, Task task) {
    leases.add(queue, task);
    countIfOverdue(queue, task, 1);
  }

  private void removeLease(TaskQueue queue, Task task) {
    leases.remove(queue, task);
    countIfOverdue(queue, task, -1);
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

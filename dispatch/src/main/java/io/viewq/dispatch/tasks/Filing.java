package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.protocol.wire.TaskState;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task in the counts and indexes that its row calls for. A field that decides its place may
 * change only between {@link #unfile} and {@link #file}.
 */
final class Filing {
  private final Tables tables;
  private final Indexes indexes;

  Filing(Tables tables) {
    this.tables = tables;
    this.indexes = tables.indexes();
  }

  /** Saves the task and enters it under its queue and state. */
  void file(Task task) {
    tables.live().changed(task);
    TaskQueue queue = tables.queues().of(task);
    tables.queues().addToCount(queue, task.state, 1);
    if (task.state != TaskState.READY) {
      indexes.add(queue.indexOf(task.state), Rank.ofTicket(task.ticket), task.key);
    } else if (task.lock == null) {
      tables.offers().offer(queue, inClaimOrder(task));
    } else {
      tables.locks().named(task.zone, task.lock).addReady(queue, inClaimOrder(task));
    }
    Key timers = timersOf(task.state);
    if (timers != null) {
      indexes.add(timers, Rank.of(task.dueMillis, task.ticket), task.key);
    }
    Key stuck = stuckIn(task.state);
    if (stuck != null) {
      indexes.add(stuck, ZoneOrder.rank(task.zone, task.ticket), task.key);
    }
  }

  /** Undoes {@link #file}, and returns the task's queue. */
  TaskQueue unfile(Task task) {
    TaskQueue queue = tables.queues().of(task);
    tables.queues().addToCount(queue, task.state, -1);
    if (task.state != TaskState.READY) {
      indexes.remove(queue.indexOf(task.state), Rank.ofTicket(task.ticket));
    } else if (task.lock == null) {
      tables.offers().withdraw(queue, inClaimOrder(task));
    } else {
      tables.locks().named(task.zone, task.lock).removeReady(queue, inClaimOrder(task));
    }
    Key timers = timersOf(task.state);
    if (timers != null) {
      indexes.remove(timers, Rank.of(task.dueMillis, task.ticket));
    }
    Key stuck = stuckIn(task.state);
    if (stuck != null) {
      indexes.remove(stuck, ZoneOrder.rank(task.zone, task.ticket));
    }
    return queue;
  }

  /** Gives an unfiled task, and its lock, to the worker, with a new token. */
  void hold(Task task, String worker) {
    task.holder = worker;
    task.ticket = tables.ledger().nextTicket();
    indexes.add(Keys.heldBy(task.zone, worker), Rank.ofTicket(task.ticket), task.key);
    if (task.lock != null) {
      tables.locks().named(task.zone, task.lock).take(worker, task.id);
    }
  }

  /** Undoes {@link #hold}, if the task is held. */
  void letGo(Task task) {
    if (task.holder == null) {
      return;
    }
    indexes.remove(Keys.heldBy(task.zone, task.holder), Rank.ofTicket(task.ticket));
    task.holder = null;
    if (task.lock != null) {
      tables.locks().named(task.zone, task.lock).free();
    }
  }

  private static IndexEntry inClaimOrder(Task task) {
    return new IndexEntry(Rank.of(task.priority, task.ticket), task.key);
  }

  private static @Nullable Key stuckIn(TaskState state) {
    return switch (state) {
      case OVERDUE -> Keys.OVERDUE;
      case DEAD -> Keys.DEAD;
      default -> null;
    };
  }

  private static @Nullable Key timersOf(TaskState state) {
    return switch (state) {
      case DELAYED -> Keys.DELAYS;
      case CLAIMED -> Keys.LEASES;
      default -> null;
    };
  }
}

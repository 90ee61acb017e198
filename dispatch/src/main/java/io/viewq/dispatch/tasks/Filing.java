package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskState;
import java.util.function.BiConsumer;

/**
 * Keeps a task in the counts and indexes that its row calls for. A field that decides its place may
 * change only between {@link #unfile} and {@link #file}.
 */
final class Filing {
  final Key delays = Keys.delays();
  final Key leases = Keys.leases();
  final FreshClaims freshClaims = new FreshClaims(this::index);

  private final Tables tables;

  Filing(Tables tables) {
    this.tables = tables;
  }

  /** Saves the task and enters it under its queue and state. */
  void file(Task task, long nowMillis) {
    tables.live().changed(task);
    TaskQueue queue = tables.queues().of(task);
    tables.queues().addToCount(queue, task.state, 1);
    if (task.state == TaskState.CLAIMED) {
      freshClaims.add(task, nowMillis);
    } else if (task.state != TaskState.READY) {
      index(task);
    } else if (task.lock == null) {
      tables.offers().offer(queue, inClaimOrder(task));
    } else {
      tables.locks().named(task.zone, task.lock).addReady(queue, inClaimOrder(task));
    }
  }

  /** Undoes {@link #file}, and returns the task's queue. */
  TaskQueue unfile(Task task) {
    TaskQueue queue = tables.queues().of(task);
    tables.queues().addToCount(queue, task.state, -1);
    if (task.state != TaskState.READY) {
      unindex(task);
    } else if (task.lock == null) {
      tables.offers().withdraw(queue, inClaimOrder(task));
    } else {
      tables.locks().named(task.zone, task.lock).removeReady(queue, inClaimOrder(task));
    }
    return queue;
  }

  /** Gives an unfiled task, and its lock, to the worker, with a new token. */
  void hold(Task task, String worker) {
    task.holder = worker;
    task.ticket = tables.ledger().nextTicket();
    if (task.lock != null) {
      tables.locks().named(task.zone, task.lock).take(worker, task.id());
    }
  }

  /** Undoes {@link #hold}, if the unfiled task is held. */
  void letGo(Task task) {
    if (task.holder == null) {
      return;
    }
    task.holder = null;
    if (task.lock != null) {
      tables.locks().named(task.zone, task.lock).free();
    }
  }

  private void index(Task task) {
    tables.ledger().stranded = tables.ledger().stranded.plus(task.state, 1);
    forEachPlace(task, (index, rank) -> tables.indexes().add(index, rank, task.key));
  }

  private void unindex(Task task) {
    if (!freshClaims.remove(task)) {
      tables.ledger().stranded = tables.ledger().stranded.plus(task.state, -1);
      forEachPlace(task, tables.indexes()::remove);
    }
  }

  /** Visits each index that a task belongs in while it is not ready, with its rank there. */
  private void forEachPlace(Task task, BiConsumer<Key, Rank> visit) {
    Rank byTicket = Rank.ofTicket(task.ticket);
    visit.accept(tables.queues().of(task).indexOf(task.state), byTicket);
    if (task.holder != null) {
      visit.accept(Keys.heldBy(task.zone, task.holder), byTicket);
    }
    switch (task.state) {
      case DELAYED -> visit.accept(delays, Rank.of(task.dueMillis, task.ticket));
      case CLAIMED -> visit.accept(leases, Rank.of(task.dueMillis, task.ticket));
      case OVERDUE -> visit.accept(Keys.allOverdue(), ZoneOrder.rank(task.zone, task.ticket));
      case DEAD -> visit.accept(Keys.allDead(), ZoneOrder.rank(task.zone, task.ticket));
      default -> throw new Invariant.Violation("a ready or finished task has no such place");
    }
  }

  private static IndexEntry inClaimOrder(Task task) {
    return new IndexEntry(Rank.of(task.priority, task.ticket), task.key);
  }
}

package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;

/**
 * Keeps a task in the counts and indexes that its row calls for. A field that decides its place may
 * change only between {@link #unfile} and {@link #file}.
 */
final class TaskIndexing {

  private final Tables tables;

  TaskIndexing(Tables tables) {
    this.tables = tables;
  }

  /** Saves the task and enters it under its queue and state. */
  void file(Task task, long nowMillis) {
    tables.live().changed(task);
    place(task, nowMillis);
  }

  /** Like {@link #file}, for a new task, which the caller then saves. */
  void place(Task task, long nowMillis) {
    TaskQueue queue = tables.queues().of(task);
    enter(queue, task);
    switch (task.state) {
      case READY -> addWaiting(queue, task);
      case DELAYED -> {
        tables.delays().add(queue, task);
        addWaiting(queue, task);
      }
      case CLAIMED -> tables.held().add(task, nowMillis);
      case DEAD -> tables.indexes().add(queue.indexOf(task.state), byTicket(task), task.key);
      case BLOCKED -> addBlocked(queue, task);
      default -> throw misfiled(task);
    }
  }

  /**
   * Files a new task in a run, if that suits it, and returns whether it did. It must then have no
   * row. Otherwise the other tasks of its lock now have rows, so it can join their lanes.
   *
   * @param lockUnusedAtTicket one at which no task held or waited for its lock, or 0
   */
  boolean tryRunForNew(Task task, long lockUnusedAtTicket, boolean isInBulk) {
    if (task.lock == null) {
      return offerInRun(task, isInBulk);
    } else if (task.hasSeveralLocks()) {
      return false;
    }
    Key lanes = tables.locks().of(task).lanes;
    boolean isSurelyUnused = tables.recentKeys().isNoneSince(lockUnusedAtTicket, lanes);
    tables.recentKeys().note(lanes);
    TaskQueue queue = tables.queues().of(task);
    if (!isSurelyUnused && tables.runs().addBehindLock(queue, task, task.lock)) {
      enter(queue, task);
      tables.offers().announce(queue); // Those ahead of it may be being recalled.
      return true;
    }
    long sinceTicket = tables.recentKeys().trusted(lockUnusedAtTicket);
    if (!isSurelyUnused && giveRowsToLock(task, sinceTicket)) {
      return false;
    }
    if (offerInRun(task, isInBulk)) {
      return true;
    }
    tables.indexes().noteEmpty(lanes);
    return false;
  }

  /** Returns whether a new task that has been {@linkplain #place placed} now needs no row. */
  boolean tryJointRun(Task task, boolean isInBulk) {
    if (!task.hasSeveralLocks()) {
      return false;
    }
    TaskQueue queue = tables.queues().of(task);
    Name ownLock =
        tables.runs().suits(queue, task, isInBulk) ? tables.locks().dropRowOfOwnLock(task) : null;
    if (ownLock != null) {
      tables.runs().add(queue, task, ownLock);
    }
    return ownLock != null;
  }

  /**
   * Files a task that waits again, or for the first time since it was blocked.
   *
   * @param wasHeld whether it has just let its lock go, which then has no tasks in a run
   * @param mayJoinRun whether the caller is done with the task's row
   */
  void fileReturned(Task task, boolean wasHeld, boolean mayJoinRun, long nowMillis) {
    boolean sharesLock = false;
    if (task.hasSeveralLocks()) {
      sharesLock = true;
    } else if (task.lock != null && wasHeld) {
      sharesLock = tables.locks().of(task).hasRows();
    } else if (task.lock != null) {
      tables.recentKeys().note(tables.locks().of(task).lanes);
      sharesLock = giveRowsToLock(task, /* sinceTicket= */ 0);
    }
    if (mayJoinRun && !sharesLock && offerInRun(task, /* isInBulk= */ false)) {
      tables.live().removeRow(task);
    } else {
      file(task, nowMillis);
    }
  }

  /** Returns whether any task holds its lock or waits for it. All those have rows afterwards. */
  private boolean giveRowsToLock(Task task, long sinceTicket) {
    Locks.Lock lock = tables.locks().of(task);
    return lock.hasRows() || tables.runs().takeOutLock(task.zone, lock.name, sinceTicket);
  }

  /** Readies a lock for a row that stays while it is free, and keeps its tasks out of runs. */
  static void keepOutOfRuns(Tables tables, Locks.Lock lock) {
    tables.recentKeys().note(lock.lanes);
    if (lock.isBlank()) {
      var _ = tables.runs().takeOutLock(lock.zone, lock.name, /* sinceTicket= */ 0);
    }
  }

  /** Undoes {@link #file}. */
  void unfile(Task task) {
    TaskQueue queue = tables.queues().of(task);
    leave(queue, task);
    switch (task.state) {
      case READY -> removeWaiting(queue, task);
      case DELAYED -> {
        tables.delays().remove(queue, task);
        removeWaiting(queue, task);
      }
      case CLAIMED -> tables.held().remove(queue, task);
      case DEAD -> tables.indexes().remove(queue.indexOf(task.state), byTicket(task));
      case BLOCKED -> removeBlocked(queue, task);
      default -> throw misfiled(task);
    }
  }

  /** Only a ready task's place in claim order depends on its priority. This saves it. */
  void reprioritizeReady(TaskQueue queue, Task task, long priority) {
    removeWaiting(queue, task);
    task.priority = priority;
    tables.live().changed(task);
    addWaiting(queue, task);
  }

  /** Unfiles a waiting task, and gives it and its locks to the worker, with a new token. */
  void hold(Task task, Name worker) {
    TaskQueue queue = tables.queues().of(task);
    leave(queue, task);
    if (task.state == TaskState.DELAYED) {
      tables.delays().remove(queue, task);
    }
    boolean lacksOffer = withdraw(queue, task);
    task.holder = worker;
    task.ticket = tables.ledger().nextTicket();
    if (task.hasSeveralLocks()) {
      tables.locks().allOf(task).forEach(lock -> lock.take(task, queue, /* lacksOffer= */ false));
    } else if (task.lock != null) {
      tables.locks().of(task).take(task, queue, lacksOffer);
    }
  }

  /**
   * Takes an unfiled task and its locks from their holder, if any. Any other row may leave the
   * cache.
   */
  void letGo(Task task) {
    if (task.holder == null) {
      return;
    }
    task.holder = null;
    task.hasOverdueEvent = false;
    task.resumed = 0;
    task.isCrashLooping = false;
    if (task.lock != null) {
      tables.locks().free(task);
      tables.live().reinstate(task);
    }
  }

  /** Gives a held task's lease another end. The caller must save the task. */
  void moveLease(Task task, long dueMillis, long nowMillis) {
    Tag tag = tables.tags().of(task);
    if (tag != null) {
      tables.tags().remove(tag, tables.queues().of(task), task);
    }
    tables.held().moveLease(task, dueMillis, nowMillis);
    if (tag != null) {
      tables.tags().add(tag, tables.queues().of(task), task);
    }
  }

  /** Does what is alike for every state, and for rows and runs. */
  private void enter(TaskQueue queue, Task task) {
    tables.queues().addToCount(queue, task.state, 1);
    Tag tag = tables.tags().of(task);
    if (tag != null) {
      tables.tags().add(tag, queue, task);
    }
    tables.bulk().noteFiled(queue, tag, task);
  }

  private void leave(TaskQueue queue, Task task) {
    tables.queues().addToCount(queue, task.state, -1);
    Tag tag = tables.tags().of(task);
    if (tag != null) {
      tables.tags().remove(tag, queue, task);
    }
    tables.bulk().noteUnfiled(queue, tag, task);
  }

  private boolean offerInRun(Task task, boolean isInBulk) {
    TaskQueue queue = tables.queues().of(task);
    boolean suits = tables.runs().suits(queue, task, isInBulk);
    if (suits) {
      enter(queue, task);
      tables.offers().offerInRun(queue, task);
    }
    return suits;
  }

  private void addBlocked(TaskQueue queue, Task task) {
    tables.indexes().add(queue.indexOf(task.state), byTicket(task), task.key);
    for (Name lock : task.allLocks()) {
      tables.indexes().add(Keys.blockedWith(task.zone, lock), byTicket(task), task.key);
    }
  }

  private void removeBlocked(TaskQueue queue, Task task) {
    tables.indexes().remove(queue.indexOf(task.state), byTicket(task));
    for (Name lock : task.allLocks()) {
      Key withLock = Keys.blockedWith(task.zone, lock);
      if (tables.indexes().contains(withLock, byTicket(task))) {
        tables.indexes().remove(withLock, byTicket(task));
      }
    }
  }

  private void addWaiting(TaskQueue queue, Task task) {
    if (task.lock == null) {
      tables.offers().offer(queue, task.claimRank(), task.key);
    } else if (task.hasSeveralLocks()) {
      tables.locks().allOf(task).forEach(lock -> keepOutOfRuns(tables, lock));
      KeptLocks.count(tables, queue, 1); // A lane looks for such tasks only if its queue has any.
      tables.locks().branches.add(queue, task);
    } else {
      tables.locks().of(task).addWaiting(queue, task.offer());
    }
  }

  private void removeWaiting(TaskQueue queue, Task task) {
    if (withdraw(queue, task)) {
      tables.locks().of(task).show(queue);
    }
  }

  /** See {@link Locks.Lock#withdraw}. */
  private boolean withdraw(TaskQueue queue, Task task) {
    if (task.isUnlisted) {
      task.isUnlisted = false;
      tables.offers().uncount(queue);
      if (task.lock != null && !task.cancelRequested) {
        tables.locks().of(task).noteUnused(); // It was alone in its run, and needs its lock next.
      }
    } else if (task.lock == null) {
      tables.offers().withdraw(queue, task.claimRank());
    } else if (task.hasSeveralLocks()) {
      tables.locks().branches.remove(queue, task);
      KeptLocks.count(tables, queue, -1);
    } else {
      return tables.locks().of(task).withdraw(queue, task.offer());
    }
    return false;
  }

  private static Rank byTicket(Task task) {
    return Rank.ofTicket(task.ticket);
  }

  private static Invariant.Violation misfiled(Task task) {
    return new Invariant.Violation("no task is filed in state " + task.state.getNumber());
  }
}

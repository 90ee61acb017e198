package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.state.tasks.Locks.Lock;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Saves a task with several locks from starving. Its locks may never be free at the same moment if
 * each goes to another task at once, so a lock's last place is <em>kept</em> from tasks that are
 * less urgent than it.
 *
 * <p>That idles a lock, so it is done only for a task that will be claimed once its locks are free.
 * Its queue must be <em>attended</em>, which is to have been reached by a claim lately. A waiting
 * claim is not in the log, so a queue whose last claim grows old says that it has work, and the
 * claim that this wakes renews it.
 *
 * <p>A task yields only to a more urgent one, so no two wait for each other. What has yielded is
 * parked, and is reopened when the lock gets another free place, when a task stops wanting it, and
 * otherwise after a second, since many things can end the need.
 */
record KeptLocks(Tables tables, long nowMillis) {
  static final long ATTENDED_MILLIS = 10_000;
  static final long RECHECK_MILLIS = 1_000;

  /** Claims must be able to park again all that is reopened each second. */
  static final int MOST_PER_ZONE = 256;

  /** Of the tasks that want a lock, a claim looks at the first few in each of so many queues. */
  static final int MOST_QUEUES = 64;

  static final int FIRST_IN_LINE = 8;

  private static final long RENEWAL_MILLIS = ATTENDED_MILLIS / 2;

  /** Must hear of each task with several locks that begins or ceases to wait in the queue. */
  static void count(Tables tables, TaskQueue queue, int change) {
    queue.withSeveralLocks += change;
    tables.queues().changed(queue);
    if (queue.withSeveralLocks == 0) {
      removeAlarm(tables, queue);
    } else if (change > 0 && queue.awaitsClaim()) {
      tables.offers().announce(queue);
    }
  }

  /** Must hear of each queue that a claim reaches. */
  static void noteClaim(Tables tables, TaskQueue queue, long nowMillis) {
    if (queue.withSeveralLocks > 0) {
      queue.attendedAtMillis = nowMillis;
      if (queue.attendanceAlarm == null) {
        queue.attendanceAlarm = tables.locks().alarms.set(queue.key, nowMillis + RENEWAL_MILLIS);
      }
      tables.queues().changed(queue);
    }
  }

  /** Answers a bounded number of the alarms that are due. */
  void answerSome() {
    LockAlarms alarms = tables.locks().alarms;
    for (int left = Timers.ALARMS_PER_RUN; left > 0 && alarms.nextMillis() <= nowMillis; left--) {
      tables.room().make();
      Key row = alarms.firstRow();
      if (Keys.isOfQueue(row)) {
        answer(tables.queues().get(row));
      } else {
        tables.locks().at(row).stopKeeping();
      }
    }
  }

  /**
   * Returns a lock of the task that a claim may not take, or null if it may take them all.
   *
   * @param freed the locks that the claim's own completion has freed
   */
  @Nullable Lock obstacleOf(Task task, Set<Name> freed) {
    List<Lock> all = tables.locks().outermostFirst(task);
    for (Lock lock : all) {
      tables.budget().spendOnTask();
      if (lock.isFull()) {
        return lock;
      }
    }
    long priority = task.priority;
    for (Lock lock : all) {
      if (lock.hasOnePlaceLeft()
          && ((freed.contains(lock.name) && lock.isNeededMoreUrgently(priority))
              || isKeptFrom(lock, priority))) {
        return lock;
      }
    }
    return null;
  }

  /** Takes an offered task and what {@link #obstacleOf} has returned for it. */
  void park(TaskQueue queue, Task task, Lock obstacle) {
    if (!obstacle.isFull()) {
      obstacle.keepUntil(nowMillis + RECHECK_MILLIS);
    }
    tables.locks().branches.park(queue, task, obstacle);
  }

  private boolean isKeptFrom(Lock lock, long priority) {
    IndexEntry first = firstWanting(lock, Rank.LOWEST);
    for (int seen = 0; first != null && seen < MOST_QUEUES; seen++) {
      long queue = first.rank().queue();
      tables.budget().spendOnTask();
      if (first.rank().value() < priority
          && isAttended(tables.queues().numbered(lock.zone, queue))) {
        for (IndexEntry urgent : firstInLine(lock, queue)) {
          if (urgent.rank().value() < priority && willGetItsLocks(urgent)) {
            return lock.isKept()
                || tables.indexes().countBelow(Keys.keptIn(lock.zone), Rank.startOfQueue(1))
                    < MOST_PER_ZONE;
          }
        }
      }
      first = firstWanting(lock, Rank.startOfQueue(queue + 1));
    }
    return false;
  }

  private boolean isAttended(TaskQueue queue) {
    return !queue.settings.getPaused()
        && queue.attendedAtMillis != TaskQueue.NEVER_ATTENDED
        && nowMillis < queue.attendedAtMillis + ATTENDED_MILLIS;
  }

  /** Not if it waits far back for some lock, or for one that only a person can free. */
  private boolean willGetItsLocks(IndexEntry wanting) {
    tables.room().make();
    Task task = Linked.row(tables.find(wanting.target()), wanting.target());
    for (Lock lock : tables.locks().allOf(task)) {
      tables.budget().spendOnTask();
      if (lock.isFull()
          && (lock.capacity() == 0
              || firstInLine(lock, wanting.rank().queue()).stream().noneMatch(wanting::isAt)
              || hasOnlyOverdueHolders(lock))) {
        return false;
      }
    }
    return !tables.states().isCancelledByRecall(task);
  }

  private boolean hasOnlyOverdueHolders(Lock lock) {
    return lock.heldCount() <= FIRST_IN_LINE
        && lock.heldTasks(FIRST_IN_LINE).stream()
            .map(key -> Linked.row(tables.live().peek(key), key))
            .allMatch(task -> tables.states().of(task) == TaskState.OVERDUE);
  }

  private List<IndexEntry> firstInLine(Lock lock, long queue) {
    long millis = tables.ledger().delaysEndedMillis;
    return lock.listWanting(Rank.startOfQueue(queue), millis, FIRST_IN_LINE).stream()
        .filter(entry -> entry.rank().queue() == queue)
        .toList();
  }

  private @Nullable IndexEntry firstWanting(Lock lock, Rank from) {
    List<IndexEntry> first = lock.listWanting(from, tables.ledger().delaysEndedMillis, 1);
    return first.isEmpty() ? null : first.getFirst();
  }

  private void answer(TaskQueue queue) {
    removeAlarm(tables, queue);
    long dueMillis = queue.attendedAtMillis + RENEWAL_MILLIS;
    if (nowMillis < dueMillis) {
      queue.attendanceAlarm = tables.locks().alarms.set(queue.key, dueMillis);
    } else {
      tables.offers().announce(queue);
    }
    tables.queues().changed(queue);
  }

  private static void removeAlarm(Tables tables, TaskQueue queue) {
    if (queue.attendanceAlarm != null) {
      tables.locks().alarms.remove(queue.attendanceAlarm);
      queue.attendanceAlarm = null;
    }
  }
}

package io.viewq.state.tasks;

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
 * parked. It is reopened when the lock gets another free place, or a more urgent task stops wanting
 * it. Many other things can end the need, so an alarm checks that each second, and also bounds how
 * long the place {@linkplain Keeping stands idle}. Below level 4 that alarm reopens all.
 *
 * <p>One object serves one search, or one run of the timers.
 */
final class KeptLocks {
  static final long ATTENDED_MILLIS = 10_000;
  static final long RECHECK_MILLIS = 1_000;

  /** Timers must be able to check them all each second. */
  static final int MOST_PER_ZONE = 256;

  private static final long RENEWAL_MILLIS = ATTENDED_MILLIS / 2;

  private final Tables tables;
  private final long nowMillis;
  private final boolean isLevel4;
  private final LockNeeds needs;

  /** What it has spent on {@link #needs}. */
  private long work;

  KeptLocks(Tables tables, long nowMillis) {
    this.tables = tables;
    this.nowMillis = nowMillis;
    this.isLevel4 = tables.budget().version().isAtLeast(LogVersion.V9);
    this.needs = new LockNeeds(tables, nowMillis);
  }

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
    for (int left = Timers.ALARMS_PER_RUN;
        left > 0 && hasWorkLeft() && alarms.nextMillis() <= nowMillis;
        left--) {
      tables.room().make();
      Key row = alarms.firstRow();
      if (Keys.isOfQueue(row)) {
        answer(tables.queues().get(row));
      } else {
        recheck(tables.locks().at(row));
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
    // It would otherwise wait for each of its kept locks to lapse in turn.
    boolean mayPass = isLevel4 && all.stream().anyMatch(lock -> lock.keeping().hasLapsed());
    Lock known = isLevel4 && !mayPass ? knownToBeKept(all, priority) : null;
    for (Lock lock : all) {
      if (known != null && !hasWorkLeft()) {
        return known;
      } else if (lock.hasOnePlaceLeft()
          && ((freed.contains(lock.name) && lock.isNeededMoreUrgently(priority))
              || (known != null && known.name.equals(lock.name))
              || (!mayPass && isKeptFrom(lock, priority)))) {
        return lock;
      }
    }
    return null;
  }

  /** Takes an offered task and what {@link #obstacleOf} has returned for it. */
  void park(TaskQueue queue, Task task, Lock obstacle) {
    if (!obstacle.isFull()) {
      obstacle.keep(
          isLevel4 ? keepingOf(obstacle).from(task.priority) : null, nowMillis + RECHECK_MILLIS);
    }
    tables.locks().branches.park(queue, task, obstacle);
  }

  /** Whether {@link #obstacleOf} may be asked about the task within the bound on a search. */
  boolean canJudge(Task task) {
    if (hasWorkLeft()) {
      return true;
    }
    List<Lock> all = tables.locks().allOf(task);
    return all.stream().anyMatch(Lock::isFull)
        || all.stream().noneMatch(Lock::hasOnePlaceLeft)
        || knownToBeKept(all, task.priority) != null;
  }

  private boolean hasWorkLeft() {
    return !isLevel4 || work < tables.budget().workPerSearch();
  }

  /** Returns a lock that its alarm holds to be kept from that priority, which takes no look. */
  private static @Nullable Lock knownToBeKept(List<Lock> all, long priority) {
    for (Lock lock : all) {
      if (lock.isKept() && lock.keeping().priority() <= priority) {
        return lock;
      }
    }
    return null;
  }

  private Keeping keepingOf(Lock lock) {
    return lock.isKeptFromKnownTasks() ? lock.keeping() : lock.keeping().begun(nowMillis);
  }

  private void recheck(Lock lock) {
    Keeping keeping = lock.keeping();
    if (isLevel4
        && lock.isKeptFromKnownTasks()
        && !lock.isFull()
        && isKeptFrom(lock, keeping.priority())) {
      keeping = keeping.neededAt(nowMillis);
      lock.keepAgain(keeping, Math.min(nowMillis + RECHECK_MILLIS, keeping.endMillis()));
      if (!keeping.hasLapsed() && nowMillis < keeping.endMillis()) {
        return;
      }
    }
    lock.stopKeeping();
  }

  private boolean isKeptFrom(Lock lock, long priority) {
    if (isLevel4 && lock.keeping().isOpenAt(nowMillis)) {
      return false;
    }
    long workBefore = tables.budget().workDone();
    boolean isNeeded = needs.isNeededBefore(lock, priority);
    work += tables.budget().workDone() - workBefore;
    return isNeeded
        && (lock.isKept()
            || tables.indexes().countBelow(Keys.keptIn(lock.zone), Rank.startOfQueue(1))
                < MOST_PER_ZONE);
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

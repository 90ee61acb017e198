package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Name;
import io.viewq.state.tasks.Locks.Lock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells {@link KeptLocks} whether a more urgent task with several locks needs one, and will be
 * claimed once its locks are free. One <em>look</em> reads up to 512 tasks.
 *
 * <p>From level 4 it remembers what it has found, so it must not outlive one search.
 */
final class LockNeeds {
  /** Of the tasks that want a lock, it looks at the first few in each of so many queues. */
  static final int MOST_QUEUES = 64;

  static final int FIRST_IN_LINE = 8;

  /** Claims take the offers ahead of a task first, and meanwhile its locks are of use to others. */
  static final int FIRST_OFFERS = 32;

  private final Tables tables;
  private final long nowMillis;
  private final boolean isLevel4;

  /** For each lock, the last priority before which no task was found to need it. */
  private final Map<Name, Long> unneededBefore = new HashMap<>();

  /** For each queue's number, the rank of the last of its {@link #FIRST_OFFERS}. */
  private final Map<Long, Rank> frontEnds = new HashMap<>();

  LockNeeds(Tables tables, long nowMillis) {
    this.tables = tables;
    this.nowMillis = nowMillis;
    this.isLevel4 = tables.budget().version().isAtLeast(LogVersion.V9);
  }

  /** Any row may leave the cache. */
  boolean isNeededBefore(Lock lock, long priority) {
    Long known = unneededBefore.get(lock.name);
    if (known != null && priority <= known) {
      return false;
    } else if (look(lock, priority)) {
      return true;
    } else if (isLevel4) {
      unneededBefore.put(lock.name, priority);
    }
    return false;
  }

  private boolean look(Lock lock, long priority) {
    IndexEntry first = firstWanting(lock, Rank.LOWEST);
    for (int seen = 0; first != null && seen < MOST_QUEUES; seen++) {
      long queue = first.rank().queue();
      tables.budget().spendOnTask();
      if (first.rank().value() < priority
          && isAttended(tables.queues().numbered(lock.zone, queue))) {
        for (IndexEntry urgent : firstInLine(lock, queue)) {
          if (urgent.rank().value() < priority && willGetItsLocks(urgent)) {
            return true;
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
        && nowMillis < queue.attendedAtMillis + KeptLocks.ATTENDED_MILLIS;
  }

  /** Not if it waits far back, or for a lock that only a person can free. */
  private boolean willGetItsLocks(IndexEntry wanting) {
    tables.room().make();
    Task task = Linked.row(tables.find(wanting.target()), wanting.target());
    List<Lock> all = tables.locks().allOf(task);
    if (isLevel4 && all.stream().anyMatch(lock -> lock.capacity() == 0)) {
      all.forEach(_ -> tables.budget().spendOnTask());
      return false;
    }
    for (Lock lock : all) {
      tables.budget().spendOnTask();
      if (lock.isFull()
          ? lock.capacity() == 0 || isFarBackFor(lock, wanting) || hasOnlyOverdueHolders(lock)
          : isLevel4 && isFarBackFor(lock, wanting)) {
        return false;
      }
    }
    return !tables.states().isCancelledByRecall(task) && !(isLevel4 && isFarBackInItsQueue(task));
  }

  private boolean isFarBackFor(Lock lock, IndexEntry wanting) {
    return firstInLine(lock, wanting.rank().queue()).stream().noneMatch(wanting::isAt);
  }

  private boolean isFarBackInItsQueue(Task task) {
    TaskQueue queue = tables.queues().of(task);
    return queue.offered >= FIRST_OFFERS
        && frontEnds
            .computeIfAbsent(queue.number, _ -> frontEndOf(queue))
            .isBefore(task.claimRank());
  }

  private Rank frontEndOf(TaskQueue queue) {
    Rank from = Rank.LOWEST;
    Rank last = from;
    for (int seen = 0; seen < FIRST_OFFERS; seen++) {
      tables.budget().spendOnTask();
      IndexEntry offer = tables.offers().first(queue, from);
      if (offer == null) {
        return Rank.startOfQueue(Long.MAX_VALUE);
      }
      last = offer.rank();
      from = last.next();
    }
    return last;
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
}

package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks that one claim takes. Ahead of them may stand any number of <em>stale</em> lanes:
 * those whose lock is full, and those whose notice has come due.
 *
 * <p>The search tidies the stale lanes in its way, which no client can see and which may take many
 * entries. It changes no task. Only once a search has got to its end does the claim take what was
 * found, and all of it in that one entry.
 *
 * <p>An offer is <em>shared</em> if its lock has a capacity, or is wanted by a task with several
 * locks. Taking it can show or hide other offers, so a search <em>pauses</em> there: it finds a
 * shared offer only as its first and last. {@link FurtherRounds} goes on.
 *
 * <p>The search {@linkplain HeapRoom#make makes room} as it goes, so its callers must keep no row
 * across it.
 */
final class ClaimSearch {

  /** A task that is still in its run. It is valid until the next change. */
  record InRun(TaskQueue queue, Runs.Slots slot) {}

  /** How far the search has got in one queue. */
  private static final class Walk {
    final Key queueKey;

    /** Those in which the search may yet meet the same locks. */
    final List<Key> otherQueues;

    Rank from = Rank.LOWEST;

    /** The offer that it has reached and not yet passed, and that task's lock. */
    @Nullable IndexEntry offer;

    Locks.@Nullable Lock lock;
    boolean isShared;

    Walk(TaskQueue queue, List<Key> otherQueues) {
      this.queueKey = queue.key;
      this.otherQueues = otherQueues;
    }

    void reach(IndexEntry next, Locks.@Nullable Lock itsLock, boolean isShared) {
      this.offer = next;
      this.lock = itsLock;
      this.isShared = isShared;
    }

    long priority() {
      return Invariant.present(offer).rank().value();
    }
  }

  private final Tables tables;

  private final Map<Key, Rank> ends;
  private final List<IndexEntry> found = new ArrayList<>(1);

  /** Like the next, it is made only for a claim that goes on after a task with a lock. */
  private Set<Name> locksFound = Set.of();

  /** The tickets of the other offers of those locks, which can then be passed without a read. */
  private Set<Long> ticketsBehindLocks = Set.of();

  private final Set<Name> freedLocks;
  private final long nowMillis;

  /** See {@link #afterCompletion}. */
  private boolean mustEnd;

  private boolean hasPaused;

  /** It is made at the first shared offer. */
  private @Nullable KeptLocks kept;

  /**
   * Takes the ranks behind which it need not look in some queues, and the locks that the claim's
   * own completion has freed.
   */
  ClaimSearch(Tables tables, Map<Key, Rank> ends, Set<Name> freedLocks, long nowMillis) {
    this.ends = ends;
    this.tables = tables;
    this.freedLocks = freedLocks;
    this.nowMillis = nowMillis;
  }

  /** Whether it has stopped at a shared offer. */
  boolean hasPaused() {
    return hasPaused;
  }

  /**
   * Spares the usual claim of a deep backlog the offer and the lane that {@link #find} would make,
   * only for the claim to remove them. If it finds anything, that is what {@link #find} would have,
   * for the same part of the budget.
   */
  @Nullable InRun findInRun(QueueClaim claim) {
    if (claim.max() != 1
        || claim.queues().isEmpty()
        || claim.isByPriority()
        || !ends.isEmpty()
        || tables.locks().hasLanesToReopen()) {
      return null;
    }
    TaskQueue queue = tables.queues().find(claim.queues().getFirst());
    Runs.Slots lone = queue == null ? null : tables.offers().loneFirstInRun(queue, freedLocks);
    if (queue == null || lone == null) {
      return null;
    }
    KeptLocks.noteClaim(tables, queue, nowMillis);
    tables.budget().spendOnTask();
    return new InRun(queue, lone);
  }

  /**
   * Returns the offers of the claim's tasks in order, or null if the entry's budget has run out.
   */
  @Nullable List<IndexEntry> find(QueueClaim claim) {
    boolean hasEnded = claim.isByPriority() ? findMostUrgent(claim) : findQueueByQueue(claim);
    return hasEnded ? found : null;
  }

  /** Whether the entry's budget is enough for the claim's search. */
  boolean canEnd(QueueClaim claim) {
    return findInRun(claim) != null || find(claim) != null;
  }

  /**
   * Makes this the second search of a completion's {@code next}, which is too late to defer. The
   * first got to its end, and freeing a lock or adding a reply can only shorten the way. So the
   * only stale lanes left in it are those of the few tasks that the completion has unblocked. That
   * does not hold for shared offers, so it pauses before the first.
   */
  ClaimSearch afterCompletion() {
    mustEnd = true;
    return this;
  }

  /** Like the next two, returns false if the budget has run out. */
  private boolean findQueueByQueue(QueueClaim claim) {
    List<Key> queues = claim.queues();
    for (int i = 0; i < queues.size() && wantsMore(claim); i++) {
      boolean isRepeated = i > 0 && queues.indexOf(queues.get(i)) < i;
      List<Key> later = i + 1 < queues.size() ? queues.subList(i + 1, queues.size()) : List.of();
      Walk walk = isRepeated ? null : enter(queues.get(i), later);
      while (walk != null && wantsMore(claim)) {
        if (!reachOffer(walk)) {
          return false;
        } else if (walk.offer == null) {
          break;
        } else if (!consider(walk, claim.max())) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean findMostUrgent(QueueClaim claim) {
    List<Key> queues = claim.queues().stream().distinct().toList();
    List<Walk> walks = new ArrayList<>(queues.size());
    for (Key queue : queues) {
      Walk walk = enter(queue, queues);
      if (walk != null) {
        walks.add(walk);
      }
    }
    while (wantsMore(claim)) {
      for (Walk walk : walks) {
        if (walk.offer == null && !hasPaused && !reachOffer(walk)) {
          return false;
        }
      }
      walks.removeIf(walk -> walk.offer == null);
      if (walks.isEmpty() || hasPaused) {
        break;
      }
      if (!consider(
          Collections.min(walks, Comparator.comparingLong(Walk::priority)), claim.max())) {
        return false;
      }
    }
    return true;
  }

  private boolean wantsMore(QueueClaim claim) {
    return found.size() < claim.max() && !hasPaused;
  }

  /** Moves on to the queue's next offer that is not stale, or to its end, unless it pauses. */
  private boolean reachOffer(Walk walk) {
    while (true) {
      tables.room().make();
      TaskQueue queue = tables.queues().get(walk.queueKey);
      IndexEntry offer = tables.offers().first(queue, walk.from);
      if (offer == null) {
        return true;
      }
      IndexEntry notice = tables.offers().noticeBefore(queue, offer);
      if (notice == null && isBehindEnd(queue, offer)) {
        return true;
      }
      if (notice == null
          && !locksFound.isEmpty()
          && ticketsBehindLocks.contains(offer.rank().ticket())) {
        walk.from = offer.rank().next();
        continue;
      }
      tables.runs().takeOutIfJoint(queue, offer);
      queue.readAhead.reach(offer, queue, tables);
      Task task = tables.live().get(notice == null ? offer : notice);
      Locks.Lock lock = task.lock == null ? null : tables.locks().of(task);
      if (lock == null || (notice == null && lock.isBlank())) {
        walk.reach(offer, lock, /* isShared= */ false);
        return true;
      } else if (notice == null && !lock.isFull()) {
        hasPaused = mustEnd || !found.isEmpty();
        if (!hasPaused && isLevel4()) {
          // Judging it is dear, so that waits until no other queue has an earlier offer.
          walk.reach(offer, null, /* isShared= */ true);
          return true;
        } else if (hasPaused || !tryShared(walk, offer, task)) {
          return hasPaused || walk.offer != null;
        }
        continue;
      } else if (!tables.budget().hasLaneIn(queue)) {
        if (!mustEnd) {
          return false;
        }
        tables.budget().earnLane();
      }
      lock.tidy(queue);
      parkIn(walk.otherQueues, lock);
    }
  }

  /**
   * Returns whether the task had to be parked, and was. Otherwise the walk has reached it, unless
   * the budget has run out.
   */
  private boolean tryShared(Walk walk, IndexEntry offer, Task task) {
    kept = kept != null ? kept : new KeptLocks(tables, nowMillis);
    walk.offer = null;
    if (!kept.canJudge(task)) {
      return false; // It has parked those that it has judged, so the next try gets further.
    }
    Locks.Lock obstacle = kept.obstacleOf(task, freedLocks);
    TaskQueue queue = tables.queues().get(walk.queueKey);
    if (obstacle == null) {
      walk.reach(offer, null, /* isShared= */ true);
    } else if (tables.budget().hasLaneIn(queue)) {
      kept.park(queue, tables.live().get(offer), obstacle);
      return true;
    }
    return false;
  }

  private @Nullable Walk enter(Key key, List<Key> otherQueues) {
    TaskQueue queue = tables.queues().find(key);
    if (queue == null) {
      return null;
    }
    KeptLocks.noteClaim(tables, queue, nowMillis);
    tables.locks().reopenLanesOf(queue);
    return new Walk(queue, otherQueues);
  }

  private boolean isBehindEnd(TaskQueue queue, IndexEntry offer) {
    return !ends.isEmpty() && ends.getOrDefault(queue.key, offer.rank()).isBefore(offer.rank());
  }

  private boolean isLevel4() {
    return tables.budget().version().isAtLeast(LogVersion.V9);
  }

  /**
   * Chooses the walk's offer unless its lock is needed elsewhere, and moves past it. Returns false
   * if the budget has run out.
   */
  private boolean consider(Walk walk, int max) {
    IndexEntry offer = Invariant.present(walk.offer);
    if (walk.isShared && found.isEmpty() && isLevel4()) {
      if (tryShared(walk, offer, tables.live().get(offer))) {
        return true;
      } else if (walk.offer == null) {
        return false;
      }
    }
    Locks.Lock lock = walk.lock;
    tables.budget().spendOnTask();
    if (walk.isShared) {
      hasPaused = true;
      if (found.isEmpty()) {
        found.add(offer);
      }
    } else if (lock == null || (!mustYield(lock, walk) && !locksFound.contains(lock.name))) {
      found.add(offer);
      if (found.size() == max) {
        return true;
      } else if (lock != null) {
        if (locksFound.isEmpty()) {
          locksFound = new HashSet<>();
          ticketsBehindLocks = new HashSet<>();
        }
        locksFound.add(lock.name);
        noteOffersOf(lock, walk.otherQueues);
      }
    }
    walk.from = offer.rank().next();
    walk.offer = null;
    return true;
  }

  /** No other claim comes between a completion and its {@code next}, so one could starve them. */
  private boolean mustYield(Locks.Lock lock, Walk walk) {
    return freedLocks.contains(lock.name) && lock.isNeededMoreUrgently(walk.priority());
  }

  private void noteOffersOf(Locks.Lock lock, List<Key> queues) {
    for (Key key : queues) {
      TaskQueue queue = tables.queues().find(key);
      IndexEntry other = queue == null ? null : lock.offerIn(queue);
      if (other != null) {
        tables.budget().spendOnTask();
        ticketsBehindLocks.add(other.rank().ticket());
      }
    }
  }

  /**
   * Meeting a full lock again in each of the claim's later queues would read its rows each time.
   */
  private void parkIn(List<Key> queues, Locks.Lock lock) {
    for (int i = 0; i < queues.size() && lock.isFull() && tables.budget().hasLane(); i++) {
      TaskQueue queue = tables.queues().find(queues.get(i));
      if (queue != null && lock.offerIn(queue) != null) {
        lock.tidy(queue);
      }
    }
  }
}

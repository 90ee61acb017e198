package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks that a claim takes. Ahead of them may stand any number of <em>stale</em> lanes:
 * those whose lock is held, and those whose notice has come due.
 *
 * <p>So a claim has two halves. {@link #prepare} tidies the stale lanes in its way, which no client
 * can see and which may take many entries. Only when nothing is left in its way does the claim
 * change a task, and then it does all of it in that one entry.
 *
 * <p>The search trims the cache as it goes, so its callers must keep no unchanged row across it.
 */
record ClaimSearch(Tables tables, RowCache cache) {
  /** An offer, and what must be tidied before a claim can tell whether to take its task. */
  private record Head(TaskQueue queue, IndexEntry offer, Task task, Locks.@Nullable Lock stale) {}

  /**
   * Goes the way that the claim would go, and returns whether it got to the end. The claim then
   * meets no stale lanes but those of the locks that it takes itself. That stays true if a
   * completion comes between, since freeing a lock or adding a reply can only shorten the way.
   */
  boolean prepare(String zone, Instruction.Take claim) {
    EntryBudget budget = tables.budget();
    if (!budget.hasRoomForClaim() || !tables.locks().reopenAllButFew(zone)) {
      return false;
    }
    Set<String> locksTaken = new HashSet<>();
    int wanted = claim.max();
    List<String> names = claim.queues();
    for (int i = 0; i < names.size() && wanted > 0; i++) {
      Key queue = names.indexOf(names.get(i)) == i ? enter(zone, names.get(i)) : null;
      Rank from = Rank.LOWEST;
      for (Head head; queue != null && wanted > 0 && (head = head(queue, from, true)) != null; ) {
        budget.spendOnOffer();
        if (head.stale() == null) {
          from = head.offer().rank().next();
          wanted -= head.task().lock == null || locksTaken.add(head.task().lock) ? 1 : 0;
        } else if (budget.hasLane()) {
          head.stale().tidy(head.queue());
          parkAhead(head.stale(), zone, names.subList(i + 1, names.size()));
        } else {
          return false;
        }
      }
    }
    return true;
  }

  /** Begins the search of a queue, and returns its key, or null if it does not exist. */
  @Nullable Key enter(String zone, String name) {
    TaskQueue queue = tables.queues().find(zone, name);
    if (queue == null) {
      return null;
    }
    tables.locks().reopenLanesOf(queue);
    return queue.key;
  }

  /** Returns the most urgent task that a claim may take from a queue that it has entered. */
  @Nullable Task first(Key queue) {
    for (Head head; (head = head(queue, Rank.LOWEST, false)) != null; ) {
      if (head.stale() == null) {
        return head.task();
      }
      head.stale().tidy(head.queue());
    }
    return null;
  }

  /** Meeting the lock again in each of the claim's further queues would read its rows each time. */
  private void parkAhead(Locks.Lock lock, String zone, List<String> names) {
    for (int i = 0; i < names.size() && lock.holder() != null && tables.budget().hasLane(); i++) {
      TaskQueue queue = tables.queues().find(zone, names.get(i));
      if (queue != null && lock.isOfferedIn(queue)) {
        lock.tidy(queue);
      }
    }
  }

  private @Nullable Head head(Key queueKey, Rank from, boolean readsAhead) {
    cache.trim();
    TaskQueue queue = tables.queues().get(queueKey);
    IndexEntry offer = tables.offers().first(queue, from);
    if (offer == null) {
      return null;
    }
    if (readsAhead) {
      queue.readAhead.reach(offer, queue, tables);
    }
    IndexEntry notice = tables.offers().noticeBefore(queue, offer);
    Task task = tables.live().get(notice == null ? offer : notice);
    Locks.Lock lock = task.lock == null ? null : tables.locks().named(queue.zone, task.lock);
    boolean isStale = lock != null && (notice != null || lock.holder() != null);
    return new Head(queue, offer, task, isStale ? lock : null);
  }
}

package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.group.Invariant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks that one claim takes. Ahead of them may stand any number of <em>stale</em> lanes:
 * those whose lock is held, and those whose notice has come due.
 *
 * <p>The search tidies the stale lanes in its way, which no client can see and which may take many
 * entries. It changes no task. Only once a search has got to its end does the claim take what was
 * found, and all of it in that one entry.
 *
 * <p>The search {@linkplain HeapRoom#make makes room} as it goes, so its callers must keep no row
 * across it.
 */
final class ClaimSearch {
  /** An offer, and the task that a claim must look at first: its own, or that of a notice. */
  private record Head(TaskQueue queue, Task task, Locks.@Nullable Lock lock, boolean isStale) {}

  private final Tables tables;

  private final String zone;
  private final List<IndexEntry> found = new ArrayList<>(1);
  private final Set<String> locksFound = new HashSet<>();

  /** The tickets of the other offers of those locks, which can then be passed without a read. */
  private final Set<Long> ticketsBehindLocks = new HashSet<>();

  ClaimSearch(Tables tables, String zone) {
    this.tables = tables;

    this.zone = zone;
  }

  /**
   * Returns the offers of the claim's tasks in order, or null if the entry's budget has run out.
   * After a search that has got to its end, a second one needs no budget, even if a completion
   * comes between: freeing a lock or adding a reply can only shorten the way.
   */
  @Nullable List<IndexEntry> find(Instruction.Take claim) {
    List<String> names = claim.queues();
    for (int i = 0; i < names.size() && found.size() < claim.max(); i++) {
      boolean isRepeated = names.indexOf(names.get(i)) < i;
      TaskQueue queue = isRepeated ? null : tables.queues().find(zone, names.get(i));
      if (queue != null && !walk(queue, names.subList(i + 1, names.size()), claim.max())) {
        return null;
      }
    }
    return found;
  }

  /**
   * Returns a queue's next task for an {@linkplain EntryBudget#isUnbounded unbounded} claim. Later
   * entries' budgets depend on which lanes are parked, so this parks just those that its release
   * did.
   */
  @Nullable Task firstUnbounded(String name) {
    tables.room().make();
    TaskQueue queue;
    IndexEntry offer;
    while ((queue = tables.queues().find(zone, name)) != null
        && (offer = tables.offers().first(queue, Rank.LOWEST)) != null) {
      Head head = head(queue, offer, tables.offers().noticeBefore(queue, offer));
      if (!head.isStale()) {
        return head.task();
      }
      tidy(head);
      tables.room().make();
    }
    return null;
  }

  /** Returns false if the budget has run out. */
  private boolean walk(TaskQueue entered, List<String> laterQueues, int max) {
    tables.locks().reopenLanesOf(entered);
    Key queueKey = entered.key;
    for (Rank from = Rank.LOWEST; found.size() < max; ) {
      tables.room().make();
      TaskQueue queue = tables.queues().get(queueKey);
      IndexEntry offer = tables.offers().first(queue, from);
      if (offer == null) {
        break;
      }
      IndexEntry notice = tables.offers().noticeBefore(queue, offer);
      if (notice == null && ticketsBehindLocks.contains(offer.rank().ticket())) {
        from = offer.rank().next();
        continue;
      }
      queue.readAhead.reach(offer, queue, tables);
      Head head = head(queue, offer, notice);
      if (!head.isStale()) {
        choose(offer, head, found.size() + 1 < max ? laterQueues : List.of());
        from = offer.rank().next();
      } else if (tables.budget().hasLaneIn(queue)) {
        tidy(head);
        parkIn(laterQueues, Invariant.present(head.lock()));
      } else {
        return false;
      }
    }
    return true;
  }

  private Head head(TaskQueue queue, IndexEntry offer, @Nullable IndexEntry notice) {
    Task task = tables.live().get(notice == null ? offer : notice);
    Locks.Lock lock = task.lock == null ? null : tables.locks().named(zone, task.lock);
    return new Head(queue, task, lock, lock != null && (notice != null || lock.holder() != null));
  }

  private void choose(IndexEntry offer, Head head, List<String> laterQueues) {
    tables.budget().spendOnTask();
    Locks.Lock lock = head.lock();
    if (lock != null && !locksFound.add(head.task().lock)) {
      return;
    }
    found.add(offer);
    for (int i = 0; lock != null && i < laterQueues.size(); i++) {
      TaskQueue queue = tables.queues().find(zone, laterQueues.get(i));
      IndexEntry other = queue == null ? null : lock.offerIn(queue);
      if (other != null) {
        tables.budget().spendOnTask();
        ticketsBehindLocks.add(other.rank().ticket());
      }
    }
  }

  private void tidy(Head head) {
    Invariant.present(head.lock()).tidy(head.queue());
  }

  /**
   * Meeting a held lock again in each of the claim's later queues would read its rows each time.
   */
  private void parkIn(List<String> names, Locks.Lock lock) {
    for (int i = 0; i < names.size() && lock.holder() != null && tables.budget().hasLane(); i++) {
      TaskQueue queue = tables.queues().find(zone, names.get(i));
      if (queue != null && lock.offerIn(queue) != null) {
        lock.tidy(queue);
      }
    }
  }
}

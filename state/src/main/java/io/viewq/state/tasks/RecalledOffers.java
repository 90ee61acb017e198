package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a claim from the tasks that a running recall has yet to reach. They are still on offer, so
 * the claim is rehearsed, and those that it would take are cancelled, until a rehearsal finds none.
 * A claim with many in its way is deferred, and leaves them to the recall's own job.
 *
 * @param freed the locks that the claim's own completion has already freed
 */
record RecalledOffers(
    Tables tables, Lifecycle lifecycle, Name zone, Set<Name> freed, long nowMillis) {
  /** Any number of claims may be deferred at once, so each try must cost little. */
  private static final int STEPS_PER_TASK = 8;

  /** A completion with more dependants is taken to refill every queue. */
  private static final int MOST_DEPENDANTS = 1_024;

  private static final long REPLY_PRIORITY = 0;
  private static final long ANY_PRIORITY = Long.MAX_VALUE;

  /**
   * A claim that finds no recalled task. It lacks the queues that have no others to offer.
   *
   * @param ends for some queues, the rank behind which they have only recalled tasks
   */
  record Cleared(QueueClaim claim, Map<Key, Rank> ends) {}

  /**
   * Returns null if the claim must be deferred. What it returns holds also after those completions.
   *
   * @param completing the keys of the held tasks that are completed just before the claim
   */
  @Nullable Cleared clearWayFor(QueueClaim claim, List<Key> completing) {
    if (!tables.locks().reopenAllButFew(zone)) {
      return null;
    } else if (!tables.bulk().hasRecallIn(zone.text())) {
      return new Cleared(claim, Map.of());
    }
    tables.budget().allowSteps(STEPS_PER_TASK * (claim.max() + completing.size()));
    // The queues that may get tasks, each with the highest priority that one may have.
    Map<Key, Long> refilled = new HashMap<>();
    List<IndexEntry> dependants = new ArrayList<>();
    for (Key key : completing) {
      tables.room().make();

      Task task = Linked.row(tables.live().find(key), key);
      if (task.dependants != 0) {
        int most = MOST_DEPENDANTS + 1 - dependants.size();
        dependants.addAll(
            tables.indexes().list(Keys.dependants(task.dependants), Rank.LOWEST, most));
        if (dependants.size() > MOST_DEPENDANTS) {
          claim.queues().forEach(queue -> refilled.put(queue, ANY_PRIORITY));
        }
      }
      if (task.replyTo != null) {
        refilled.merge(queueNamed(task.replyTo), REPLY_PRIORITY, Math::max);
      }
      for (Name lock : task.allLocks()) {
        if (!clearLock(lock, claim)) {
          return null;
        }
      }
    }
    if (dependants.size() <= MOST_DEPENDANTS) {
      Set<String> ids = completing.stream().map(Key::secondText).collect(Collectors.toSet());
      dependants.forEach(link -> noteRefills(link, ids, claim, refilled));
    }
    return rehearse(claim, refilled);
  }

  /** Adds the queues that may get a task as the completions reach that dependant. */
  private void noteRefills(
      IndexEntry link, Set<String> completing, QueueClaim claim, Map<Key, Long> refilled) {
    tables.budget().spendOnTask();
    Task task = tables.live().peek(link);
    BulkRule fate = tables.states().comingFate(task);
    if (fate.isCancelRequested()) {
      for (Key queue : claim.queues()) {
        // Its own dependants may reply to any queue, and from level 3 on go on in any.
        if (task.dependants != 0 && tables.budget().version().isAtLeast(LogVersion.V8)) {
          refilled.put(queue, ANY_PRIORITY);
        } else if (task.dependants != 0 || queue.secondText().equals(task.replyTo)) {
          refilled.merge(queue, REPLY_PRIORITY, Math::max);
        }
      }
    } else if (Invariant.present(task.prerequisites).tasks().stream()
        .allMatch(it -> completing.contains(it.id()))) {
      refilled.merge(queueNamed(fate.queue()), task.priority, Math::max);
      for (BulkOperation next : tables.bulk().newerThan(task)) {
        if (next.command.getUpdate().hasPriority() && next.takesTagOf(task)) {
          refilled.merge(
              queueNamed(fate.queue()), next.command.getUpdate().getPriority(), Math::max);
        }
      }
    }
  }

  /** A cancellation may send a reply to one of the queues, so each round chooses them anew. */
  private @Nullable Cleared rehearse(QueueClaim whole, Map<Key, Long> refilled) {
    while (true) {
      QueueClaim claim =
          whole.from(
              whole.queues().stream()
                  .filter(queue -> refilled.containsKey(queue) || hasReadyTask(queue))
                  .toList());
      Map<Key, Rank> ends = Map.of();
      List<IndexEntry> offers = new ClaimSearch(tables, ends, freed, nowMillis).find(claim);
      if (offers == null || offers.stream().anyMatch(this::isRecalled)) {
        ends = endsOf(claim, refilled);
        offers =
            ends.isEmpty() ? offers : new ClaimSearch(tables, ends, freed, nowMillis).find(claim);
      }
      if (offers == null) {
        return null;
      }
      int stepsBefore = tables.budget().stepsLeft();
      boolean isClear = true;
      for (IndexEntry offer : offers) {
        isClear &= !cancelIfRecalled(offer);
      }
      if (isClear) {
        return new Cleared(claim, ends);
      } else if (stepsBefore == 0 || !tables.budget().hasRoom()) {
        return null;
      }
    }
  }

  private Key queueNamed(String name) {
    return tables.queues().keyOf(zone, name);
  }

  private boolean hasReadyTask(Key key) {
    TaskQueue queue = tables.queues().find(key);
    return queue != null && tables.tallies().of(queue).of(TaskState.READY) > 0;
  }

  private Map<Key, Rank> endsOf(QueueClaim claim, Map<Key, Long> refilled) {
    Map<Key, Rank> ends = new HashMap<>();
    for (Key queue : claim.queues()) {
      Long priority = refilled.get(queue);
      Rank lastNew =
          priority == null
              ? Rank.LOWEST
              : Rank.of(priority, Long.MAX_VALUE).readyAt(Long.MAX_VALUE);
      endOfSpared(queue).ifPresent(end -> ends.put(queue, end.isBefore(lastNew) ? lastNew : end));
    }
    return ends;
  }

  /** Returns the rank of the queue's last ready task, if all rank before its recalled ones. */
  private Optional<Rank> endOfSpared(Key key) {
    TaskQueue queue = tables.queues().find(key);
    if (queue == null || tables.tallies().recalledIn(queue).of(TaskState.READY) == 0) {
      return Optional.empty();
    }
    long ready = tables.tallies().of(queue).of(TaskState.READY);
    if (ready > Limits.TASKS_PER_REQUEST) {
      return Optional.empty();
    }
    Rank end = Rank.LOWEST;
    for (IndexEntry entry :
        ready == 0
            ? List.<IndexEntry>of()
            : tables.offers().list(queue, Rank.LOWEST, (int) ready)) {
      tables.room().make();
      tables.budget().spendOnTask();
      if (tables
          .states()
          .isCancelledByRecall(Linked.row(tables.peek(entry.target()), entry.target()))) {
        return Optional.empty();
      }
      end = entry.rank();
    }
    return Optional.of(end);
  }

  /**
   * Freeing a lock offers the fronts of its lanes in the claim's queues, which must yield to its
   * most urgent task. Returns false if the steps run out before those are all spared ones.
   */
  private boolean clearLock(Name name, QueueClaim claim) {
    Locks.Lock lock = tables.locks().named(zone, name);
    for (Key queue : claim.queues()) {
      for (IndexEntry front; (front = frontOf(lock, queue)) != null && cancelIfRecalled(front); ) {
        if (tables.budget().stepsLeft() == 0) {
          return false;
        }
      }
    }
    do {
      if (!lock.prepareToCompare()) {
        return false;
      }
      IndexEntry urgent = lock.mostUrgent();
      if (urgent == null || !cancelIfRecalled(urgent)) {
        return true;
      }
    } while (tables.budget().stepsLeft() > 0);
    return false;
  }

  private @Nullable IndexEntry frontOf(Locks.Lock lock, Key key) {
    TaskQueue queue = tables.queues().find(key);
    LockQueue.Front front =
        queue == null ? null : lock.lane(queue).front(tables.ledger().delaysEndedMillis);
    return front == null ? null : front.task();
  }

  /**
   * Whether it is recalled, or would be but for an earlier update that takes it out of its queue.
   */
  private boolean isRecalled(IndexEntry offer) {
    tables.room().make();
    Task task = Linked.row(tables.find(offer.target()), offer.target());
    return tables.bulk().has(it -> it.isRecall() && it.isPending(task))
        || tables.states().isCancelledByRecall(task);
  }

  /** Returns whether it {@link #isRecalled}. It stays as it is if no step is left. */
  private boolean cancelIfRecalled(IndexEntry offer) {
    boolean isRecalled = isRecalled(offer);
    if (isRecalled && tables.budget().takeStep()) {
      tables.budget().spendOnSteps(1);
      lifecycle.catchUp(tables.live().get(offer), nowMillis);
    }
    return isRecalled;
  }
}

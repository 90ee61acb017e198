package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.protocol.wire.TaskState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a claim from the tasks that a running recall has yet to reach. They are still on offer, so
 * the claim is rehearsed, and those that it would take are cancelled, until a rehearsal finds none.
 * A claim with many in its way is deferred, and leaves them to the recall's own job.
 */
record RecalledOffers(Tables tables, Lifecycle lifecycle, String zone, long nowMillis) {
  /** Any number of claims may be deferred at once, so each try must cost little. */
  private static final int STEPS_PER_TASK = 8;

  /**
   * Returns the claim without the queues that have only recalled tasks to offer, or null if it must
   * be deferred. What it returns then finds no recalled task, also after those completions.
   *
   * @param completing the ids of the held tasks that are completed just before the claim
   */
  Instruction.@Nullable Take clearWayFor(Instruction.Take claim, List<String> completing) {
    if (!tables.bulk().hasRecallIn(zone)) {
      return claim;
    }
    tables.budget().allowSteps(STEPS_PER_TASK * (claim.max() + completing.size()));
    Set<String> refilled = new HashSet<>();
    for (String id : completing) {
      tables.room().make();
      Key key = Keys.task(zone, id);
      Task task = Linked.row(tables.live().find(key), key);
      if (task.dependants != 0) {
        refilled.addAll(claim.queues());
      } else if (task.replyTo != null) {
        refilled.add(task.replyTo);
      }
      if (task.lock != null && !clearFrontsOf(task.lock)) {
        return null;
      }
    }
    return rehearse(claim, refilled);
  }

  /** A cancellation may send a reply to one of the queues, so each round chooses them anew. */
  private Instruction.@Nullable Take rehearse(Instruction.Take whole, Set<String> refilled) {
    while (true) {
      Instruction.Take claim =
          whole.from(
              whole.queues().stream()
                  .filter(name -> refilled.contains(name) || hasReadyTask(name))
                  .toList());
      List<IndexEntry> offers = new ClaimSearch(tables, zone).find(claim);
      if (offers == null) {
        return null;
      }
      int stepsBefore = tables.budget().stepsLeft();
      boolean isClear = true;
      for (IndexEntry offer : offers) {
        isClear &= !cancelIfRecalled(offer);
      }
      if (isClear) {
        return claim;
      } else if (stepsBefore == 0 || !tables.budget().hasRoom()) {
        return null;
      }
    }
  }

  private boolean hasReadyTask(String name) {
    TaskQueue queue = tables.queues().find(zone, name);
    return queue != null && tables.tallies().of(queue).of(TaskState.READY) > 0;
  }

  /** Freeing a lock offers the front of each of its lanes. Returns false if the steps run out. */
  private boolean clearFrontsOf(String lock) {
    Key lanes = Keys.lanes(zone, lock);
    IndexEntry next = tables.indexes().first(lanes);
    while (next != null && tables.budget().takeStep()) {
      long number = next.rank().queue();
      Lane lane = new Lane(tables.indexes(), lanes, tables.queues().numbered(zone, number));
      boolean wasRecalled =
          cancelIfRecalled(Linked.row(lane.front(tables.ledger().delaysEndedMillis), lanes).task());
      next = tables.indexes().ceiling(lanes, Rank.startOfQueue(wasRecalled ? number : number + 1));
    }
    return next == null;
  }

  /**
   * Returns whether it is recalled, or would be but for an earlier update that takes it out of its
   * queue. It stays as it is if no step is left.
   */
  private boolean cancelIfRecalled(IndexEntry offer) {
    tables.room().make();
    Task task = tables.live().get(offer);
    boolean isRecalled =
        tables.bulk().has(it -> it.isRecall() && it.isPending(task))
            || tables.states().isCancelledByRecall(task);
    if (isRecalled && tables.budget().takeStep()) {
      tables.budget().spendOnSteps(1);
      lifecycle.catchUp(task, nowMillis);
    }
    return isRecalled;
  }
}

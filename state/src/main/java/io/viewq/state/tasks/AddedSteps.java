package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.rows.Key;
import io.viewq.state.tasks.Prerequisites.Awaited;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An update's {@code add_after}, once it has passed every check.
 *
 * @param unlinked the unfinished tasks for which the task does not wait yet
 * @param waits what the task has been told to wait for, these ids included
 */
record AddedSteps(Key key, AwaitedIds.Verdict verdict, List<String> unlinked, EnqueuedWaits waits) {
  /**
   * Changes nothing, but any row may leave the cache. Returns null if the update must be deferred.
   */
  static @Nullable AddedSteps check(Task task, List<String> ids, Tables tables, long nowMillis)
      throws Refusal {
    Prerequisites before = task.prerequisites;
    if (before == null) {
      throw Refusal.cannotWait(tables.states().of(task), FailureCause.NOT_BLOCKED);
    }
    EnqueuedWaits waits = EnqueuedWaits.ofBlocked(task, before).adding(ids);
    if (waits.allIds().size() > Limits.AWAITED_TASKS) {
      throw Refusal.cannotWait(task.state, FailureCause.TOO_MANY_STEPS);
    }
    if (tables.pendingLinks().hasAnyIn(task.zone.text())) {
      return null; // The search for a cycle follows links.
    }
    AwaitedIds.Verdict verdict = AwaitedIds.ofAdded(ids, task, tables, nowMillis);
    for (Awaited link : before.tasks()) {
      if (verdict.unfinished().contains(link.id()) && isOfEarlierTask(link, task, tables)) {
        return null;
      }
    }
    List<String> linked = before.ids();
    List<String> unlinked =
        verdict.unfinished().stream().filter(id -> !linked.contains(id)).toList();
    new CycleSearch(tables, task).requireNoneThrough(unlinked);
    return new AddedSteps(task.key, verdict, unlinked, waits);
  }

  /** Whether the id has been reopened, while a job has yet to pass on its cancellation. */
  private static boolean isOfEarlierTask(Awaited link, Task task, Tables tables) {
    Key key = Keys.task(task.zone, link.id());
    return Linked.row(tables.peek(key), key).dependants != link.dependants();
  }

  /** Returns the task, which is now cancelled if one of the new steps was. */
  Task apply(Tables tables, Lifecycle lifecycle, long nowMillis) {
    Task task = Linked.row(tables.find(key), key);
    lifecycle.catchUpWithCauses(task.zone, verdict, nowMillis);
    List<Awaited> links = lifecycle.dependants().link(task, unlinked);
    task = Linked.row(tables.find(key), key);
    task.prerequisites = Invariant.present(task.prerequisites).with(links);
    tables.live().finishingSpace().setWaits(task, waits);
    if (verdict.finishedDueMillis() != AwaitedIds.NEVER) {
      tables.earlierSteps().watchNew(task, verdict.finishedDueMillis(), nowMillis);
    }
    tables.live().changed(task);
    if (verdict.cancelled() != null) {
      lifecycle.cancelBlocked(task, Dependants.reasonFor(verdict.cancelled()), nowMillis);
    }
    return task;
  }
}

package io.viewq.state.tasks;

import io.viewq.protocol.wire.OnOverdue;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.List;

/**
 * A holder whose command is in the log, but is deferred or ahead of its turn, has asked in time. So
 * its task must not go to another device before the next copy is ordered. But where a queue limits
 * the grace, the lease stays as it is, since the limit counts from its end.
 */
record WaitingHolders(Tables tables, Lifecycle lifecycle) {
  /** Twice what a node spends on a request, so it lasts until the client's retry has arrived. */
  static final long KEPT_LEASE_MILLIS = 10_000;

  /** Five seconds for a retry to come, and the rest for the refusal to reach its client. */
  private static final long ENDING_MILLIS = 7_500;

  /** Each refusal looks through its worker's tasks, and each of those may be getting refusals. */
  private static final int MOST_TASKS = 256;

  /** A batch has paid for a look at one task of each holder, and may have a few more. */
  private static final int TASKS_PER_FURTHER_WORKER = 4;

  EndingLeases endingLeasesOf(String zone, List<String> workers, long nowMillis) {
    List<Hold> toBeRequeued = new ArrayList<>();
    boolean hasOthers = false;
    boolean isHolder = false;
    int left = MOST_TASKS + TASKS_PER_FURTHER_WORKER * (workers.size() - 1);
    for (String worker : workers) {
      tables.room().settleClaimsOf(Name.of(worker));
      Key index = Keys.heldBy(Name.of(zone), Name.of(worker));
      IndexEntry entry = tables.indexes().first(index);
      isHolder |= entry != null;
      for (; entry != null && left > 0; left--) {
        tables.room().make();
        Task task = tables.live().peek(entry);
        TaskQueue queue = tables.queues().of(task);
        if (!queue.isOverdue(task)
            && Deadlines.remainingMillis(task.dueMillis, nowMillis) < ENDING_MILLIS) {
          if (queue.limitsGrace()) {
            hasOthers |=
                queue.settings.getRequeueGraceMs() > 0; // Only a postponement can serve it.
          } else if (queue.settings.getOnOverdue() == OnOverdue.REQUEUE) {
            toBeRequeued.add(new Hold(task.id(), tables.ledger().tokenOf(task)));
          } else if (task.dueMillis <= nowMillis) {
            hasOthers = true;
          }
        }
        entry = tables.indexes().ceiling(index, entry.rank().next());
      }
      hasOthers |= entry != null;
    }
    return new EndingLeases(toBeRequeued, hasOthers, isHolder);
  }

  void keepLease(String zone, Hold hold, long nowMillis) {
    Task task = tables.live().findHeld(Keys.task(zone, hold.task()), hold.token());
    if (task == null) {
      return;
    }
    TaskQueue queue = tables.queues().of(task);
    // A queue that holds may begin to requeue before the next copy. But a task that is overdue by
    // then stays with its holder anyway.
    if (!queue.isOverdue(task)
        && !queue.limitsGrace()
        && Deadlines.remainingMillis(task.dueMillis, nowMillis) < KEPT_LEASE_MILLIS) {
      lifecycle.catchUp(task, nowMillis); // No release takes it, as it is not overdue.
      lifecycle.extend(task, KEPT_LEASE_MILLIS, nowMillis);
    }
  }
}

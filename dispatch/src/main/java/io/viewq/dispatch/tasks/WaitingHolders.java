package io.viewq.dispatch.tasks;

import io.viewq.dispatch.tasks.Instruction.Hold;
import io.viewq.protocol.wire.OnOverdue;

/**
 * A holder whose command is in the log, but is deferred or ahead of its turn, has asked in time. So
 * its task must not go to another device before the next copy is ordered.
 */
record WaitingHolders(Tables tables, Lifecycle lifecycle) {
  /** Twice what a node spends on a request, so it lasts until the client's retry has arrived. */
  static final long KEPT_LEASE_MILLIS = 10_000;

  void keepLease(String zone, Hold hold, LogVersion version, long nowMillis) {
    Task task = tables.live().findHeld(Keys.task(zone, hold.task()), hold.token());
    if (task == null) {
      return;
    }
    TaskQueue queue = tables.queues().of(task);
    // A queue that holds may begin to requeue before the next copy. But a task that is overdue by
    // then stays with its holder anyway.
    if ((version.isAtLeast(LogVersion.V6) || queue.settings.getOnOverdue() == OnOverdue.REQUEUE)
        && !queue.isOverdue(task)
        && Deadlines.remainingMillis(task.dueMillis, nowMillis) < KEPT_LEASE_MILLIS) {
      lifecycle.catchUp(task, nowMillis); // No release takes it, as it is not overdue.
      lifecycle.extend(task, KEPT_LEASE_MILLIS, nowMillis);
    }
  }
}

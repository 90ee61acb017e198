package io.viewq.dispatch.tasks;

import io.viewq.dispatch.tasks.Instruction.Hold;
import io.viewq.protocol.wire.OnOverdue;
import org.jspecify.annotations.Nullable;

/**
 * A holder whose command is deferred, or is refused for lack of disk space, has asked in time. So
 * its task must not go to another device before the next copy is ordered.
 */
record WaitingHolders(Tables tables, Lifecycle lifecycle) {
  /** Twice what a node spends on a request, so it lasts until the client's retry has arrived. */
  static final long KEPT_LEASE_MILLIS = 10_000;

  /** Keeping a lease takes a message, so a holder's quick retries share one. */
  private static final long AT_RISK_MILLIS = KEPT_LEASE_MILLIS * 3 / 4;

  boolean isAtRisk(String zone, Hold hold, long nowMillis) {
    return requeuedWithin(AT_RISK_MILLIS, zone, hold, nowMillis) != null;
  }

  void keepLease(String zone, Hold hold, long nowMillis) {
    Task task = requeuedWithin(KEPT_LEASE_MILLIS, zone, hold, nowMillis);
    if (task != null) {
      lifecycle.extend(task, KEPT_LEASE_MILLIS, nowMillis);
    }
  }

  private @Nullable Task requeuedWithin(long millis, String zone, Hold hold, long nowMillis) {
    Task task = tables.live().find(Keys.task(zone, hold.task()));
    if (task == null || !task.isHeldWith(hold.token())) {
      return null;
    }
    TaskQueue queue = tables.queues().of(task);
    // One that was overdue before its queue began to requeue stays with its holder anyway.
    return queue.settings.getOnOverdue() == OnOverdue.REQUEUE
            && !queue.isOverdue(task)
            && Deadlines.remainingMillis(task.dueMillis, nowMillis) < millis
        ? task
        : null;
  }
}

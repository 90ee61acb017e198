package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.protocol.wire.OnOverdue;
import java.util.function.Consumer;

/** Ends delays and leases, earliest first, and drops old finished tasks. */
final class Timers {
  /**
   * How many delays, and how many leases, one run ends. The rest stay due for later runs, so claims
   * get their turn in between, and a flood of either kind does not hold up the other.
   */
  static final int TASKS_PER_RUN = 1_000;

  private final Tables tables;
  private final Filing filing;
  private final Lifecycle lifecycle;

  Timers(Tables tables, Filing filing, Lifecycle lifecycle) {
    this.filing = filing;
    this.tables = tables;
    this.lifecycle = lifecycle;
  }

  long nextMillis() {
    long firstLeaseMillis =
        Math.min(firstDueMillis(filing.leases), filing.freshClaims.firstDueMillis());
    long leaseMillis = Math.max(firstLeaseMillis, tables.ledger().leasesHeldUntilMillis);
    return Math.min(
        Math.min(firstDueMillis(filing.delays), leaseMillis), tables.finished().nextDropMillis());
  }

  void run(long nowMillis) {
    endDue(filing.delays, nowMillis, task -> lifecycle.endDelay(task, nowMillis));
    if (nowMillis >= tables.ledger().leasesHeldUntilMillis) {
      filing.freshClaims.settle();
      endDue(filing.leases, nowMillis, task -> endLease(task, nowMillis));
    }
    tables.finished().dropExpired(nowMillis);
  }

  void holdLeasesUntil(long millis) {
    Ledger ledger = tables.ledger();
    ledger.leasesHeldUntilMillis = Math.max(ledger.leasesHeldUntilMillis, millis);
  }

  private long firstDueMillis(Key timers) {
    IndexEntry first = tables.indexes().first(timers);
    return first == null ? Long.MAX_VALUE : first.rank().value();
  }

  /** The action must take its task out of the index. */
  private void endDue(Key timers, long nowMillis, Consumer<Task> action) {
    for (int ended = 0; ended < TASKS_PER_RUN; ended++) {
      IndexEntry first = tables.indexes().first(timers);
      if (first == null || first.rank().value() > nowMillis) {
        return;
      }
      action.accept(tables.live().get(first));
    }
  }

  private void endLease(Task task, long nowMillis) {
    if (tables.queues().of(task).settings.getOnOverdue() == OnOverdue.REQUEUE) {
      lifecycle.requeue(task, new Lifecycle.Comeback(task.priority, 0, null), nowMillis);
    } else {
      lifecycle.markOverdue(task, nowMillis);
    }
  }
}

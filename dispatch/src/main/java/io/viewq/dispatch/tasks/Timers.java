package io.viewq.dispatch.tasks;

import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.TaskState;
import java.util.function.Consumer;

/** Ends delays and leases, earliest first, reopens free locks, and drops old finished tasks. */
final class Timers {
  /**
   * How many alarms for delays, and how many for leases, one run answers. The rest stay due for
   * later runs, so claims get their turn in between, and neither kind holds up the other.
   */
  static final int ALARMS_PER_RUN = 1_000;

  private final Tables tables;

  private final Lifecycle lifecycle;

  /** How many more tasks the present run may requeue. */
  private int requeuesLeft;

  Timers(Tables tables, Lifecycle lifecycle) {

    this.tables = tables;
    this.lifecycle = lifecycle;
  }

  long nextMillis() {
    if (tables.locks().hasLanesToReopen()) {
      return 0;
    }
    long leaseMillis = Math.max(firstLeaseMillis(), tables.ledger().leasesHeldUntilMillis);
    return Math.min(
        Math.min(firstDueMillis(tables.delays()), leaseMillis), tables.finished().nextDropMillis());
  }

  boolean areRunning() {
    return Math.min(firstDueMillis(tables.delays()), firstLeaseMillis()) < Long.MAX_VALUE;
  }

  /** See {@link TaskBoard#runTimers}. */
  boolean run(long nowMillis, long leasesDueByMillis, int mostRequeues) {
    requeuesLeft = Math.max(1, mostRequeues);
    if (firstDueMillis(tables.delays()) <= nowMillis) {
      // This ends them all. The alarms only tell the claims that are waiting.
      tables.ledger().delaysEndedMillis = nowMillis;
      answerAlarms(tables.delays(), nowMillis, queue -> announceDelays(queue, nowMillis));
    }
    if (leasesDueByMillis >= tables.ledger().leasesHeldUntilMillis) {
      tables.room().settleClaims();
      answerAlarms(
          tables.leases(),
          leasesDueByMillis,
          queue -> endLeases(queue, leasesDueByMillis, nowMillis));
    }
    tables.locks().reopenSome();
    tables.finished().dropExpired(nowMillis);
    return requeuesLeft == 0;
  }

  void holdLeasesUntil(long millis) {
    Ledger ledger = tables.ledger();
    ledger.leasesHeldUntilMillis = Math.max(ledger.leasesHeldUntilMillis, millis);
  }

  private long firstLeaseMillis() {
    return Math.min(firstDueMillis(tables.leases()), tables.held().fresh.firstDueMillis());
  }

  private static long firstDueMillis(Timetable timers) {
    IndexEntry alarm = timers.firstAlarm();
    return alarm == null ? Long.MAX_VALUE : alarm.rank().value();
  }

  /** The action must move its queue's alarm on. */
  private void answerAlarms(Timetable timers, long nowMillis, Consumer<TaskQueue> action) {
    for (int answered = 0; answered < ALARMS_PER_RUN && requeuesLeft > 0; answered++) {
      tables.room().make();
      IndexEntry alarm = timers.firstAlarm();
      if (alarm == null || alarm.rank().value() > nowMillis) {
        return;
      }
      action.accept(tables.queues().get(alarm.target()));
    }
  }

  private void announceDelays(TaskQueue queue, long nowMillis) {
    tables.delays().pass(queue, nowMillis);
    tables.queues().changed(queue);
    tables.offers().announce(queue);
  }

  /** A requeue may free a lock, bury the task or send a reply, so each takes an alarm. */
  private void endLeases(TaskQueue queue, long dueByMillis, long nowMillis) {
    Timetable leases = tables.leases();
    if (queue.settings.getOnOverdue() == OnOverdue.REQUEUE) {
      Task task = tables.live().get(Linked.row(leases.next(queue), queue.key));
      lifecycle.requeue(task, new Lifecycle.Comeback(task.priority, 0, null), nowMillis);
      requeuesLeft--;
    } else {
      leases.pass(queue, dueByMillis);
      long lapsed = leases.countDueBy(queue, dueByMillis) - queue.count(TaskState.OVERDUE);
      tables.queues().addToCount(queue, TaskState.OVERDUE, lapsed);
    }
  }
}

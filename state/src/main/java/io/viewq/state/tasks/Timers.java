package io.viewq.state.tasks;

import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends delays and leases, earliest first, reopens free locks, advances jobs, and drops old finished
 * tasks, events and queues.
 */
final class Timers {
  /**
   * How many alarms for delays, and how many for leases, one run answers. The rest stay due for
   * later runs, so claims get their turn in between, and neither kind holds up the other.
   */
  static final int ALARMS_PER_RUN = 1_000;

  /** A step can take 20 microseconds, and every claim of the group waits for the whole run. */
  private static final int STEPS_PER_RUN = 512;

  /** New claims sweep the {@link FreshClaims} too, but a quiet group has none. */
  private static final int CLAIMS_SWEPT_PER_RUN = 16;

  private final Tables tables;

  private final Lifecycle lifecycle;
  private final OverdueEvents overdueEvents;

  /** How many more tasks the present run may requeue. */
  private int requeuesLeft;

  Timers(Tables tables, Lifecycle lifecycle) {

    this.tables = tables;
    this.lifecycle = lifecycle;
    this.overdueEvents = new OverdueEvents(tables);
  }

  long nextMillis() {
    if (tables.locks().hasLanesToReopen()
        || overdueEvents.areWaiting()
        || tables.ledger().wallClock.isForgotten()
        || tables.formerZones().hasAnyToDrop()
        || !tables.pendingLinks().isEmpty()
        || !tables.jobs().isEmpty()) {
      return 0;
    }
    // Until a fresh claim is settled, nothing tells whether its queue limits the grace.
    long graceMillis =
        Math.min(
            Math.max(
                dueMillisOf(tables.leases().firstGraceEnd()),
                tables.ledger().gracesHeldUntilMillis),
            tables.held().fresh.firstDueMillis());
    long leaseMillis =
        Math.min(graceMillis, Math.max(firstLeaseMillis(), tables.ledger().leasesHeldUntilMillis));
    return Math.min(Math.min(firstDueMillis(tables.delays()), leaseMillis), nextDropMillis());
  }

  private long nextDropMillis() {
    long millis = Math.min(tables.finished().nextDropMillis(), tables.forgetting().nextMillis());
    millis = Math.min(millis, tables.locks().alarms.nextMillis());
    millis = Math.min(millis, tables.surveys().nextMillis());
    return Math.min(millis, tables.earlierSteps().nextMillis());
  }

  long firstRunningMillis() {
    return Math.min(
        Math.min(firstDueMillis(tables.delays()), firstLeaseMillis()),
        dueMillisOf(tables.leases().firstPostponed()));
  }

  long firstPostponedMillis() {
    return Math.max(
        dueMillisOf(tables.leases().firstPostponed()), tables.ledger().leasesHeldUntilMillis);
  }

  /** See {@link TaskBoard#runTimers}. */
  boolean run(
      long nowMillis,
      long leasesDueByMillis,
      RequeuesDue requeuesDue,
      int mostRequeues,
      boolean mayPurge) {
    requeuesLeft = Math.max(1, mostRequeues);
    if (firstDueMillis(tables.delays()) <= nowMillis) {
      // This ends them all. The alarms only tell the claims that are waiting.
      tables.ledger().delaysEndedMillis = nowMillis;
      answerAlarms(
          tables.delays()::firstAlarm, nowMillis, queue -> announceDelays(queue, nowMillis));
    }
    tables.room().settleClaimsDueBy(leasesDueByMillis);
    Timetable leases = tables.leases();
    if (leasesDueByMillis >= tables.ledger().leasesHeldUntilMillis) {
      resumePostponed(requeuesDue);
      answerAlarms(
          leases::firstAlarm,
          leasesDueByMillis,
          queue -> {
            if (tables.ledger().quarantine.covers(queue.zone.text())) {
              leases.suspend(queue);
            } else if (queue.settings.getOnOverdue() == OnOverdue.REQUEUE) {
              requeueOrPostpone(queue, requeuesDue.millisIn(zoneOf(queue.key)), nowMillis);
            } else {
              markOverdue(queue, leasesDueByMillis);
            }
          });
    }
    if (leasesDueByMillis >= tables.ledger().gracesHeldUntilMillis) {
      answerAlarms(
          leases::firstGraceEnd,
          leasesDueByMillis,
          queue -> {
            if (tables.ledger().quarantine.covers(queue.zone.text())) {
              leases.suspend(queue);
            } else {
              requeueOrPostpone(queue, leasesDueByMillis, nowMillis);
            }
          });
    }
    for (int i = 0; i < CLAIMS_SWEPT_PER_RUN; i++) {
      tables.held().fresh.sweep(nowMillis);
      tables.room().make();
    }
    overdueEvents.recordSome(lifecycle, nowMillis);
    new KeptLocks(tables, nowMillis).answerSome();
    tables.locks().reopenSome();
    tables.earlierSteps().answerSome(nowMillis);
    tables.pendingLinks().linkSome(tables);
    tables.surveys().advanceOne(tables, nowMillis);
    tables.finished().dropExpired(nowMillis);
    Purge purge = tables.ledger().purge;
    if (mayPurge && purge != null && purge.dueMillis() <= nowMillis) {
      tables.ledger().purge = purge.advance(tables, lifecycle, nowMillis);
    }
    boolean hasUsedAllSteps = advanceJobs(mostRequeues, nowMillis);
    if (!overdueEvents.areWaiting()) { // Their index may still name an idle queue.
      tables.forgetting().forgetSome(nowMillis);
    }
    return requeuesLeft == 0 || hasUsedAllSteps;
  }

  /** Returns whether any is left. */
  private boolean advanceJobs(int mostSteps, long nowMillis) {
    tables.budget().allowSteps(Math.min(mostSteps, STEPS_PER_RUN));
    tables.jobs().advance(tables, lifecycle, nowMillis);
    lifecycle.dependants().settle(nowMillis);
    return !tables.jobs().isEmpty();
  }

  void holdLeasesUntil(long millis) {
    Ledger ledger = tables.ledger();
    ledger.leasesHeldUntilMillis = Math.max(ledger.leasesHeldUntilMillis, millis);
  }

  private long firstLeaseMillis() {
    return Math.min(firstDueMillis(tables.leases()), tables.held().fresh.firstDueMillis());
  }

  private static long firstDueMillis(Timetable timers) {
    return dueMillisOf(timers.firstAlarm());
  }

  private static long dueMillisOf(@Nullable IndexEntry alarm) {
    return alarm == null ? Long.MAX_VALUE : alarm.rank().value();
  }

  /** The action must move its queue's alarm on. */
  private void answerAlarms(
      Supplier<@Nullable IndexEntry> first, long nowMillis, Consumer<TaskQueue> action) {
    for (int answered = 0; answered < ALARMS_PER_RUN && requeuesLeft > 0; answered++) {
      tables.room().make();
      IndexEntry alarm = first.get();
      if (alarm == null || alarm.rank().value() > nowMillis) {
        return;
      }
      action.accept(tables.queues().get(alarm.target()));
    }
  }

  /** It passes over the queues of zones whose holders are still waiting. */
  private void resumePostponed(RequeuesDue due) {
    Timetable leases = tables.leases();
    IndexEntry alarm = leases.firstPostponed();
    for (int seen = 0;
        seen < ALARMS_PER_RUN && alarm != null && alarm.rank().value() <= due.millis();
        seen++) {
      tables.room().make();
      if (alarm.rank().value() <= due.millisIn(zoneOf(alarm.target()))) {
        leases.resume(tables.queues().get(alarm.target()));
      }
      alarm = leases.postponedAfter(alarm);
    }
  }

  private static String zoneOf(Key queue) {
    return queue.fields().text();
  }

  private void announceDelays(TaskQueue queue, long nowMillis) {
    tables.delays().pass(queue, nowMillis);
    tables.queues().changed(queue);
    tables.offers().announce(queue);
  }

  /** A requeue may free a lock, bury the task or send a reply, so each takes an alarm. */
  private void requeueOrPostpone(TaskQueue queue, long dueByMillis, long nowMillis) {
    IndexEntry next = Linked.row(tables.leases().next(queue), queue.key);
    if (next.rank().value() > dueByMillis) {
      tables.leases().postpone(queue);
    } else {
      Task task = tables.live().get(next);
      if (lifecycle.catchUp(task, nowMillis) && task.isHeld()) {
        lifecycle.lapse(task, nowMillis);
      }
      requeuesLeft--;
    }
  }

  private void markOverdue(TaskQueue queue, long dueByMillis) {
    Timetable leases = tables.leases();
    overdueEvents.beforePassing(queue);
    leases.pass(queue, dueByMillis);
    long lapsed = leases.countDueBy(queue, dueByMillis) - queue.count(TaskState.OVERDUE);
    tables.queues().addToCount(queue, TaskState.OVERDUE, lapsed);
  }
}

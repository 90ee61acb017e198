package io.viewq.state.tasks;

import io.viewq.rows.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the finished steps before an unfinished task from being forgotten, or a resend of its order
 * would have them done again. They are those in its {@code after}, those in theirs, and so on.
 *
 * <p>Most orders are over long before their first step is due to be forgotten, so nothing is done
 * ahead of time. A task that has such steps only gets an <em>alarm</em>, for when the first of them
 * is due. If it is still unfinished then, the steps are {@linkplain FinishedTasks#renew renewed}.
 * {@link FinishedTasks} forgets nothing from the time of an alarm that is yet to be answered, so a
 * late timer or an outage does no harm.
 *
 * <p>Alarms are on the clock of {@link Ledger#keepingClockAt}.
 */
record EarlierSteps(Tables tables) {
  /** For one task, the nearest first. A chain that keeps growing would otherwise fill the disk. */
  static final int MOST_STEPS = 1_000;

  private static final int LOOK_UPS_PER_RUN = 256;

  /** However short the keep-finished time, a task's alarms are not answered more often. */
  private static final long LEAST_PERIOD_MILLIS = 1_000;

  /** A step that is soon to be forgotten, or has such steps before it. */
  private record Due(Key key, long deadlineMillis) {}

  /** Returns when the first of a finished task and the steps before it may be forgotten. */
  static long dueMillisOf(FinishedTask finished) {
    return earlierOf(finished.deadlineMillis(), finished.task().stepsAlarm);
  }

  static long earlierOf(long millis, @Nullable Rank alarm) {
    return alarm == null ? millis : Math.min(millis, alarm.value());
  }

  /** Takes a task that has just named finished ones, and the least {@link #dueMillisOf} those. */
  void watchNew(Task task, long dueMillis, long nowMillis) {
    // An alarm in the past would bring back what some replicas have dropped.
    watch(task, Math.max(dueMillis, tables.finished().forgettingMillisAt(nowMillis) + 1));
  }

  /**
   * Takes a blocked task before a finished one is taken off its prerequisites, and what {@link
   * #handOver} gave for that. The caller saves the task.
   */
  void takeOver(Task task, Prerequisites prerequisites, Rank handedOver) {
    task.waits = EnqueuedWaits.ofBlocked(task, prerequisites);
    watch(task, handedOver.value());
  }

  /**
   * Takes a task that is finishing, and returns an alarm that stands in for those of its dependants
   * until its outcome has reached them all. It is then {@linkplain #remove removed}.
   */
  Rank handOver(Task task, long nowMillis) {
    long dueMillis = earlierOf(tables.finished().deadlineFrom(nowMillis), task.stepsAlarm);
    return add(dueMillis, Keys.dependants(task.dependants));
  }

  /** Must hear of each task that is finishing. Its row keeps the alarm's time. */
  void noteEnd(Task task) {
    if (task.stepsAlarm != null) {
      remove(task.stepsAlarm);
      task.stepsAlarm = Rank.of(task.stepsAlarm.value(), 0);
    }
  }

  void remove(Rank alarm) {
    tables.finished().alarms.remove(alarm);
  }

  /** Returns the group time at which {@link #answerSome} will have work. */
  long nextMillis() {
    IndexEntry alarm = tables.finished().alarms.first();
    Ledger ledger = tables.ledger();
    return alarm == null
        ? Long.MAX_VALUE
        : alarm.rank().value()
            - ledger.countedDowntimeMillis
            + Math.max(0, LEAST_PERIOD_MILLIS - ledger.keepFinishedMillis);
  }

  /** Answers a bounded number of the alarms that are due. */
  void answerSome(long nowMillis) {
    WatchedIndex alarms = tables.finished().alarms;
    for (int lookUps = 0; lookUps < LOOK_UPS_PER_RUN && nextMillis() <= nowMillis; ) {
      tables.room().make();
      Key key = Linked.row(alarms.first(), alarms.key).target();
      if (!Keys.isOfTask(key)) {
        return; // It has been handed over, and a job is passing it on.
      }
      lookUps += 1 + answer(key, nowMillis);
    }
  }

  /** Returns how many steps it has looked up. */
  private int answer(Key key, long nowMillis) {
    Task unfinished = Linked.row(tables.peek(key), key);
    String zone = unfinished.zone.text();
    FinishedTasks finished = tables.finished();
    long nextMillis = finished.deadlineFrom(nowMillis);
    // A step that many tasks share is renewed by the first of them only.
    long soonMillis = nextMillis - tables.ledger().keepFinishedMillis / 2;

    List<String> steps = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    List<Due> due = new ArrayList<>();
    boolean hasSeenAll = addStepsBefore(unfinished, steps, seen);
    for (int i = 0; i < steps.size(); i++) {
      tables.room().make();
      FinishedTask step = finished.lookUp(Keys.task(zone, steps.get(i)), 0, nowMillis);
      if (step == null) {
        continue;
      }
      if (dueMillisOf(step) >= soonMillis) {
        nextMillis = Math.min(nextMillis, dueMillisOf(step));
      } else {
        due.add(new Due(step.task().key, step.deadlineMillis()));
        hasSeenAll &= addStepsBefore(step.task(), steps, seen);
      }
    }
    for (Due step : due) {
      tables.room().make();
      if (hasSeenAll) {
        finished.renew(step.key(), OptionalLong.of(nextMillis), nowMillis);
      } else if (step.deadlineMillis() < soonMillis) {
        // Some steps before it may have been left out, so another task's walk must not stop at it.
        finished.renew(step.key(), OptionalLong.empty(), nowMillis);
      } else {
        nextMillis = Math.min(nextMillis, step.deadlineMillis());
      }
    }

    Task task = Linked.row(tables.find(key), key);
    setAlarm(task, nextMillis);
    tables.live().changed(task);
    return steps.size() + due.size();
  }

  /** Returns false if some found no room. */
  private static boolean addStepsBefore(Task task, List<String> steps, Set<String> seen) {
    for (String id : task.waits == null ? List.<String>of() : task.waits.allIds()) {
      if (!seen.contains(id)) {
        if (steps.size() == MOST_STEPS) {
          return false;
        }
        seen.add(id);
        steps.add(id);
      }
    }
    return true;
  }

  private void watch(Task task, long dueMillis) {
    if (task.stepsAlarm == null || dueMillis < task.stepsAlarm.value()) {
      setAlarm(task, dueMillis);
    }
  }

  private void setAlarm(Task task, long dueMillis) {
    if (task.stepsAlarm != null) {
      remove(task.stepsAlarm);
    }
    task.stepsAlarm = add(dueMillis, task.key);
  }

  private Rank add(long dueMillis, Key target) {
    Rank alarm = Rank.of(dueMillis, tables.ledger().nextQueueNumber());
    tables.finished().alarms.add(alarm, target);
    return alarm;
  }
}

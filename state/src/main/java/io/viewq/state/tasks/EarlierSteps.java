package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
 * <p>A task that is cancelled while blocked hears no more of the steps that it waited for. So it
 * counts as due at once, and a walk through it marks those that are unfinished. When a marked task
 * finishes, it leaves a <em>last alarm</em>, which renews the steps before it for the whole
 * keep-finished time. Whoever marked it walks again within that time.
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

  /**
   * When the first of the steps that a walk has met is due, and how much work it was.
   *
   * @param shared if it was cut short, the nearest step that an earlier walk has passed too
   */
  private record Walk(long nextMillis, int lookUps, @Nullable Key shared) {}

  /** Returns when the first of a finished task and the steps before it may be forgotten. */
  static long dueMillisOf(FinishedTask finished) {
    return earlierOf(finished.deadlineMillis(), finished.task().stepsAlarm);
  }

  static long earlierOf(long millis, @Nullable Rank alarm) {
    return alarm == null ? millis : Math.min(millis, alarm.value());
  }

  /** Takes a task that has just named finished ones, and the least {@link #dueMillisOf} those. */
  void watchNew(Task task, long dueMillis, long nowMillis) {
    watch(task, Math.max(dueMillis, soonestMillis(nowMillis)));
  }

  /** An earlier alarm would bring back what some replicas have dropped. */
  private long soonestMillis(long nowMillis) {
    return tables.finished().forgettingMillisAt(nowMillis) + 1;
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

  /**
   * Must hear of each task that is finishing, before {@link #handOver}. Its row keeps the time at
   * which the steps before it are due.
   */
  void noteEnd(Task task, long nowMillis) {
    Rank alarm = task.stepsAlarm;
    if (task.prerequisites != null && tables.budget().version().isAtLeast(LogVersion.V8)) {
      task.waits = EnqueuedWaits.ofBlocked(task, task.prerequisites);
      task.stepsAlarm = Rank.of(soonestMillis(nowMillis), 0);
    } else if (alarm != null) {
      task.stepsAlarm = Rank.of(alarm.value(), 0);
    }
    if (task.isBehindCancelled) {
      add(soonestMillis(nowMillis), task.key);
    }
    if (alarm != null) {
      remove(alarm);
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
      IndexEntry alarm = Linked.row(alarms.first(), alarms.key);
      if (!Keys.isOfTask(alarm.target())) {
        return; // It has been handed over, and a job is passing it on.
      }
      lookUps += 1 + answer(alarm, nowMillis);
    }
  }

  /** Returns how many steps it has looked up. */
  private int answer(IndexEntry alarm, long nowMillis) {
    Key key = alarm.target();
    long deadlineMillis = tables.finished().deadlineFrom(nowMillis);
    Task unfinished = tables.peek(key);
    if (unfinished == null || !alarm.rank().equals(unfinished.stepsAlarm)) {
      // It is a last alarm. Its task may have been purged, or its id reopened.
      FinishedTask ended = tables.finished().lookUp(key, 0, nowMillis);
      int lookUps = ended == null ? 0 : walk(ended.task(), deadlineMillis, nowMillis).lookUps();
      remove(alarm.rank());
      return lookUps;
    }
    // A step that many tasks share is renewed by the first of them only.
    long soonMillis = deadlineMillis - tables.ledger().keepFinishedMillis / 2;
    Walk walk = walk(unfinished, soonMillis, nowMillis);
    if (walk.shared() != null && tables.budget().version().isAtLeast(LogVersion.V9)) {
      // The task's alarm stays due, so it walks again, and may find a further such step.
      return walk.lookUps() + renewFrom(walk.shared(), nowMillis);
    }
    Task task = Linked.row(tables.find(key), key);
    setAlarm(task, walk.nextMillis());
    tables.live().changed(task);
    return walk.lookUps();
  }

  /**
   * Renews the {@link #MOST_STEPS} before a finished one, and notes that on it. They include all
   * that any later task needs beyond it, so other walks stop there for a quarter of the
   * keep-finished time at least. Returns how many steps it has looked up.
   */
  private int renewFrom(Key step, long nowMillis) {
    FinishedTasks finished = tables.finished();
    long soonMillis = finished.deadlineFrom(nowMillis) - tables.ledger().keepFinishedMillis / 4;
    Task from = Linked.row(finished.lookUp(step, 0, nowMillis), step).task();
    Walk walk = walk(from, soonMillis, nowMillis);
    finished.renew(step, OptionalLong.of(walk.nextMillis()), nowMillis);
    return walk.lookUps();
  }

  /** Renews the steps before a task that are due before {@code soonMillis}. */
  private Walk walk(Task from, long soonMillis, long nowMillis) {
    String zone = from.zone.text();
    FinishedTasks finished = tables.finished();
    long nextMillis = finished.deadlineFrom(nowMillis);

    List<String> steps = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    List<Due> due = new ArrayList<>();
    Set<String> behindCancelled = new LinkedHashSet<>();
    boolean hasSeenAll = addStepsBefore(from, steps, seen);
    noteIfCancelled(from, seen, behindCancelled);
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
        noteIfCancelled(step.task(), seen, behindCancelled);
      }
    }
    behindCancelled.forEach(id -> markIfUnfinished(Keys.task(zone, id)));
    Key shared = null;
    for (Due step : due) {
      tables.room().make();
      if (hasSeenAll) {
        finished.renew(step.key(), OptionalLong.of(nextMillis), nowMillis);
      } else if (step.deadlineMillis() < soonMillis) {
        // Some steps before it may have been left out, so another task's walk must not stop at it.
        finished.renew(step.key(), OptionalLong.empty(), nowMillis);
      } else {
        nextMillis = Math.min(nextMillis, step.deadlineMillis());
        shared = shared == null ? step.key() : shared;
      }
    }
    return new Walk(nextMillis, steps.size() + behindCancelled.size() + due.size(), shared);
  }

  private static void noteIfCancelled(Task task, Set<String> seen, Set<String> behindCancelled) {
    if (task.state == TaskState.CANCELLED) {
      idsBefore(task).stream().filter(seen::contains).forEach(behindCancelled::add);
    }
  }

  /** One that is not blocked and has no alarm has no steps before it, and never will have. */
  private void markIfUnfinished(Key key) {
    tables.room().make();
    Task step = tables.peek(key);
    if (step != null
        && !step.isBehindCancelled
        && (step.prerequisites != null || step.stepsAlarm != null)) {
      Task task = Linked.row(tables.find(key), key);
      task.isBehindCancelled = true;
      tables.live().changed(task);
    }
  }

  private static List<String> idsBefore(Task task) {
    return task.waits == null ? List.of() : task.waits.allIds();
  }

  /** Returns false if some found no room. */
  private static boolean addStepsBefore(Task task, List<String> steps, Set<String> seen) {
    for (String id : idsBefore(task)) {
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

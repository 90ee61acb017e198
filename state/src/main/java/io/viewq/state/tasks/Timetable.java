package io.viewq.state.tasks;

import static java.util.Objects.requireNonNull;

import io.viewq.protocol.wire.TaskState;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The delays, or the leases, of every queue, by when they end.
 *
 * <p>Ending one changes no row. A time moves on, and the tasks that were due by then count as ready
 * or overdue, so a million end as quickly as one. Each queue has one <em>alarm</em>, in an index of
 * the whole group, for its first timer that the queue has not {@linkplain #pass passed}. An alarm
 * that is due but cannot be answered yet is {@linkplain #postpone postponed}, to a second index, so
 * that it does not stand in the way of the others. One of a quarantined zone is {@linkplain
 * #suspend suspended}, to a third. A fourth has the leases' alarms once more, later by the grace,
 * for the queues that {@linkplain TaskQueue#limitsGrace limit} that. Nothing but a quarantine holds
 * those back.
 */
final class Timetable {
  private final TaskState state;
  private final WatchedIndex alarms;
  private final WatchedIndex postponed;
  private final WatchedIndex suspended;
  private final WatchedIndex graceEnds;
  private final Indexes indexes;

  /** Takes the state in which tasks have such a timer. */
  Timetable(TaskState state, Indexes indexes) {
    this.state = state;
    this.alarms = new WatchedIndex(Keys.alarms(state), indexes);
    this.postponed = new WatchedIndex(Keys.postponedAlarms(state), indexes);
    this.suspended = new WatchedIndex(Keys.suspendedAlarms(state), indexes);
    this.graceEnds = new WatchedIndex(Keys.graceEnds(state), indexes);
    this.indexes = indexes;
  }

  void add(TaskQueue queue, Task task) {
    IndexEntry before = next(queue);
    Rank rank = rankOf(task);
    indexes.add(queue.indexOf(state), rank, task.key);
    if (before == null || rank.isBefore(before.rank())) {
      moveAlarm(queue, before);
    }
  }

  void remove(TaskQueue queue, Task task) {
    IndexEntry before = next(queue);
    Rank rank = rankOf(task);
    indexes.remove(queue.indexOf(state), rank);
    if (before != null && rank.equals(before.rank())) {
      moveAlarm(queue, before);
    }
  }

  /** Returns the earliest alarm, whose rank has its time and whose target is its queue. */
  @Nullable IndexEntry firstAlarm() {
    return alarms.first();
  }

  @Nullable IndexEntry firstGraceEnd() {
    return graceEnds.first();
  }

  @Nullable IndexEntry firstPostponed() {
    return postponed.first();
  }

  @Nullable IndexEntry postponedAfter(IndexEntry alarm) {
    return indexes.ceiling(postponed.key, alarm.rank().next());
  }

  /** Sets the queue's alarm aside until it is resumed, or is for another task. */
  void postpone(TaskQueue queue) {
    Rank rank = requireNonNull(next(queue)).rank();
    alarms.remove(rank);
    postponed.add(rank, queue.key);
  }

  /** Runs a change of the queue's settings, after which it may have nothing to wait for. */
  void reconfigure(TaskQueue queue, Runnable change) {
    Optional<Rank> alarm =
        Optional.ofNullable(next(queue)).map(IndexEntry::rank).filter(it -> !isSuspended(it));
    alarm.ifPresent(it -> removeGraceEnd(queue, it));
    change.run();
    alarm.ifPresent(it -> addGraceEnd(queue, it));
    resume(queue);
  }

  /** Puts the queue's alarm back, if it has been postponed. */
  void resume(TaskQueue queue) {
    IndexEntry next = firstPostponed() == null ? null : next(queue);
    if (next != null && indexes.contains(postponed.key, next.rank())) {
      moveAlarm(queue, next);
    }
  }

  /** Like {@link #postpone}, but no timer looks at the alarm until {@link #endSuspension}. */
  void suspend(TaskQueue queue) {
    Rank rank = requireNonNull(next(queue)).rank();
    removeAlarm(queue, rank);
    suspended.add(rank, queue.key);
  }

  @Nullable IndexEntry suspendedFrom(Rank rank) {
    return indexes.ceiling(suspended.key, rank);
  }

  void endSuspension(TaskQueue queue) {
    moveAlarm(queue, next(queue));
  }

  /** Returns the task that the queue's alarm is for. */
  @Nullable IndexEntry next(TaskQueue queue) {
    return indexes.ceiling(queue.indexOf(state), Rank.after(queue.passedMillis(state)));
  }

  /** Moves the queue's alarm beyond that time. The caller must save the queue. */
  void pass(TaskQueue queue, long millis) {
    IndexEntry before = next(queue);
    queue.pass(state, millis);
    moveAlarm(queue, before);
  }

  long countDueBy(TaskQueue queue, long millis) {
    return queue.count(state) == 0
        ? 0
        : indexes.countBelow(queue.indexOf(state), Rank.after(millis));
  }

  /** Lists tasks at or above the rank that are due by that time. */
  List<IndexEntry> listDueBy(TaskQueue queue, long millis, Rank from, int limit) {
    return indexes.list(queue.indexOf(state), from, limit).stream()
        .takeWhile(entry -> entry.rank().value() <= millis)
        .toList();
  }

  /** Lists tasks at or above the rank that are due only after that time. */
  List<IndexEntry> listDueAfter(TaskQueue queue, long millis, Rank from, int limit) {
    Rank first = Rank.after(millis);
    return indexes.list(queue.indexOf(state), from.isBefore(first) ? first : from, limit);
  }

  private void moveAlarm(TaskQueue queue, @Nullable IndexEntry before) {
    if (before != null) {
      removeAlarm(queue, before.rank());
    }
    IndexEntry next = next(queue);
    if (next != null) {
      alarms.add(next.rank(), queue.key);
      addGraceEnd(queue, next.rank());
    }
  }

  private void removeAlarm(TaskQueue queue, Rank alarm) {
    if (isSuspended(alarm)) {
      suspended.remove(alarm);
    } else {
      (indexes.contains(postponed.key, alarm) ? postponed : alarms).remove(alarm);
      removeGraceEnd(queue, alarm);
    }
  }

  private boolean isSuspended(Rank alarm) {
    return suspended.first() != null && indexes.contains(suspended.key, alarm);
  }

  private void addGraceEnd(TaskQueue queue, Rank alarm) {
    if (state == TaskState.CLAIMED && queue.limitsGrace()) {
      graceEnds.add(graceEndOf(queue, alarm), queue.key);
    }
  }

  private void removeGraceEnd(TaskQueue queue, Rank alarm) {
    if (state == TaskState.CLAIMED && queue.limitsGrace()) {
      graceEnds.remove(graceEndOf(queue, alarm));
    }
  }

  private static Rank graceEndOf(TaskQueue queue, Rank alarm) {
    return alarm.withValue(alarm.value() + queue.settings.getRequeueGraceMs());
  }

  private static Rank rankOf(Task task) {
    return Rank.of(task.dueMillis, task.ticket);
  }
}

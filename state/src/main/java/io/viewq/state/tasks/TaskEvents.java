package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Event;
import io.viewq.rows.Name;
import io.viewq.state.events.EventDetails;
import io.viewq.state.events.EventLog;
import org.jspecify.annotations.Nullable;

/** Gives each change of a task its event, and the task its times. */
final class TaskEvents {
  private final EventLog log;
  private final Ledger ledger;
  private final FinishedTasks finished;
  private final TaskBoard.Listener listener;

  // These are about the present message.

  private long position;
  private @Nullable Name by;

  TaskEvents(EventLog log, Ledger ledger, FinishedTasks finished, TaskBoard.Listener listener) {
    this.log = log;
    this.ledger = ledger;
    this.finished = finished;
    this.listener = listener;
  }

  EventLog log() {
    return log;
  }

  void notePosition(long position) {
    this.position = position;
  }

  /** Puts the following events down to that worker, or to none, and returns the one before. */
  @Nullable Name actAs(@Nullable Name worker) {
    Name before = by;
    by = worker;
    return before;
  }

  @Nullable Name by() {
    return by;
  }

  /** The task must still have its holder, if the event is to name one. The caller saves it. */
  void record(Task task, Event.Kind kind, long nowMillis) {
    record(task, kind, null, null, nowMillis);
  }

  /** The same, with the reason or the result that this change was given. */
  void record(
      Task task,
      Event.Kind kind,
      @Nullable String reason,
      @Nullable ByteString result,
      long nowMillis) {
    long atMillis = ledger.wallClock.at(nowMillis);
    stamp(task, kind, atMillis);
    long resultPlace = finished.placeOfLarge(result, nowMillis);
    EventDetails details =
        reason == null && result == null
            ? EventDetails.NONE
            : new EventDetails(reason, resultPlace == 0 ? result : null, resultPlace);
    Name cause = kind == Event.Kind.OVERDUE ? null : by;
    task.lastEvent =
        log.add(task, kind, atMillis, position, cause, details, ledger.keepingClockAt(nowMillis));
    listener.hasNewEvent(task.zone.text());
  }

  private void stamp(Task task, Event.Kind kind, long atMillis) {
    switch (kind) {
      case ENQUEUED -> task.enqueuedAtMillis = task.enteredAtMillis = atMillis;
      case CLAIMED -> task.claimedAtMillis = atMillis;
      case OVERDUE -> task.enteredAtMillis = Deadlines.endAt(task.dueMillis, ledger.wallClock);
      case UNBLOCKED, REQUEUED, RELEASED, DEAD, CANCELLED, COMPLETED ->
          task.enteredAtMillis = atMillis;
      case UPDATED, CANCEL_REQUESTED, KIND_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }
}

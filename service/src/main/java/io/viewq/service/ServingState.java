package io.viewq.service;

import io.viewq.group.Clock;
import io.viewq.group.Status;
import java.util.function.BooleanSupplier;

/** Whether this replica can serve, since when it could not, and its guess at group time. */
final class ServingState {
  /** Requests wait out a shorter break in service, such as a view change. */
  private static final long OUTAGE_MILLIS = 2_000;

  private final Clock clock;

  private Status status = Status.STARTING;
  private BooleanSupplier isStillSequencer = () -> true;
  private boolean restoring;
  private boolean departed;
  private long servedUntilMillis;
  private long clockOffsetMillis;

  ServingState(Clock clock) {
    this.clock = clock;
    this.servedUntilMillis = clock.monotonicMillis();
  }

  void setStatus(Status status) {
    noteService();
    this.status = status;
    if (status.serving()) {
      clockOffsetMillis = status.clockOffsetMillis();
    }
  }

  void setRoleCheck(BooleanSupplier check) {
    isStillSequencer = check;
  }

  void setRestoring(boolean restoring) {
    noteService();
    this.restoring = restoring;
  }

  void depart() {
    departed = true;
  }

  /** Whether the group has moved away, so that the store is being deleted. */
  boolean hasDeparted() {
    return departed;
  }

  /** Whether a snapshot is being committed, so that the state and its store are out of bounds. */
  boolean isRestoring() {
    return restoring;
  }

  boolean isServing() {
    return status.serving() && !restoring && !departed;
  }

  boolean isSequencer() {
    return status.role() == Status.Role.SEQUENCER && isStillSequencer.getAsBoolean();
  }

  /** Whether it has not served for so long that callers had better try elsewhere. */
  boolean isOut() {
    return departed
        || (!isServing() && clock.monotonicMillis() - servedUntilMillis >= OUTAGE_MILLIS);
  }

  /** Estimates group time, which an idle group's last delivery can trail by any amount. */
  long groupMillis() {
    return groupMillisAt(clock.monotonicMillis());
  }

  /** The same for a time that the caller has, since reading the clock stalls the processor. */
  long groupMillisAt(long monotonicMillis) {
    return monotonicMillis + clockOffsetMillis;
  }

  private void noteService() {
    if (isServing()) {
      servedUntilMillis = clock.monotonicMillis();
    }
  }
}

package io.viewq.state.tasks;

/**
 * Arithmetic on group time, which is rounded down to whole milliseconds. Two stamps that differ by
 * a duration may be almost a millisecond less apart, so a duration is over only one stamp later.
 * Durations are below 2^53, so no sum overflows.
 */
final class Deadlines {
  private Deadlines() {}

  /** Returns the first stamp at which the duration has surely passed. */
  static long after(long startMillis, long durationMillis) {
    return startMillis + durationMillis + 1;
  }

  /** Returns the deadline as users see it, without the stamp that {@link #after} adds. */
  static long endAt(long deadlineMillis, WallClock clock) {
    return clock.at(deadlineMillis - 1);
  }

  static long remainingMillis(long deadlineMillis, long nowMillis) {
    return Math.max(0, deadlineMillis - 1 - nowMillis);
  }
}

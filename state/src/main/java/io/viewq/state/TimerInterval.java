package io.viewq.state;

/**
 * How often a quiet group logs the time for the sake of a lease or delay. Only entries store group
 * time, so a restart of all replicas loses up to one beat, and the timer then ends that much later.
 * A timer that is far off can spare a longer beat, which keeps an idle node's disk idle.
 */
public final class TimerInterval {
  public static final long SHORTEST_MILLIS = 1_000;
  private static final long LONGEST_MILLIS = 60_000;

  /**
   * A stall can pass unnoticed if it ends within two beats. It earns a grace only if it is over 5
   * seconds, and the thirteen beats that are then left outlast that grace.
   */
  private static final long BEATS_LEFT = 15;

  /** An entry may come this long after its beat. */
  private static final long LATENESS_MILLIS = 250;

  private TimerInterval() {}

  /**
   * Returns the beat, in whole seconds, for a timer that had that long to run at the last entry.
   */
  public static long millisFor(long remainingMillis) {
    return longestFor(remainingMillis) / SHORTEST_MILLIS * SHORTEST_MILLIS;
  }

  /** Returns how much of such a timer may run off before another entry is sure to be due. */
  public static long unloggedMillisFor(long remainingMillis) {
    return longestFor(remainingMillis) + LATENESS_MILLIS;
  }

  private static long longestFor(long remainingMillis) {
    return Math.clamp(remainingMillis / BEATS_LEFT, SHORTEST_MILLIS, LONGEST_MILLIS);
  }
}

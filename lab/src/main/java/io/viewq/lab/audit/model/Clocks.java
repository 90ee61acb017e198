package io.viewq.lab.audit.model;

/** Relates the cluster's durations to the recorder's clock. */
public final class Clocks {
  private static final long ROUNDING_NANOS = 2_000_000;
  private static final long DRIFT_ONE_PART_IN = 10_000;

  private Clocks() {}

  /**
   * Returns the least that the recorder can measure for a duration: group time is in whole
   * milliseconds, and two machines' clocks run at slightly different rates.
   */
  public static long shortestNanos(long nanos) {
    return nanos - nanos / DRIFT_ONE_PART_IN - ROUNDING_NANOS;
  }
}

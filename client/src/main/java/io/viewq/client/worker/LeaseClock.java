package io.viewq.client.worker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Milliseconds that also pass while the device sleeps, when the monotonic clock stands still and
 * the wall clock goes on. A wall clock that is set forward only has leases renewed early.
 */
final class LeaseClock {
  /** Later than any time, and yet a sum of a few such does not overflow. */
  static final long NEVER = Long.MAX_VALUE / 8;

  private static final long LEAST_SLEEP_MILLIS = 10;

  private final long startNanos = System.nanoTime();
  private final LongSupplier wallMillis;
  private long wallLead;
  private long slept;

  LeaseClock(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
    this.wallLead = wallMillis.getAsLong();
  }

  /** Returns from 0 to {@link #NEVER}, whatever the application has passed. */
  static long millisOf(Duration time) {
    if (time.isNegative()) {
      return 0;
    }
    return time.compareTo(Duration.ofMillis(NEVER)) < 0 ? time.toMillis() : NEVER;
  }

  /**
   * Returns a time for waits that must not end early. {@link #now} would not do, since a device
   * often sets its wall clock forward just after it has booted.
   */
  long awake() {
    return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Returns a time that begins at 0. */
  synchronized long now() {
    long awake = awake();
    long lead = wallMillis.getAsLong() - awake;
    if (lead - wallLead >= LEAST_SLEEP_MILLIS) {
      slept += lead - wallLead;
    }
    wallLead = lead;
    return awake + slept;
  }
}

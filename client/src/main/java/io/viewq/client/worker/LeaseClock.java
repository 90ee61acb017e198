package io.viewq.client.worker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Milliseconds that also pass while the device sleeps, when the monotonic clock stands still and
 * the wall clock goes on. A wall clock that is set forward only has leases renewed early.
 */
final class LeaseClock {
  private static final long LEAST_SLEEP_MILLIS = 10;

  private final long startNanos = System.nanoTime();
  private long wallLead = System.currentTimeMillis();
  private long slept;

  /** Returns a time that begins at 0. */
  synchronized long now() {
    long awake = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    long lead = System.currentTimeMillis() - awake;
    if (lead - wallLead >= LEAST_SLEEP_MILLIS) {
      slept += lead - wallLead;
    }
    wallLead = lead;
    return awake + slept;
  }
}

package io.viewq.client.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Milliseconds that also pass while the device sleeps, when the monotonic clock stands still and
 * the wall clock goes on. A wall clock that is set forward only has leases renewed early. One that
 * is set back would hide a sleep, so the system's uptime counts too.
 */
final class LeaseClock {
  /** Later than any time, and yet a sum of a few such does not overflow. */
  static final long NEVER = Long.MAX_VALUE / 8;

  private static final long LEAST_SLEEP_MILLIS = 10;

  private final long startNanos = System.nanoTime();
  private final LongSupplier wallMillis;
  private final LongSupplier uptimeMillis;
  private long wallLead;
  private long uptimeLead;
  private long slept;

  LeaseClock(LongSupplier wallMillis) {
    this(wallMillis, LeaseClock::uptimeMillis);
  }

  LeaseClock(LongSupplier wallMillis, LongSupplier uptimeMillis) {
    this.wallMillis = wallMillis;
    this.uptimeMillis = uptimeMillis;
    this.wallLead = wallMillis.getAsLong();
    this.uptimeLead = uptimeMillis.getAsLong();
  }

  /** Returns the time since the boot, sleeps included, or 0 where the system does not show it. */
  static long uptimeMillis() {
    // Unlike a channel, a stream can be read by a thread that has been interrupted.
    try (BufferedReader file =
        new BufferedReader(new InputStreamReader(new FileInputStream("/proc/uptime"), US_ASCII))) {
      return (long) (1000 * Double.parseDouble(String.valueOf(file.readLine()).split(" ", 2)[0]));
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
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
    if (Math.abs(lead - wallLead) >= LEAST_SLEEP_MILLIS) {
      slept += Math.max(lead - wallLead, sleptByUptime(awake));
    }
    wallLead = lead;
    return awake + slept;
  }

  private long sleptByUptime(long awake) {
    long earlierLead = uptimeLead;
    uptimeLead = Math.max(earlierLead, uptimeMillis.getAsLong() - awake);
    return uptimeLead - earlierLead;
  }
}

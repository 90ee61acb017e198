package io.viewq.client.worker;

import io.viewq.client.io.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Milliseconds that also pass while the device sleeps. */
final class LeaseClock {
  /** Later than any time, and yet a sum of a few such does not overflow. */
  static final long NEVER = Long.MAX_VALUE / 8;

  private final LongSupplier sleptMillis;

  LeaseClock(LongSupplier sleptMillis) {
    this.sleptMillis = sleptMillis;
  }

  /** Returns from 0 to {@link #NEVER}, whatever the application has passed. */
  static long millisOf(Duration time) {
    if (time.isNegative()) {
      return 0;
    }
    return time.compareTo(Duration.ofMillis(NEVER)) < 0 ? time.toMillis() : NEVER;
  }

  /**
   * Returns a time for waits that must not end early. {@link #now} would not do, since it jumps
   * ahead when the device may have slept.
   */
  long awake() {
    return EventLoop.now();
  }

  /** Returns a time that is never below 0. */
  long now() {
    return sleptMillis.getAsLong() + awake();
  }
}

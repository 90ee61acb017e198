package io.viewq.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.viewq.group.Clock;

/** The machine's clocks. */
public final class SystemClock implements Clock {
  @Override
  public long monotonicMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }
}

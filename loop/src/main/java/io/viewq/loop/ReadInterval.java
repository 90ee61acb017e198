package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/**
 * How often a node reads its clients' sockets: every millisecond or two for a busy fleet, and at
 * once if requests are few, are very many, or follow each other closely on their connections. What
 * is read together stays together through every thread, link and sync, so a request waits once and
 * all of its steps are batched.
 *
 * <p>Reads fall on multiples of the interval by the wall clock, so that a node's loops read
 * together. So do nodes whose clocks agree, which then share their syncs. Nothing else depends on
 * that clock. Any thread may call it.
 */
public final class ReadInterval {
  private static final int SAMPLE_MILLIS = 100;

  /** With fewer requests a second, a round would seldom have more than one. */
  static final int BUSY_REQUESTS = 1_500;

  static final int VERY_BUSY_REQUESTS = 3_000;

  /** With so many, each pass finds a large batch without waiting for one. */
  static final int SATURATED_REQUESTS = 30_000;

  /**
   * Connections with more requests a second may well send each as soon as the last is answered, so
   * that every wait lowers their rate. See journal/decisions/beat.md.
   */
  static final int FLEET_REQUESTS_PER_CONNECTION = 25;

  private static final long BUSY_NANOS = MICROSECONDS.toNanos(1_000);

  /** 2.4 ms would save about a tenth of the CPU, and add half a millisecond to the median wait. */
  private static final long VERY_BUSY_NANOS = MICROSECONDS.toNanos(1_800);

  private record Sample(long atMillis, long requests, long intervalNanos) {}

  private final LongSupplier requests;
  private final InstantSource clock;
  private volatile LongSupplier connections = () -> 0;
  private volatile Sample last = new Sample(0, 0, 0);

  /** Takes what counts the node's requests. */
  public ReadInterval(LongSupplier requests, InstantSource clock) {
    this.requests = requests;
    this.clock = clock;
  }

  /** Sets what counts the clients' open connections. Until then there is no interval. */
  public void countConnectionsWith(LongSupplier counter) {
    connections = counter;
  }

  /** Returns the interval as of the last read, or 0 if there is none. */
  public long nanos() {
    return last.intervalNanos;
  }

  @SuppressWarnings("JavaInstantGetSecondsGetNano") // A second's last round may be short.
  public long nanosToNextRead() {
    Instant now = clock.instant();
    long intervalNanos = sampleAt(now.toEpochMilli()).intervalNanos;
    return intervalNanos == 0 ? 0 : intervalNanos - now.getNano() % intervalNanos;
  }

  private Sample sampleAt(long nowMillis) {
    Sample before = last;
    long millis = Math.abs(nowMillis - before.atMillis);
    if (millis < SAMPLE_MILLIS) {
      return before;
    }
    long count = requests.getAsLong();
    long perSecond = (count - before.requests) * 1_000 / millis;
    Sample next = new Sample(nowMillis, count, intervalNanosAt(perSecond));
    last = next;
    return next;
  }

  private long intervalNanosAt(long requestsPerSecond) {
    if (requestsPerSecond < BUSY_REQUESTS
        || requestsPerSecond >= SATURATED_REQUESTS
        || requestsPerSecond > FLEET_REQUESTS_PER_CONNECTION * connections.getAsLong()) {
      return 0;
    }
    return requestsPerSecond >= VERY_BUSY_REQUESTS ? VERY_BUSY_NANOS : BUSY_NANOS;
  }
}

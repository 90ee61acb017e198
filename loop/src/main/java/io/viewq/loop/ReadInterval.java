package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/**
 * How often a node reads its clients' sockets: at once while requests are few or very many, and
 * every millisecond or two in between. What is read together stays together through every thread,
 * link and sync, so a request waits once and all of its steps are batched.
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

  private static final long BUSY_NANOS = MICROSECONDS.toNanos(1_000);

  /**
   * Two milliseconds took a claim's median past 5 ms over HTTP. See
   * journal/decisions/request-path.md.
   */
  private static final long VERY_BUSY_NANOS = MICROSECONDS.toNanos(1_800);

  private record Sample(long atMillis, long requests, long intervalNanos) {}

  private final LongSupplier requests;
  private final InstantSource clock;
  private volatile Sample last = new Sample(0, 0, 0);

  /** Takes what counts the node's requests. */
  public ReadInterval(LongSupplier requests, InstantSource clock) {
    this.requests = requests;
    this.clock = clock;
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

  private static long intervalNanosAt(long requestsPerSecond) {
    if (requestsPerSecond < BUSY_REQUESTS || requestsPerSecond >= SATURATED_REQUESTS) {
      return 0;
    }
    return requestsPerSecond >= VERY_BUSY_REQUESTS ? VERY_BUSY_NANOS : BUSY_NANOS;
  }
}

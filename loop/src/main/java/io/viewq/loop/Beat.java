package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * The fixed times at which a busy node's ordering thread makes its passes, and so sends to each
 * peer and begins a sync. Those cost the same however little they carry. The clients are read just
 * before each. There is no beat while requests are few or very many. Any thread may call it.
 *
 * <p>See journal/decisions/beat.md.
 */
public final class Beat {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(100);

  /** With fewer requests a second, a beat would seldom have more than one. */
  static final int BUSY_REQUESTS = 1_500;

  static final int VERY_BUSY_REQUESTS = 3_000;

  /** With so many, each pass finds a large batch without waiting for one. */
  static final int SATURATED_REQUESTS = 30_000;

  private static final long BUSY_NANOS = MICROSECONDS.toNanos(600);

  /** A pass and a quick disk's sync fit into one, so that an entry is stable after two. */
  private static final long VERY_BUSY_NANOS = MICROSECONDS.toNanos(1_200);

  /** The part of a period that reading and admitting its requests takes. */
  private static final double READING_SHARE = 0.375;

  /** Its multiples are spread evenly over a period, however many there are. */
  private static final double GOLDEN_RATIO = 0.618;

  private record Sample(long atNanos, long requests, long periodNanos) {}

  private final LongSupplier requests;
  private final LongSupplier nowNanos;
  private final double phase;
  private volatile Sample last;

  /**
   * Takes what counts the node's requests. Nodes that share a machine beat at different times, by
   * their numbers, or each message would arrive just after a pass.
   */
  public Beat(LongSupplier requests, LongSupplier nowNanos, int nodeNumber) {
    this.requests = requests;
    this.nowNanos = nowNanos;
    this.phase = nodeNumber * GOLDEN_RATIO;
    this.last = new Sample(nowNanos.getAsLong(), requests.getAsLong(), 0);
  }

  /** Returns 0 if there is no beat. */
  public long nanosToNextPass() {
    return nanosTo(phase);
  }

  /** Returns 0 if there is no beat. */
  public long nanosToNextRead() {
    return nanosTo(phase - READING_SHARE);
  }

  private long nanosTo(double shareOfPeriod) {
    long now = nowNanos.getAsLong();
    long period = sampleAt(now).periodNanos;
    return period == 0
        ? 0
        : period - Math.floorMod(now - Math.round(shareOfPeriod * period), period);
  }

  private Sample sampleAt(long now) {
    Sample before = last;
    long nanos = now - before.atNanos;
    if (nanos < SAMPLE_NANOS) {
      return before;
    }
    long count = requests.getAsLong();
    long perSecond = (count - before.requests) * SECONDS.toNanos(1) / nanos;
    Sample next = new Sample(now, count, periodNanosAt(perSecond));
    last = next;
    return next;
  }

  private static long periodNanosAt(long requestsPerSecond) {
    if (requestsPerSecond < BUSY_REQUESTS || requestsPerSecond >= SATURATED_REQUESTS) {
      return 0;
    }
    return requestsPerSecond >= VERY_BUSY_REQUESTS ? VERY_BUSY_NANOS : BUSY_NANOS;
  }
}

package io.viewq.lab.link;

import io.viewq.lab.link.HttpConnection.Request;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** How long one plain HTTP device waits before each step. The figures are the manual's recipe's. */
public final class RecipeTimes {
  /** A lost standby is replaced within this, unless it keeps being lost. */
  public static final Duration STANDBY_WITHIN = Duration.ofSeconds(10);

  static final Duration HANG_UP_AFTER = Duration.ofSeconds(5);

  private static final double LEAST_PATIENCE_MILLIS = 100;
  private static final double MOST_PATIENCE_MILLIS = 2_000;
  private static final int MAX_DOUBLINGS = 6;
  private static final double DIAL_AFTER_MILLIS = 1_000;
  private static final double LONGEST_PAUSE_MILLIS = 1_000;
  private static final double BYTES_PER_PATIENCE = 10_000;
  private static final long EARLIEST_STANDBY_MILLIS = 250;
  private static final long REDIALS_LAPSE_NANOS = Duration.ofSeconds(20).toNanos();
  private static final int MAX_REDIALS = 3;

  private double patienceMillis = LEAST_PATIENCE_MILLIS;
  private int redials;
  private long redialledNanos;

  RecipeTimes() {}

  /** Returns when a copy goes to a connection that is open. Rounds of the nodes count from 0. */
  Duration lateAfter(Request request, int round) {
    return request.longestWait().plusMillis((long) (patienceIn(round) * sizeOf(request)));
  }

  /** Returns how much later a late request may dial. Its copies count from 0. */
  Duration dialAfter(int copy) {
    double millis = Math.max(DIAL_AFTER_MILLIS, 2 * patienceMillis) * (1 << Math.min(copy, 2));
    return spread(Duration.ofMillis((long) Math.min(millis, 4 * DIAL_AFTER_MILLIS)));
  }

  Duration pauseAfter(int round) {
    return Duration.ofMillis((long) Math.min(patienceIn(round) / 4, LONGEST_PAUSE_MILLIS));
  }

  void noteAnswer(Request request, Duration took) {
    if (request.longestWait().isZero()) {
      double sample = Math.min(took.toMillis() / sizeOf(request), patienceMillis);
      patienceMillis =
          Math.clamp(
              Math.max(0.75 * patienceMillis, 2 * sample),
              LEAST_PATIENCE_MILLIS,
              MOST_PATIENCE_MILLIS);
    }
  }

  Duration standbyAfter(long nowNanos) {
    if (nowNanos - redialledNanos > REDIALS_LAPSE_NANOS) {
      redials = 0;
    }
    long latestMillis = STANDBY_WITHIN.toMillis() << Math.max(redials - 1, 0);
    return Duration.ofMillis(
        ThreadLocalRandom.current().nextLong(EARLIEST_STANDBY_MILLIS, latestMillis));
  }

  void noteStandbyDial(long nowNanos) {
    redials = Math.min(redials + 1, MAX_REDIALS);
    redialledNanos = nowNanos;
  }

  /** Adds a random share of it. */
  static Duration spread(Duration least) {
    return least.plusNanos((long) (least.toNanos() * ThreadLocalRandom.current().nextDouble()));
  }

  private double patienceIn(int round) {
    return Math.min(
        patienceMillis * (1 << Math.min(round, MAX_DOUBLINGS)),
        LEAST_PATIENCE_MILLIS * (1 << MAX_DOUBLINGS));
  }

  private static double sizeOf(Request request) {
    return 1 + request.body().length / BYTES_PER_PATIENCE;
  }
}

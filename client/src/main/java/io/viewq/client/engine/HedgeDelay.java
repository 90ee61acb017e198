package io.viewq.client.engine;

/** How long a node is given to answer: estimated as TCP estimates its timeout (RFC 6298). */
final class HedgeDelay {
  private static final long MAX_MILLIS = 2_000;

  private final long minMillis;
  private double meanMillis;
  private double deviationMillis;

  HedgeDelay(long minMillis) {
    this.minMillis = minMillis;
  }

  long millis() {
    return Math.max(minMillis, Math.min(MAX_MILLIS, (long) (meanMillis + 4 * deviationMillis)));
  }

  void onAnswerAfter(long elapsedMillis) {
    // One answer that sat out a failover must not slow the next failover. A network that really is
    // slow still raises the estimate within a few answers.
    double error = Math.min(elapsedMillis, millis()) - meanMillis;
    meanMillis += error / 8;
    deviationMillis += (Math.abs(error) - deviationMillis) / 4;
  }
}

package io.viewq.client.engine;

/**
 * How long a node is given to answer: estimated as TCP estimates its timeout (RFC 6298), but never
 * far above the slowest recent answer. TCP's estimate takes dozens of answers to forget a slow
 * spell, which for a device is minutes in which it would sit out a failover.
 */
final class HedgeDelay {
  private static final long MAX_MILLIS = 2_000;

  // An answer is recent for one to two eras, each of which lasts for at least both of these.
  private static final long ERA_MILLIS = 1_000;
  private static final int ERA_ANSWERS = 3;

  private final long minMillis;
  private double meanMillis;
  private double deviationMillis;
  private long eraBeganAt;
  private int answersInEra;
  private long slowestMillis;
  private long formerSlowestMillis;

  HedgeDelay(long minMillis) {
    this.minMillis = minMillis;
  }

  long millis() {
    return Math.max(minMillis, Math.min(MAX_MILLIS, (long) (meanMillis + 4 * deviationMillis)));
  }

  /**
   * Returns after how long the standby is asked for word of a node that owes an answer. One slow
   * spell then does not make this client sit out a failure that the cluster has long noticed.
   */
  long millisUntilWatch() {
    long millis = millis();
    return 2 * millis > 3 * minMillis ? minMillis : millis;
  }

  void onAnswer(long startedAt, long now) {
    // One answer that sat out a failover must not slow the next failover. A network that really is
    // slow still raises the estimate within a few answers.
    long sampleMillis = Math.min(now - startedAt, millis());
    double error = sampleMillis - meanMillis;
    meanMillis += error / 8;
    deviationMillis += (Math.abs(error) - deviationMillis) / 4;

    long recentMillis = slowestWith(sampleMillis, now);
    meanMillis = Math.min(meanMillis, (double) recentMillis);
    deviationMillis = Math.min(deviationMillis, recentMillis / 2.0);
  }

  private long slowestWith(long sampleMillis, long now) {
    if (answersInEra >= ERA_ANSWERS && now - eraBeganAt >= ERA_MILLIS) {
      eraBeganAt = now;
      answersInEra = 0;
      formerSlowestMillis = slowestMillis;
      slowestMillis = 0;
    }
    answersInEra++;
    slowestMillis = Math.max(slowestMillis, sampleMillis);
    return Math.max(slowestMillis, formerSlowestMillis);
  }
}

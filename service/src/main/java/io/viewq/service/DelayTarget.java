package io.viewq.service;

/** The longest delay that is no sign of a queue, judged by the quickest of the recent ones. */
final class DelayTarget {
  /** The queueing that is tolerated, for the sake of large batches. */
  static final long SLACK_MILLIS = 10;

  /** The quickest is forgotten after one to two of these, as a disk may slow down. */
  private static final long ERA_MILLIS = 2_000;

  /**
   * Under a long overload even the quickest has queued, and the target must not creep up for ever.
   */
  private static final long LONGEST_QUICKEST_MILLIS = 100;

  private long eraEndMillis = Long.MIN_VALUE;
  private long quickestMillis = LONGEST_QUICKEST_MILLIS;
  private long formerQuickestMillis = LONGEST_QUICKEST_MILLIS;

  /** Learns from a delay, and returns the target. */
  long millisWith(long delayMillis, long nowMillis) {
    if (nowMillis >= eraEndMillis) {
      eraEndMillis = nowMillis + ERA_MILLIS;
      formerQuickestMillis = quickestMillis;
      quickestMillis = LONGEST_QUICKEST_MILLIS;
    }
    quickestMillis = Math.min(quickestMillis, delayMillis);
    // Twice, because under load a message waits for the sync before its own.
    return 2 * Math.min(quickestMillis, formerQuickestMillis) + SLACK_MILLIS;
  }
}

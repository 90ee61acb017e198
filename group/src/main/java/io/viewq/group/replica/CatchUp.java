package io.viewq.group.replica;

import io.viewq.group.local.Local;

/**
 * Tells whether a replica is <i>current</i>: whether its application has made up for the last time
 * that it was away. A replica serves once it has the log, but in a busy group its answers then wait
 * for seconds behind all that is still to be applied. Only routing depends on this.
 */
final class CatchUp {

  /** A replica that has not run, or has not served, for this long has been away. */
  private static final long AWAY_MILLIS = 300;

  /** It has caught up once it applies within this time all that it knew to be stable. */
  private static final long LAG_MILLIS = 50;

  /** That time grows by this share of the wait, so that an overload does not keep it out. */
  private static final int WAIT_DIVISOR = 50;

  private final Local local;
  private boolean isCurrent;
  private long servedMillis = Long.MIN_VALUE / 2;
  private long backMillis;
  private long goalIndex;
  private long goalMillis;

  CatchUp(Local local) {
    this.local = local;
  }

  /**
   * Call it after each drain in which the replica serves. A sequencer has missed nothing, and gives
   * 0.
   */
  void noteServing(long stableIndex, long appliedIndex) {
    long nowMillis = local.environment().clock().monotonicMillis();
    if (nowMillis - servedMillis > AWAY_MILLIS) {
      isCurrent = false;
      backMillis = nowMillis;
      goalMillis = servedMillis;
    }
    servedMillis = nowMillis;
    if (!isCurrent && hasFreshNews(nowMillis)) {
      if (nowMillis - goalMillis > LAG_MILLIS + (nowMillis - backMillis) / WAIT_DIVISOR) {
        goalIndex = stableIndex;
        goalMillis = nowMillis;
      }
      isCurrent = appliedIndex >= goalIndex;
    }
  }

  /** After a pause it first reads old messages, by which little would seem to be missing. */
  private boolean hasFreshNews(long nowMillis) {
    long ageMillis = local.groupClock().outageMillis(local.groupClock().now());
    return ageMillis <= nowMillis - backMillis + AWAY_MILLIS;
  }

  /** Returns the monotonic time until which it is current, even if it should stop running. */
  long currentUntilMillis() {
    return isCurrent ? servedMillis + AWAY_MILLIS : Long.MIN_VALUE;
  }
}

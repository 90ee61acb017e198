package io.viewq.server.peer;

/**
 * Learns whether a link is late in the direction from the peer, which a round trip does not show.
 * The peer sends its clock's reading at each check, and the quickest of those sets the standard.
 */
final class Transit {
  /** It stands in the place of a frame's length, and eight bytes of milliseconds follow it. */
  static final int STAMP = -4;

  /** This includes the time between two checks. */
  private static final int LATE_MILLIS = 250;

  /** The clocks' rates may differ by a thousandth, so the standard gives way that fast. */
  private static final double DRIFT = 0.001;

  private boolean hasStamp;
  private long latestStampMillis;

  /** By this node's clock, when the latest stamp would have arrived had nothing held it up. */
  private double dueMillis;

  void heard(long stampMillis, long nowMillis) {
    double expectedMillis = dueMillis + (stampMillis - latestStampMillis) * (1 + DRIFT);
    dueMillis = hasStamp ? Math.min(expectedMillis, (double) nowMillis) : nowMillis;
    latestStampMillis = stampMillis;
    hasStamp = true;
  }

  boolean isLate(long nowMillis) {
    return hasStamp && nowMillis - dueMillis > LATE_MILLIS;
  }
}

package io.viewq.group.detector;

/** What has been measured of the data that goes one way between this node and a peer. */
final class Direction {

  /** TCP shares a bottleneck unevenly, so some links through it are late only now and then. */
  private static final long LATELY_MILLIS = 1_000;

  private long bytes = -1;
  private long newBytes;
  private boolean isLate;
  private long lateAt = Integer.MIN_VALUE;

  /** Takes the receiver's count and verdict, at each tick. */
  void sample(long totalBytes, boolean late, long now) {
    newBytes = bytes < 0 ? 0 : Math.max(0, totalBytes - bytes);
    bytes = totalBytes;
    isLate = late;
    lateAt = late ? now : lateAt;
  }

  long bytes() {
    return bytes;
  }

  /** Returns what has arrived since the tick before. */
  long newBytes() {
    return newBytes;
  }

  boolean isLate() {
    return isLate;
  }

  boolean wasLatelyLate(long now) {
    return now - lateAt <= LATELY_MILLIS;
  }
}

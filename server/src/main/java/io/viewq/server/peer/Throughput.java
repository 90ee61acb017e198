package io.viewq.server.peer;

/**
 * Learns whether a link carries much in either direction. Only a receiver can tell, since the
 * sender's kernel takes megabytes at once, so it tells the sender.
 */
final class Throughput {
  /** It stands in the place of a frame's length, and says that much has arrived. */
  static final int MUCH = -3;

  /** So much a second is more than a broken link carries. */
  private static final int MUCH_BYTES = 256 << 10;

  private static final int CHECKS_PER_SECOND = 10;

  /** About what has arrived in the last second, but so little more that a stop soon shows. */
  private long recentBytes;

  private int checksSinceWord = CHECKS_PER_SECOND;

  void received(int bytes) {
    recentBytes = Math.min(recentBytes + bytes, 2L * MUCH_BYTES);
  }

  void heardOfMuch() {
    checksSinceWord = 0;
  }

  /** Runs at each of the link's checks, and returns whether the peer is to be told of much. */
  boolean check() {
    recentBytes -= recentBytes / CHECKS_PER_SECOND;
    checksSinceWord = Math.min(checksSinceWord + 1, CHECKS_PER_SECOND);
    return bringsMuch();
  }

  boolean bringsMuch() {
    return recentBytes >= MUCH_BYTES;
  }

  boolean deliversMuch() {
    return checksSinceWord < CHECKS_PER_SECOND;
  }
}

package io.viewq.server.peer;

import static io.viewq.server.peer.Rate.CHECKS_PER_SECOND;

/**
 * Learns whether a link carries much in either direction. Only a receiver can tell, since the
 * sender's kernel takes megabytes at once, so it tells the sender.
 */
final class Throughput {
  /** It stands in the place of a frame's length, and says that much has arrived. */
  static final int MUCH = -3;

  /** So much a second is more than a broken link carries. */
  private static final int MUCH_BYTES = 256 << 10;

  private final Rate intake = new Rate(MUCH_BYTES);
  private int checksSinceWord = CHECKS_PER_SECOND;

  void received(int bytes) {
    intake.add(bytes);
  }

  void heardOfMuch() {
    checksSinceWord = 0;
  }

  /** Runs at each of the link's checks, and returns whether the peer is to be told of much. */
  boolean check() {
    intake.check();
    checksSinceWord = Math.min(checksSinceWord + 1, CHECKS_PER_SECOND);
    return bringsMuch();
  }

  boolean bringsMuch() {
    return intake.isMuch();
  }

  boolean deliversMuch() {
    return checksSinceWord < CHECKS_PER_SECOND;
  }
}

package io.viewq.server.peer;

/**
 * Learns whether a link is behind, from a call that travels in line with its frames and is echoed
 * likewise. That covers both directions, and the buffers of the kernel and the network too.
 */
final class Echoes {
  /** These stand in the place of a frame's length, and nothing follows them. */
  static final int CALL = -1;

  static final int ECHO = -2;

  /** A round trip of more checks than this has waited somewhere, however long the link is. */
  private static final int FARTHEST_CHECKS = 10;

  /** The quickest round trip is the standard for about a minute, since a route may change. */
  private static final int MEMORY_CHECKS = 600;

  private boolean isAwaited;
  private int waitedChecks;
  private int quickestChecks;
  private int checksUntilForgotten;

  /** Runs at each of the link's checks, and returns whether a call is to be sent. */
  boolean check() {
    checksUntilForgotten = Math.max(0, checksUntilForgotten - 1);
    waitedChecks = isAwaited ? waitedChecks + 1 : 0;
    isAwaited = true;
    return !isLate();
  }

  void heard() {
    if (waitedChecks <= (checksUntilForgotten > 0 ? quickestChecks : FARTHEST_CHECKS)) {
      quickestChecks = waitedChecks;
      checksUntilForgotten = MEMORY_CHECKS;
    }
    isAwaited = false;
    waitedChecks = 0;
  }

  /** However slow the link is, each round trip has a moment in which this is false. */
  boolean isLate() {
    return waitedChecks > 0;
  }

  /** Whether it is late, but by no more than the quickest round trip was. */
  boolean isOnlyFar() {
    return isLate() && waitedChecks <= quickestChecks;
  }
}

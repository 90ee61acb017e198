package io.viewq.server.peer;

/**
 * Learns whether a link is behind, from a call that travels in line with its frames and is echoed
 * likewise. That covers both directions, and the buffers of the kernel and the network too.
 */
final class Echoes {
  /** These stand in the place of a frame's length, and nothing follows them. */
  static final int CALL = -1;

  static final int ECHO = -2;

  private boolean isAwaited;
  private boolean isLate;

  /** Runs at each of the link's checks, and returns whether a call is to be sent. */
  boolean check() {
    isLate = isAwaited;
    isAwaited = true;
    return !isLate;
  }

  void heard() {
    isAwaited = false;
    isLate = false;
  }

  /** However slow the link is, each round trip has a moment in which this is false. */
  boolean isLate() {
    return isLate;
  }
}

package io.viewq.api.connection;

import io.viewq.service.holders.HolderCommands;

/**
 * For how long a slow loop has kept one connection's client from finishing its next request. A
 * large body goes on only as it is read, and a new native client waits for its first answers. Time
 * in which the loop kept up is the client's own, so a slow client delays no requeue.
 */
final class LoopDelay {
  private final HolderCommands intake;
  private long readMillis;
  private long millis;

  LoopDelay(HolderCommands intake) {
    this.intake = intake;
    this.readMillis = intake.readUpToMillis();
  }

  /** Ends a read, after which the client may have more to send before it has made a request. */
  void noteRead(boolean isUnfinished, long nowMillis) {
    if (isUnfinished) {
      millis = millisAt(nowMillis);
      intake.heldUp(millis);
    }
    readMillis = nowMillis;
  }

  void noteRequest() {
    millis = 0;
  }

  /** Notes that the client has left with its request unfinished. */
  void noteHangUp(long nowMillis) {
    intake.gaveUpAfter(millisAt(nowMillis));
  }

  private long millisAt(long nowMillis) {
    return millis + Math.min(nowMillis - readMillis, intake.lateMillis(nowMillis));
  }
}

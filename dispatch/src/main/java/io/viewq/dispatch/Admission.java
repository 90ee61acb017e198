package io.viewq.dispatch;

import io.viewq.protocol.wire.Request;

/**
 * The bounds on what one replica has under way. Enqueues and reads each get only a part, so that
 * together they cannot starve claims and completions. Waiting claims, which stay for long, have
 * bounds of their own, and so can always be multicast once they are admitted.
 */
final class Admission {
  static final int MAX_REQUESTS = 1 << 16;
  static final int MAX_WAITING_CLAIMS = 1 << 16;
  private static final long MAX_BYTES = 16 << 20;
  private static final double ENQUEUE_SHARE = 0.375;
  private static final double READ_SHARE = 0.25;

  private final Budget requests = new Budget(MAX_REQUESTS, MAX_BYTES);
  private final Budget enqueues = requests.share(ENQUEUE_SHARE);
  private final Budget reads = requests.share(READ_SHARE);
  private final Budget waitingClaims = new Budget(MAX_WAITING_CLAIMS, MAX_BYTES);

  Budget budgetFor(Request request) {
    if (Call.isWaitingClaim(request)) {
      return waitingClaims;
    }
    if (Call.isRead(request)) {
      return reads;
    }
    return request.getWrite().hasEnqueue() ? enqueues : requests;
  }

  boolean hasRoomToWait() {
    return waitingClaims.hasRoom();
  }
}

package io.viewq.dispatch;

import io.viewq.protocol.wire.Request;

/**
 * A budget for each kind of request. Enqueues and reads each get only a part, so that together they
 * cannot starve claims and completions. Waiting claims, which stay for long, have a {@link
 * WaitingRoom} instead, and so can always be multicast once they are admitted.
 */
final class Budgets {
  private static final double ENQUEUE_SHARE = 0.375;
  private static final double READ_SHARE = 0.25;

  private final Budget requests;
  private final Budget enqueues;
  private final Budget reads;

  Budgets(int maxCount, long maxBytes) {
    requests = new Budget(maxCount, maxBytes);
    enqueues = requests.share(ENQUEUE_SHARE);
    reads = requests.share(READ_SHARE);
  }

  Budget of(Request request) {
    if (Call.isRead(request)) {
      return reads;
    }
    return request.getWrite().hasEnqueue() ? enqueues : requests;
  }
}

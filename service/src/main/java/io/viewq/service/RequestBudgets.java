package io.viewq.service;

/**
 * A budget for each kind of request. Enqueues and reads each get only a part, so that together they
 * cannot starve claims and completions. Waiting claims, which stay for long, have a {@link
 * WaitingClaimLimit} instead, and so can always be multicast once they are admitted.
 */
final class RequestBudgets {
  private static final double ENQUEUE_SHARE = 0.375;
  private static final double READ_SHARE = 0.25;

  private final RequestBudget requests;
  private final RequestBudget enqueues;
  private final RequestBudget reads;

  RequestBudgets(int maxCount, long maxBytes) {
    requests = new RequestBudget(maxCount, maxBytes);
    enqueues = requests.share(ENQUEUE_SHARE);
    reads = requests.share(READ_SHARE);
  }

  /** Makes a {@linkplain RequestBudget#view view} of each. */
  RequestBudgets(RequestBudgets shared) {
    requests = shared.requests.view(null);
    enqueues = shared.enqueues.view(requests);
    reads = shared.reads.view(requests);
  }

  RequestBudget of(Call call) {
    if (call.isRead()) {
      return reads;
    }
    return call.isEnqueue() ? enqueues : requests;
  }

  void publish() {
    requests.publish();
    enqueues.publish();
    reads.publish();
  }
}

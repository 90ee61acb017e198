package io.viewq.service;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * One replica's part of the work that its node may have in flight, however long that takes. Delay
 * need not come from a queue: a disk may be erratic, or the machine busy with something else.
 */
final class InFlightShare {
  static final int NODE_WORK = 256;

  /** Counts the node's replicas that have calls in flight. They share evenly. */
  private final AtomicInteger claimants;

  private boolean claimed;

  InFlightShare(AtomicInteger claimants) {
    this.claimants = claimants;
  }

  void setClaimed(boolean claimed) {
    if (this.claimed != claimed) {
      this.claimed = claimed;
      claimants.addAndGet(claimed ? 1 : -1);
    }
  }

  int work() {
    return NODE_WORK / (claimants.get() + (claimed ? 0 : 1));
  }
}

package io.viewq.server.api.connection;

import java.util.concurrent.atomic.AtomicLong;

/** A quantity that all of a node's connections draw on, from any thread. */
final class Allowance {
  private final long limit;
  private final AtomicLong used = new AtomicLong();

  Allowance(long limit) {
    this.limit = limit;
  }

  /**
   * Counts the amount as used in any case, and returns whether anything was left before. So one
   * taker may overshoot, and a reply that is larger than the whole allowance can still be sent.
   */
  boolean take(long amount) {
    return used.getAndAdd(amount) < limit;
  }

  void giveBack(long amount) {
    used.addAndGet(-amount);
  }

  long used() {
    return used.get();
  }
}

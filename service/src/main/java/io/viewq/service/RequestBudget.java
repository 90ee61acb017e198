package io.viewq.service;

import org.jspecify.annotations.Nullable;

/** A bound on the number and size of requests under way. Past it, new ones are refused. */
final class RequestBudget {
  /** The last part of a budget, which is not to spare. */
  private static final double RESERVE = 0.125;

  private final int maxCount;
  private final long maxBytes;
  private final @Nullable RequestBudget whole;

  // Dispatchers on different threads share some budgets.
  private volatile int count;
  private volatile long bytes;

  RequestBudget(int maxCount, long maxBytes) {
    this(maxCount, maxBytes, null);
  }

  private RequestBudget(int maxCount, long maxBytes, @Nullable RequestBudget whole) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    this.whole = whole;
  }

  /** Returns a budget that can use at most the given fraction of this one. */
  RequestBudget share(double fraction) {
    return new RequestBudget((int) (maxCount * fraction), (long) (maxBytes * fraction), this);
  }

  /** The last request may overshoot, or else small ones could keep a large one out for ever. */
  boolean hasRoom() {
    return isBelow(1);
  }

  boolean hasRoomToSpare() {
    return isBelow(1 - RESERVE);
  }

  boolean isBelowTwice() {
    return isBelow(2);
  }

  void take(int requestBytes) {
    add(1, requestBytes);
  }

  void giveBack(int requestBytes) {
    add(-1, -requestBytes);
  }

  private boolean isBelow(double fraction) {
    return count < fraction * maxCount
        && bytes < fraction * maxBytes
        && (whole == null || whole.isBelow(fraction));
  }

  private synchronized void add(int requests, int requestBytes) {
    count += requests;
    bytes += requestBytes;
    if (whole != null) {
      whole.add(requests, requestBytes);
    }
  }
}

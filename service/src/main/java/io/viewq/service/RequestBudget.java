package io.viewq.service;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A bound on the number and size of requests under way. Past it, new ones are refused. Only one
 * thread at a time may add to it. Dispatchers that share a bound on bytes each have a {@link #view}
 * of it, so that they do not all write to one place for every request.
 */
final class RequestBudget {
  /** The last part of a budget, which is not to spare. */
  private static final double RESERVE = 0.125;

  private final int maxCount;
  private final long maxBytes;
  private final @Nullable RequestBudget whole;
  private final AtomicLong publishedBytes;
  private int count;
  private long unpublishedBytes;

  RequestBudget(int maxCount, long maxBytes) {
    this(maxCount, maxBytes, null, new AtomicLong());
  }

  private RequestBudget(
      int maxCount, long maxBytes, @Nullable RequestBudget whole, AtomicLong publishedBytes) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    this.whole = whole;
    this.publishedBytes = publishedBytes;
  }

  /** Returns a budget that can use at most the given fraction of this one. */
  RequestBudget share(double fraction) {
    return new RequestBudget(
        (int) (maxCount * fraction), (long) (maxBytes * fraction), this, new AtomicLong());
  }

  /** Returns one that counts its own bytes, and those that any other view has published. */
  RequestBudget view(@Nullable RequestBudget viewOfWhole) {
    return new RequestBudget(maxCount, maxBytes, viewOfWhole, publishedBytes);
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

  /** Negative numbers give room back. */
  void add(int requests, int requestBytes) {
    count += requests;
    unpublishedBytes += requestBytes;
    if (whole != null) {
      whole.add(requests, requestBytes);
    }
  }

  void publish() {
    if (unpublishedBytes != 0) {
      publishedBytes.addAndGet(unpublishedBytes);
      unpublishedBytes = 0;
    }
  }

  private boolean isBelow(double fraction) {
    return count < fraction * maxCount
        && publishedBytes.get() + unpublishedBytes < fraction * maxBytes
        && (whole == null || whole.isBelow(fraction));
  }
}

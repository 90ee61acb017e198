package io.viewq.lab.check;

import java.util.concurrent.atomic.AtomicReference;

/**
 * How far claims have come through one queue's backlog. One session enqueues that in the order of
 * its indexes, so the tasks that keep their places must come out by priority, then by index.
 */
final class ClaimOrder {
  private record Claim(long priority, long index, long position) {
    boolean isBehind(Claim other) {
      return priority < other.priority || (priority == other.priority && index < other.index);
    }
  }

  private final AtomicReference<Claim> furthest = new AtomicReference<>(new Claim(0, 0, 0));
  private volatile boolean hasBegun;

  /** Until the backlog is whole, a more urgent task may still arrive. */
  void begin() {
    hasBegun = true;
  }

  /** Returns false if an earlier claim had passed this task over. */
  boolean claimed(long priority, long index, long position) {
    Claim claim = new Claim(priority, index, position);
    while (true) {
      Claim seen = furthest.get();
      if (claim.isBehind(seen)) {
        return position < seen.position();
      }
      if (!hasBegun || furthest.compareAndSet(seen, claim)) {
        return true;
      }
    }
  }

  /** Notes a task whose place within its priority is not known. */
  void claimedAnother(long priority, long position) {
    Claim seen;
    do {
      seen = furthest.get();
    } while (hasBegun
        && priority > seen.priority()
        && !furthest.compareAndSet(seen, new Claim(priority, 0, position)));
  }
}

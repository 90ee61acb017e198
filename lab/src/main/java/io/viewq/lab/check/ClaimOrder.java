package io.viewq.lab.check;

/**
 * How far claims have come through one queue's backlog. One session enqueues that in the order of
 * its indexes, so the tasks that keep their places must come out by priority, then by index.
 */
final class ClaimOrder {
  private boolean hasBegun;
  private long furthestPriority;
  private long furthestIndex;
  private long furthestPosition;

  /** Until the backlog is whole, a more urgent task may still arrive. */
  void begin() {
    hasBegun = true;
  }

  /** Returns false if an earlier claim had passed this task over. */
  boolean claimed(long priority, long index, long position) {
    if (isBehind(priority, index)) {
      return position < furthestPosition;
    }
    advance(priority, index, position);
    return true;
  }

  /** Notes a task whose place within its priority is not known. */
  void claimedAnother(long priority, long position) {
    if (priority > furthestPriority) {
      advance(priority, 0, position);
    }
  }

  private boolean isBehind(long priority, long index) {
    return priority < furthestPriority || (priority == furthestPriority && index < furthestIndex);
  }

  private void advance(long priority, long index, long position) {
    if (hasBegun) {
      furthestPriority = priority;
      furthestIndex = index;
      furthestPosition = position;
    }
  }
}

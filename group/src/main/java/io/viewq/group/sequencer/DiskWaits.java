package io.viewq.group.sequencer;

import io.viewq.group.local.Local;

/**
 * Times how long the log's end takes to become stable, to tell a majority whose disks are slow from
 * one that has stopped. A first stall could be either. But once one has ended, waits of about its
 * length are only to be expected.
 */
final class DiskWaits {
  /** A shorter wait was not held up by whichever node was stuck meanwhile. */
  private static final long LEAST_STALL_MILLIS = 1_000;

  /** A stall is expected again for this long. */
  private static final long MEMORY_MILLIS = 10_000;

  /** An entry may have to wait for the sync that is under way, and then for its own. */
  private static final int SYNCS_PER_WAIT = 2;

  /** A disk that takes half of this for a sync counts as frozen. */
  private static final long MOST_EXPECTED_MILLIS = 20_000;

  private final Local local;

  private long index;
  private long beganAt;
  private boolean hasStalled;
  private long expectedMillis;
  private long expectedUntil = Long.MIN_VALUE;

  DiskWaits(Local local) {
    this.local = local;
    beganAt = local.awake().now();
  }

  /** Notes that there is no majority just now without a node that is stuck. */
  void noteStall() {
    hasStalled = true;
  }

  /** Returns whether the wait has ended, and the next has begun. */
  boolean update() {
    if (local.log().stable() < index) {
      return false;
    }
    long now = local.awake().now();
    if (hasStalled && waitedMillis() >= LEAST_STALL_MILLIS) {
      expectedMillis = Math.min(SYNCS_PER_WAIT * waitedMillis(), MOST_EXPECTED_MILLIS);
      expectedUntil = now + MEMORY_MILLIS;
    }
    index = local.log().last();
    beganAt = now;
    hasStalled = false;
    return true;
  }

  long waitedMillis() {
    return local.awake().since(beganAt);
  }

  /** Whether the present wait began soon after a stall. */
  boolean followsStall() {
    return beganAt < expectedUntil;
  }

  boolean isAsExpected() {
    return followsStall() && waitedMillis() <= expectedMillis;
  }
}

package io.viewq.dispatch.tasks;

import io.viewq.group.Invariant;

/**
 * What is left of the {@link EntryLimits} in the entry that is being delivered. It counts only what
 * every replica does alike, so never a look-up in the store or a miss in the cache.
 */
final class EntryBudget {
  private static final int PAYLOAD_BYTES_PER_WORK = 1 << 10;

  private final EntryLimits limits;
  private long workLeft;
  private long entryLanesLeft;

  /** The lanes that the present operation may still take from those of the entry. */
  private long sharedLanes;

  /** The lanes that it has earned by taking and freeing locks, which it spends first. */
  private long earnedLanes;

  private boolean isUnbounded;

  EntryBudget(EntryLimits limits) {
    this.limits = limits;
    beginEntry();
  }

  void beginEntry() {
    workLeft = limits.workPerEntry();
    entryLanesLeft = limits.lanesPerEntry();
  }

  /**
   * An operation gets half of the lanes that are left, and at least one. So each makes progress in
   * every entry, however many before it have a long way to go.
   */
  void beginOperation(LogVersion version) {
    sharedLanes = Math.max(1, entryLanesLeft / 2);
    earnedLanes = 0;
    isUnbounded = !version.isAtLeast(LogVersion.V4);
  }

  /** Whether the operation was logged by a release without limits, and must do all it did then. */
  boolean isUnbounded() {
    return isUnbounded;
  }

  int lanesPerLock() {
    return limits.lanesPerLock();
  }

  /** Allows for lanes whose number depends on the request alone. */
  void earnLanes(int lanes) {
    earnedLanes += lanes;
  }

  boolean hasLane() {
    return isUnbounded || earnedLanes + sharedLanes > 0;
  }

  /** Must hear of every lane that is parked, reopened or renewed. */
  void spendLane() {
    Invariant.check(hasLane(), "an operation moved more lanes than one entry allows");
    workLeft--;
    if (earnedLanes > 0) {
      earnedLanes--;
    } else {
      sharedLanes--;
      entryLanesLeft--;
    }
  }

  boolean hasRoomForClaim() {
    return workLeft > 0;
  }

  void spendOnOffer() {
    workLeft--;
  }

  void spendOnPayload(int bytes) {
    workLeft -= bytes / PAYLOAD_BYTES_PER_WORK;
  }
}

package io.viewq.dispatch.tasks;

/**
 * Bounds what one log entry may do, whatever the state. They decide in which entry a claim is
 * applied, so all replicas of a group must have the same, and changing them changes the log's
 * format.
 *
 * @param lanesPerLock how many of a lock's {@linkplain Lane lanes} are parked as it is taken, and
 *     reopened as it is freed
 * @param lanesPerEntry how many more lanes the operations of one entry share
 * @param workPerEntry once an entry has done this much, its remaining claims are deferred. Moving a
 *     lane, looking at a task and handing out a KiB of payload each count as one.
 */
public record EntryLimits(int lanesPerLock, int lanesPerEntry, int workPerEntry) {
  public static final EntryLimits DEFAULT = new EntryLimits(8, 2_048, 16_384);
}

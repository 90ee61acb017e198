package io.viewq.state.tasks;

/**
 * Bounds what one log entry may do, whatever the state. They decide in which entry an operation is
 * applied, so all replicas of a group must have the same, and changing them changes the log's
 * format.
 *
 * @param lanesPerLock how many of a lock's {@linkplain LockQueue lanes} are parked as it is taken,
 *     and reopened as it is freed
 * @param lanesPerEntry how many lanes one entry moves in that way, and how many more its operations
 *     share
 * @param workPerZone once one zone has done this much in an entry, its remaining operations are
 *     deferred, and all are once the entry has done twice as much. Each task and each KiB that is
 *     read counts as one, and a claimed task with long names as up to five. Jobs take a quarter as
 *     many steps in a timer message.
 */
public record EntryLimits(int lanesPerLock, int lanesPerEntry, int workPerZone) {
  public static final EntryLimits DEFAULT = new EntryLimits(8, 1_024, 4_096);

  /** The most steps that an operation with a {@code where} takes in its first entry. */
  public static final int FIRST_STEPS = 128;
}

package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What is left of the {@link EntryLimits} in the entry that is being delivered. It counts only what
 * every replica does alike, so never a look-up in the store or a miss in the cache.
 */
final class EntryBudget {
  private static final int BYTES_PER_WORK = 1 << 10;

  /** A zone and an id of ordinary length are shorter together. */
  private static final int KEY_BYTES_PER_WORK = 96;

  /** So one zone cannot use up an entry and keep the others out. */
  private static final int ZONES_PER_ENTRY = 2;

  /** A step of a job changes a task, which costs several times as much as reading one. */
  private static final int WORK_PER_STEP = 4;

  /** So many zones' tallies are kept for later entries, which then need make none. */
  private static final int KEPT_ZONES = 64;

  private static final class Work {
    long entry;
    long done;
  }

  private final EntryLimits limits;

  private Map<Name, Work> workOfZones = new HashMap<>();
  private long entry;

  private long workOfEntry;
  private long lanesOfEntry;
  private long lanesOfLocks;

  /** The numbers of the queues in which a claim of this entry has run out of lanes. */
  private Set<Long> stuckQueues = Set.of();

  // The rest is about the present operation.
  private Work workOfZone = new Work();
  private LogVersion version = LogVersion.CURRENT;

  /** The lanes that it may still take from those of the entry. */
  private long sharedLanes;

  /** The lanes that go with the lock that it last took or freed. It spends them first. */
  private int earnedLanes;

  /** How many more tasks or queues its {@linkplain Job jobs} may look at. */
  private int stepsLeft;

  EntryBudget(EntryLimits limits) {
    this.limits = limits;
    beginEntry();
  }

  void beginEntry() {
    entry++;
    if (workOfZones.size() > KEPT_ZONES) {
      workOfZones = new HashMap<>();
    }
    workOfEntry = 0;
    lanesOfEntry = limits.lanesPerEntry();
    lanesOfLocks = limits.lanesPerEntry();
    stuckQueues = Set.of();
  }

  /**
   * An operation gets half of the lanes that are left, and at least one. So each makes progress in
   * every entry, however many before it have a long way to go.
   */
  void beginOperation(Name zone, LogVersion version) {
    workOfZone = workOf(zone);
    this.version = version;
    sharedLanes = Math.max(1, lanesOfEntry / 2);
    earnedLanes = 0;
    stepsLeft = 0;
  }

  LogVersion version() {
    return version;
  }

  /** Whether an operation may begin. */
  boolean hasRoom() {
    return workOfZone.done < limits.workPerZone()
        && workOfEntry < (long) ZONES_PER_ENTRY * limits.workPerZone();
  }

  /** Returns how much one search or look-up may do before it stops. Others need the rest. */
  int workPerSearch() {
    return Math.max(1, limits.workPerZone() / 2);
  }

  /** Returns what the entry has spent so far. */
  long workDone() {
    return workOfEntry;
  }

  void spendOnTask() {
    spend(1);
  }

  /** Taking a task rewrites index pages, which are as large as their keys are long. */
  void spendOnPagesOf(Key task) {
    spend(task.length() / KEY_BYTES_PER_WORK);
  }

  void spendOnBytes(int bytes) {
    spend(bytes / BYTES_PER_WORK);
  }

  /** Gives the operation an entry's worth of steps, but at most that many and at least one. */
  void allowSteps(int most) {
    stepsLeft = Math.max(1, Math.min(most, limits.workPerZone() / WORK_PER_STEP));
  }

  void endSteps() {
    stepsLeft = 0;
  }

  /** Counts those that a command has taken towards the work of its zone. */
  void spendOnSteps(int steps) {
    spend(WORK_PER_STEP * steps);
  }

  int stepsLeft() {
    return stepsLeft;
  }

  /** Returns whether a step was left. */
  boolean takeStep() {
    if (stepsLeft == 0) {
      return false;
    }
    stepsLeft--;
    return true;
  }

  int lanesPerLock() {
    return limits.lanesPerLock();
  }

  /** Returns how many lanes have been allowed for a lock that is being taken or freed. */
  int earnLanesOfLock() {
    earnedLanes = lanesOfLocks > 0 ? limits.lanesPerLock() : 0;
    return earnedLanes;
  }

  /** Allows for a lane that a claim cannot do without, of which it has few. */
  void earnLane() {
    earnedLanes++;
  }

  boolean hasLane() {
    return earnedLanes + sharedLanes > 0;
  }

  /**
   * Whether a claim may tidy a lane of the queue. Claims that are stuck in one queue share their
   * progress, so once one of them has run out, the others of its entry need not try.
   */
  boolean hasLaneIn(TaskQueue queue) {
    if (!hasLane()) {
      stuckQueues = stuckQueues.isEmpty() ? new HashSet<>() : stuckQueues;
      stuckQueues.add(queue.number);
    }
    return !stuckQueues.contains(queue.number);
  }

  /** Must hear of every lane that is parked, reopened or renewed. */
  void spendLane() {
    Invariant.check(hasLane(), "an operation moved more lanes than one entry allows");
    if (earnedLanes > 0) {
      earnedLanes--;
      lanesOfLocks--;
    } else {
      sharedLanes--;
      lanesOfEntry--;
    }
  }

  private Work workOf(Name zone) {
    Work work = workOfZones.computeIfAbsent(zone, _ -> new Work());
    if (work.entry != entry) {
      work.entry = entry;
      work.done = 0;
    }
    return work;
  }

  private void spend(int work) {
    workOfZone.done += work;
    workOfEntry += work;
  }
}

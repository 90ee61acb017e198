package io.viewq.service;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.View;
import io.viewq.state.LogMessage;
import io.viewq.state.Ordered;
import io.viewq.state.StateMachine;
import io.viewq.state.TimerInterval;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.RequeuesDue;
import io.viewq.state.tasks.WallClock;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the timer messages, while this replica is the sequencer.
 *
 * <p>One ends only the leases that were due by an entry that has been delivered. A sequencer goes
 * on ordering for a moment after its majority has gone, and only a delivery shows that the holders
 * could still have been served.
 *
 * <p>It requeues only the tasks whose leases were due before any holder's command that may still be
 * waiting had arrived. See {@link io.viewq.service.holders.HolderWaits}.
 *
 * <p>While any lease or delay runs, one is sent whenever nothing else has been logged for a {@link
 * TimerInterval}. A much longer gap in the log then shows a stall, whether or not a view records
 * one. Only a gap between two entries counts: the time since the last may be this node's own pause.
 *
 * <p>A flood of requeues could outrun the merges of a full disk, so it is slowed there. It is never
 * stopped, since the full disk may be this replica's alone.
 */
final class TimerSender {
  /** Timers should end within a second, so only a backlog that misses that anyway is slowed. */
  private static final long BURST_MILLIS = 1_000;

  /**
   * A job has no deadline, and a replica that is slower than this one falls behind for as long as
   * it goes at full speed. See journal/decisions/turns-during-jobs.md.
   */
  private static final long JOB_BURST_MILLIS = 250;

  /** On a full disk, the pause after a message that has requeued all that it might. */
  static final long MERGE_PAUSE_MILLIS = 250;

  /** While some zones' requeues wait, only a message finds out whether any other's is due. */
  private static final long TRY_PAUSE_MILLIS = 250;

  /** A wait for slow disks that is longer than this ends with a view of its own. */
  private static final long LONGEST_WAIT_MILLIS = 20_000;

  /**
   * The group's times may be this far from the sequencer's wall clock, before a message sets them.
   */
  static final long WALL_DRIFT_MILLIS = 50;

  /** By how much the times that users see are ahead of elapsed time, and at which level. */
  private record Dating(long leadMillis, LogVersion version) {}

  private final StateMachine state;
  private final ServingState standing;
  private final SentMessages sentMessages;
  private final DiskGate disk;
  private final DirectoryFollower directory;
  private final BackgroundTime background;
  private final Clock clock;
  private final TimeShare rest = new TimeShare(BURST_MILLIS);
  private final TimeShare restOfJobs = new TimeShare(JOB_BURST_MILLIS);

  private volatile @Nullable Dating dating;
  private Supplier<Lag> requeueLag = () -> Lag.NONE;
  private long nextTryMillis = Long.MIN_VALUE;
  private long graceEndMillis;

  // Of the last entry: the time without any before it, and that from its ordering to its delivery.
  private long lastQuietMillis;
  private long lastDelayMillis;

  /** When the purge was due as the last entry began. Each turn changes that. */
  private long purgeDueMillis;

  private long mergePauseEndMillis = Long.MIN_VALUE;

  TimerSender(
      StateMachine state,
      ServingState standing,
      SentMessages sentMessages,
      DiskGate disk,
      DirectoryFollower directory,
      BackgroundTime background,
      Clock clock) {
    this.background = background;
    this.state = state;
    this.standing = standing;
    this.sentMessages = sentMessages;
    this.disk = disk;
    this.directory = directory;
    this.clock = clock;
  }

  void setRequeueLag(Supplier<Lag> lag) {
    requeueLag = lag;
  }

  /** Must hear of every entry, since this replica may be the next sequencer. */
  void beforeAdvancingTo(Checkpoint next, long nowMillis) {
    purgeDueMillis = state.nextPurgeMillis();
    // This goes by elapsed time, since a flush can lose group time without knowing it.
    long gapMillis = next.elapsedMillis() - state.checkpoint().elapsedMillis();
    // If the last entry was late, the stall may have begun in the quiet beat before it.
    long stallMillis = Math.max(gapMillis, lastQuietMillis + Math.min(lastDelayMillis, gapMillis));
    lastQuietMillis = Math.min(gapMillis, TimerInterval.unloggedMillisFor(0));
    lastDelayMillis = standing.groupMillisAt(nowMillis) - next.timeMillis();
    boolean refusesHolders =
        directory.isAwaited() && state.firstRunningTimerMillis() < Long.MAX_VALUE;
    if (refusesHolders
        || (stallMillis > StateMachine.SHORT_OUTAGE_MILLIS && spansABeat(gapMillis / 2))) {
      graceEndMillis =
          Math.max(graceEndMillis, next.timeMillis() + StateMachine.LEASE_GRACE_MILLIS);
    }
  }

  /**
   * A view can tell of a wait for slow disks that is not over yet, so the grace counts from its
   * delivery. But a replica that is catching up delivers it long after the others.
   */
  void noteOutage(View view) {
    // Only a restored group has timers as it is founded, and no view records its outage.
    boolean isRestored =
        view.cause() == View.Cause.FOUNDED && state.firstRunningTimerMillis() < Long.MAX_VALUE;
    boolean isRestart = view.outageMillis() == Long.MAX_VALUE;
    if (isRestored || (view.outageMillis() > StateMachine.SHORT_OUTAGE_MILLIS && !isRestart)) {
      long backMillis =
          Math.min(standing.groupMillis(), state.checkpoint().timeMillis() + LONGEST_WAIT_MILLIS);
      graceEndMillis = Math.max(graceEndMillis, backMillis + StateMachine.LEASE_GRACE_MILLIS);
    }
  }

  /**
   * A recovered history's group time can be far behind that of the state which it replaces. A grace
   * that ends later than any of its own could would then hold every lease for as long.
   */
  void snapshotInstalled() {
    long latestMillis =
        state.checkpoint().timeMillis() + LONGEST_WAIT_MILLIS + StateMachine.LEASE_GRACE_MILLIS;
    if (graceEndMillis > latestMillis) {
      graceEndMillis = 0;
    }
  }

  /** Must hear of each entry that ran timers. */
  void noteEntry(long beganMillis, long endedMillis) {
    rest.noteEntry(beganMillis, endedMillis);
    if (state.nextPurgeMillis() != purgeDueMillis) {
      background.spend(beganMillis, endedMillis);
    }
    if (state.hasJobs()) {
      restOfJobs.noteEntry(beganMillis, endedMillis);
    }
  }

  /** Estimates group time, but never as earlier than the last entry. */
  long groupMillisAt(long nowMillis) {
    return Math.max(state.checkpoint().timeMillis(), standing.groupMillisAt(nowMillis));
  }

  void noteRequeuesUsedUp() {
    mergePauseEndMillis = clock.monotonicMillis() + MERGE_PAUSE_MILLIS;
  }

  void sendIfDueBy(long groupMillis) {
    if (standing.isServing()
        && standing.isSequencer()
        && isDueBy(groupMillis)
        && Math.max(rest.endMillis(), restOfJobs.endMillis()) <= clock.monotonicMillis()
        && (mergePauseEndMillis <= clock.monotonicMillis() || !disk.awaitsMerges())) {
      sentMessages.sendTimer(this::timer);
    }
  }

  /** Shows {@link #clockNewsAt} what the state says. It is due in each pass while serving. */
  void publishDating() {
    long offsetMillis = state.wallOffsetMillis();
    if (offsetMillis == WallClock.NO_OFFSET) {
      dating = null;
      return;
    }
    long leadMillis = offsetMillis - state.elapsedAt(0);
    LogVersion version = state.level().logVersion();
    Dating shown = dating;
    if (shown == null || shown.leadMillis() != leadMillis || shown.version() != version) {
      dating = new Dating(leadMillis, version);
    }
  }

  /**
   * Returns a timer message that ends no lease and only sets the wall clock, if a new sequencer
   * needs one. A flush can lose time, and the requests that cross it would be dated that much too
   * early. For any thread.
   */
  Optional<byte[]> clockNewsAt(long timeMillis, long elapsedMillis) {
    Dating shown = dating;
    long wallMillis = clock.wallMillis();
    if (shown == null
        || Math.abs(wallMillis - elapsedMillis - shown.leadMillis()) <= WALL_DRIFT_MILLIS) {
      return Optional.empty();
    }
    return Optional.of(
        LogMessage.encode(
            new Ordered.Timer(
                shown.version(),
                /* tag= */ 0,
                /* leasesDueByMillis= */ 0,
                /* graceEndMillis= */ 0,
                /* mostRequeues= */ 1,
                RequeuesDue.by(0),
                /* firstKeptEvent= */ 0,
                wallMillis - timeMillis,
                /* mayPurge= */ false)));
  }

  private Ordered.Timer timer(long tag) {
    long nowMillis = clock.monotonicMillis();
    nextTryMillis = nowMillis + TRY_PAUSE_MILLIS;
    return new Ordered.Timer(
        state.level().logVersion(),
        tag,
        /* leasesDueByMillis= */ state.checkpoint().timeMillis(),
        graceEndMillis,
        disk.mostRequeues(),
        requeuesDue(),
        state.firstKeptEvent(),
        hasWallClockDrifted() ? wallOffsetMillis() : wallOffsetIfNeeded(),
        /* mayPurge= */ state.nextPurgeMillis() <= groupMillisAt(nowMillis)
            && background.takeTurn(nowMillis));
  }

  /** Returns what any replica's message says of its wall clock: nothing, once the group has one. */
  long wallOffsetIfNeeded() {
    return state.wallOffsetMillis() == WallClock.NO_OFFSET
        ? wallOffsetMillis()
        : WallClock.NO_OFFSET;
  }

  private boolean hasWallClockDrifted() {
    long setMillis = state.wallOffsetMillis();
    return setMillis != WallClock.NO_OFFSET
        && Math.abs(wallOffsetMillis() - setMillis) > WALL_DRIFT_MILLIS;
  }

  private long wallOffsetMillis() {
    return clock.wallMillis() - standing.groupMillis();
  }

  private RequeuesDue requeuesDue() {
    // In this order, so that a pause between the two makes the result earlier.
    long nowMillis = standing.groupMillis();
    return requeueLag.get().before(nowMillis);
  }

  private boolean isDueBy(long groupMillis) {
    return state.nextTimerMillis() <= groupMillis
        || (state.nextPurgeMillis() <= groupMillis && background.hasTurn(clock.monotonicMillis()))
        || isRequeueDueBy(groupMillis)
        || hasWallClockDrifted()
        || spansABeat(groupMillis - state.checkpoint().timeMillis());
  }

  private boolean isRequeueDueBy(long groupMillis) {
    long dueMillis = state.firstPostponedMillis();
    if (dueMillis > groupMillis) {
      return false;
    }
    RequeuesDue due = requeuesDue();
    return dueMillis <= due.millis()
        && (due.zoneMillis().isEmpty() || nextTryMillis <= clock.monotonicMillis());
  }

  /** Whether a timer is running whose beat is no longer than that. */
  private boolean spansABeat(long millis) {
    if (millis < TimerInterval.SHORTEST_MILLIS) {
      return false;
    }
    long endMillis = state.firstRunningTimerMillis();
    return endMillis < Long.MAX_VALUE
        && millis >= TimerInterval.millisFor(endMillis - state.checkpoint().timeMillis());
  }
}

package io.viewq.client.worker;

import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.ClaimedTask;
import java.util.Collections;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** What a worker knows of one task. Its loop writes this, and a {@link Job} reads it. */
final class HeldTask {
  /** Of a lease. The rest is for a clock that runs slow, and for coming to a halt. */
  private static final double SURE_SHARE = 0.9;

  final long leaseMillis;
  final CountDownLatch woken = new CountDownLatch(1);
  volatile long sureUntil;
  volatile @Nullable StopReason told;
  ClaimedTask task;
  long renewAt;

  /** The highest token that the worker knew of as it last asked for a renewal. */
  long askedAfterToken;

  /** The same for the last renewal that succeeded: it was still held after that token's claim. */
  long heldAfterToken;

  /** By {@link LeaseClock#awake}, when any other process that had the task must have halted. */
  long othersHaltBy;

  private long leasedAt = Long.MIN_VALUE;

  /** By the same clock, or 0. */
  private long hiddenSpareHaltsBy;

  /** The claim as of when this process was last shown to be alone with it. */
  @Nullable ClaimedTask aloneWith;

  /** How much of that wait its renewals pass on. */
  long mostPassedOnMillis = LeaseClock.NEVER;

  /** Whether a handler may have worked on it, here or before a reboot. */
  boolean isBegun;

  boolean isRunning;
  int calls;
  boolean isReportInDoubt;

  /** The full report, once a plain one is beside it. */
  @Nullable DecidedOperation<?> spareReport;

  /** Its report that also claims or has a long reason, while that is the only one under way. */
  @Nullable DecidedOperation<?> fullReport;

  /** Once such a report has been sent, when a plain one is due. */
  long plainReportAt = LeaseClock.NEVER;

  boolean isRefused;
  boolean wasForbidden;
  @Nullable Outcome outcome;

  HeldTask(ClaimedTask task, long leaseMillis) {
    this.task = task;
    this.leaseMillis = leaseMillis;
  }

  void tell(StopReason reason) {
    StopReason before = told;
    if (before == null || reason.compareTo(before) < 0) {
      told = reason;
    }
    woken.countDown();
  }

  /** A claim can be made later, but the end of a reason would be lost. */
  boolean needsPlainReport(Outcome reported, long now) {
    return fullReport != null
        && now >= plainReportAt
        && (reported.isCompletion() || fullReport.wasTurnedAway());
  }

  boolean isLost() {
    return told == StopReason.LOST;
  }

  /** A lease may have begun as early as it was asked for, however late the answer came. */
  void noteLease(long askedAt, long nextHeartbeat, long awake) {
    leasedAt = askedAt;
    hiddenSpareHaltsBy = 0;
    if (!isRunning || awake >= othersHaltBy) {
      sureUntil = askedAt + (long) (SURE_SHARE * (double) leaseMillis);
    }
    renewAt = Math.min(askedAt + leaseMillis / 3, nextHeartbeat);
  }

  /**
   * Its session has expired, so its handler must stop until a renewal has succeeded.
   *
   * <p>A restore or recovery can hide that a spare has taken the worker's name, and is moving. That
   * waits out this lease, and begins only with a third of its own left. So it must have been
   * renewed over a third of a lease after this one, and before now.
   */
  void noteExpiry(long now, long awake) {
    if (hiddenSpareHaltsBy == 0 && now > leasedAt + leaseMillis / 3) {
      hiddenSpareHaltsBy = awake + leaseMillis;
    }
    doubt();
  }

  /** Halts its handler, and leaves it to the next renewal or report whether it is held. */
  void doubt() {
    sureUntil = 0;
    renewAt = 0;
  }

  /** Only a new era changes the token of a task that stays held. */
  void takeListing(ClaimedTask listed, long awake) {
    if (listed.getToken() != task.getToken() && hiddenSpareHaltsBy > awake) {
      othersHaltBy = Math.max(othersHaltBy, hiddenSpareHaltsBy);
      Outcome.LOG.info(
          "Task "
              + task.getId()
              + " waits "
              + (othersHaltBy - awake)
              + " ms for any lost session.");
    }
    task = listed;
  }

  /**
   * Two tasks with one lock either are both held, which its capacity may allow, or the older is
   * lost. They clash until that one has been shown to outlast the other's claim.
   */
  boolean clashesWith(HeldTask other) {
    return task.getId().equals(other.task.getId())
        || isInDoubtBeside(other)
        || other.isInDoubtBeside(this);
  }

  /** Has its next renewal come at once, if that could end a clash. */
  void renewSoonBeside(HeldTask other, long now) {
    if (isInDoubtBeside(other) && askedAfterToken < other.task.getToken()) {
      renewAt = Math.min(renewAt, now + 1);
    }
  }

  private boolean isInDoubtBeside(HeldTask newer) {
    return Math.max(task.getToken(), heldAfterToken) < newer.task.getToken()
        && !Collections.disjoint(LockFields.of(task), LockFields.of(newer.task));
  }
}

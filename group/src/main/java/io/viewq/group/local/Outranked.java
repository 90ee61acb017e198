package io.viewq.group.local;

import io.viewq.group.Application;
import io.viewq.group.AwakeClock;
import io.viewq.group.Checkpoint;
import io.viewq.group.Lineup;
import io.viewq.group.Snapshot;
import io.viewq.group.Split;
import io.viewq.group.View;
import io.viewq.group.log.Entry;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a replica from discarding history that a recovery has outranked, until its host has set a
 * copy aside. Within an era only entries that nobody was told of are discarded. Across eras they
 * may have been acknowledged, even if this replica never learned that, and be nowhere else.
 *
 * <p>Each method that refuses also asks for the copy, so a later call allows it.
 */
public final class Outranked {
  /** A copy that failed, as on a full disk, is tried again after this long. */
  private static final long REST_MILLIS = 10_000;

  private final Environment environment;
  private final GroupLog log;
  private final DurableState state;
  private final AwakeClock awake;

  /** The last operation that has been set aside. */
  private Mark copied = Mark.ORIGIN;

  /** The same, of the copies that were made for this replica's own recovery. */
  private Mark leftOut = Mark.ORIGIN;

  private boolean isWanted;
  private boolean isWantedForRecovery;
  private boolean isCopying;
  private long restingUntil = Long.MIN_VALUE;

  Outranked(Environment environment, GroupLog log, DurableState state, AwakeClock awake) {
    this.environment = environment;
    this.log = log;
    this.state = state;
    this.awake = awake;
  }

  /** Whether something has been refused for want of a copy, which is not yet made. */
  public boolean awaitsCopy() {
    return isWanted;
  }

  /** Whether {@link GroupLog#merge} may be given these entries. */
  public boolean mayMerge(Mark previous, List<Entry> entries) {
    return !isAtRisk()
        || log.firstConflict(previous, entries) > log.outline().lastOperation().index()
        || refuse();
  }

  /** Whether this replica's recovery may go on without the entries that are not stable. */
  public boolean mayLeaveOutTail() {
    Mark last = log.outline().lastOperation();
    isWantedForRecovery = last.index() > log.stable() && !last.equals(leftOut);
    return !isWantedForRecovery || refuse();
  }

  /** Whether the last copy has failed, and the next is not yet due. */
  public boolean hasFailedLately() {
    return awake.now() < restingUntil;
  }

  /** Whether a snapshot may replace the log and the state. */
  public boolean mayInstall(Checkpoint snapshot) {
    return !isAtRisk(Math.max(state.promised().era(), Mark.of(snapshot).epoch().era()))
        || LogOutline.of(snapshot).holds(log.outline().lastOperation())
        || refuse();
  }

  /** Whether the log and the state may be dropped, while the group goes on under that lineup. */
  public boolean mayDrop(Lineup lineup) {
    boolean needsCopy =
        isAtRisk(Math.max(state.promised().era(), lineup.era())) || isUncopiedBackup();
    return !needsCopy || refuse();
  }

  /** No move has passed such a backup on, and the group may have lost all its own disks. */
  private boolean isUncopiedBackup() {
    View last = log.lastView();
    return last != null && Split.isBackup(last) && !isCopied();
  }

  private boolean isCopied() {
    return log.outline().lastOperation().equals(copied);
  }

  /** Whether the log may hold what the promised era lacks. Asking this makes no copy. */
  public boolean isAtRisk() {
    return isAtRisk(state.promised().era());
  }

  private boolean isAtRisk(long era) {
    View last = log.lastView();
    return last != null && era > last.epoch().era() && !isCopied();
  }

  private boolean refuse() {
    isWanted = true;
    return false;
  }

  /** Makes the copy, once all that is stable has been delivered. The rest is still in memory. */
  public void step(Application application, Checkpoint delivered) {
    if (!isWanted || isCopying || hasFailedLately() || delivered.index() < log.stable()) {
      return;
    }
    isCopying = true;
    Mark last = log.outline().lastOperation();
    List<byte[]> undelivered = log.unstable().stream().map(Entry::bytes).toList();
    boolean isForRecovery = isWantedForRecovery;
    isWantedForRecovery = false;
    environment.await(
        application.snapshot().thenCompose(frozen -> setAside(frozen, undelivered, isForRecovery)),
        _ -> {
          isCopying = false;
          isWanted = false;
          copied = last;
          leftOut = isForRecovery ? last : leftOut;
        },
        _ -> {
          isCopying = false;
          restingUntil = awake.now() + REST_MILLIS;
        });
  }

  private CompletableFuture<Void> setAside(
      Snapshot frozen, List<byte[]> undelivered, boolean isForRecovery) {
    HostRecords records = environment.records();
    CompletableFuture<Void> copy =
        isForRecovery
            ? records.leaveOut(frozen, undelivered)
            : records.setAside(frozen, undelivered);
    return copy.whenComplete((_, _) -> frozen.close());
  }
}

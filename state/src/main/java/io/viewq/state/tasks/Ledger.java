package io.viewq.state.tasks;

import io.viewq.protocol.Limits;
import io.viewq.rows.ChangedSettingException;
import io.viewq.rows.Changes;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.state.former.FormerUpgrades;
import io.viewq.state.zones.SplitHistory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The board's one row of counters and marks, which also names the format of all its rows. */
final class Ledger {
  private static final int FORMAT = 11;

  final long keepFinishedMillis;

  /** No lease ends before this, unless its queue limits the grace. */
  long leasesHeldUntilMillis;

  /**
   * Nor does one in such a queue end before this. Only a resume sets it, since no holder could
   * extend in the quarantine. It is 0, and not stored, below level 4.
   */
  long gracesHeldUntilMillis;

  /** The delays that were due by this time have ended, and no others. */
  long delaysEndedMillis;

  /** Whether a client has ever given a task an id like those that are made up. */
  boolean idImitated;

  /** The generations that may have finished tasks: none while the oldest is above the newest. */
  long oldestGeneration;

  long newestGeneration = -1;

  /** The newest in which release 0.1.0 finished a task. */
  long newestFormerGeneration = -1;

  /** The group's downtime as of the last entry. */
  long downtimeMillis;

  /** Whether downtime counts towards forgetting finished tasks, and how much of it has. */
  boolean countsDowntime;

  long countedDowntimeMillis;

  /**
   * Whether {@link Forgetting} has begun. A store from before release 0.3.0 may still await that.
   */
  boolean forgetsQueues;

  /**
   * The last ticket before the first operation or timer of level 2. Some indexes begin only there.
   */
  long lastTicketOfFirstLevel = Long.MAX_VALUE;

  // See FormerZones.noteSites.
  long eventsOfDroppedZonesEnd;
  long sitesGivenTo;

  long lastRunNumber;
  long liveRuns;
  long tasksInRuns;

  /** Only release 0.4.0 acts on these, if a node goes back to it. */
  private FormerUpgrades formerUpgrades = FormerUpgrades.NONE;

  /** Not stored here: see {@link TaskBoard#noteSplits}. */
  SplitHistory splits = SplitHistory.NONE;

  @Nullable Purge purge;

  RestoredTokens restoredTokens = RestoredTokens.NONE;

  /** It has a row of its own. */
  final Quarantine quarantine;

  final WallClock wallClock = new WallClock(this);

  Stranded stranded = Stranded.NONE;

  private long lastTicket;
  private long lastQueueNumber;
  private long lastPageNumber;
  private byte[] written;

  Ledger(Store store, long keepFinishedMillis) {
    this.keepFinishedMillis = Math.min(keepFinishedMillis, Limits.EXACT_INTEGER);
    this.quarantine = new Quarantine(store);
    byte[] row = store.get(Table.ROWS, Keys.LEDGER.bytes());
    if (row != null) {
      decode(new RowReader(row));
    }
    written = row != null ? row : encode();
  }

  /** Returns a number above all earlier ones in the group: a token, or a place among equals. */
  long nextTicket() {
    return ++lastTicket;
  }

  long lastTicket() {
    return lastTicket;
  }

  void skipTicketsTo(long ticket) {
    lastTicket = Math.max(lastTicket, ticket);
  }

  /**
   * The rise to level 2 converts nothing, so an upgraded store gets these marks with its next use.
   */
  void noteOperation() {
    countsDowntime = true;
    lastTicketOfFirstLevel = Math.min(lastTicketOfFirstLevel, lastTicket);
  }

  /** Returns the token of a held task. */
  long tokenOf(Task task) {
    return restoredTokens.tokenOf(task.ticket);
  }

  /**
   * Puts {@link RestoredTokens} that are waiting for it above every ticket so far, plus the offset.
   */
  void liftRestoredTokens(long offset) {
    if (restoredTokens.awaitLift()) {
      restoredTokens = restoredTokens.liftedAbove(lastTicket + offset);
      lastTicket = restoredTokens.tokenOf(restoredTokens.last());
    }
  }

  /**
   * Returns the time by which finished tasks and events are forgotten: see {@link FinishedTasks}.
   */
  long keepingClockAt(long groupMillis) {
    return groupMillis + countedDowntimeMillis;
  }

  /** Tags and bulk operations draw their numbers here too. */
  long nextQueueNumber() {
    return ++lastQueueNumber;
  }

  long nextPageNumber() {
    return ++lastPageNumber;
  }

  void writeBack(Changes changes) {
    quarantine.writeBack(changes);
    byte[] row = encode();
    if (!Arrays.equals(row, written)) {
      changes.put(Table.ROWS, Keys.LEDGER.bytes(), row);
      written = row;
    }
  }

  private byte[] encode() {
    RowWriter out = new RowWriter();
    out.unsigned(FORMAT)
        .unsigned(keepFinishedMillis)
        .unsigned(leasesHeldUntilMillis)
        .unsigned(delaysEndedMillis)
        .flag(idImitated)
        .signed(oldestGeneration)
        .signed(newestGeneration)
        .unsigned(lastTicket)
        .unsigned(lastQueueNumber)
        .unsigned(lastPageNumber)
        .unsigned(stranded.overdue())
        .unsigned(stranded.dead())
        .signed(newestFormerGeneration)
        .unsigned(lastRunNumber)
        .unsigned(liveRuns)
        .unsigned(tasksInRuns);
    formerUpgrades.writeConversion(out);
    out.unsigned(downtimeMillis).flag(countsDowntime).unsigned(countedDowntimeMillis);
    wallClock.write(restoredTokens.write(out)).flag(forgetsQueues).flag(purge != null);
    (purge == null ? out : purge.write(out)).flag(true); // Release 0.3.0 ended the row before this.
    wallClock
        .writeBreaks(out)
        .unsigned(lastTicketOfFirstLevel)
        .unsigned(eventsOfDroppedZonesEnd)
        .unsigned(sitesGivenTo)
        .flag(formerUpgrades.mayBeDamagedElsewhere())
        .flag(formerUpgrades.hadDamagedLocks());
    return (gracesHeldUntilMillis == 0 ? out : out.unsigned(gracesHeldUntilMillis)).finish();
  }

  private void decode(RowReader in) {
    long format = in.unsigned();
    if (format != FORMAT) {
      throw new IllegalStateException(
          "the stored tasks' format version is %s, but this node's is %s"
              .formatted(format, FORMAT));
    }
    // Generations are cut by this setting, so another value would miss finished tasks.
    ChangedSettingException.check(
        "keep-finished time", "keep_finished", keepFinishedMillis, in.unsigned());
    leasesHeldUntilMillis = in.unsigned();
    delaysEndedMillis = in.unsigned();
    idImitated = in.flag();
    oldestGeneration = in.signed();
    newestGeneration = in.signed();
    lastTicket = in.unsigned();
    lastQueueNumber = in.unsigned();
    lastPageNumber = in.unsigned();
    stranded = new Stranded(in.unsigned(), in.unsigned());
    newestFormerGeneration = in.signed();
    lastRunNumber = in.unsigned();
    liveRuns = in.unsigned();
    tasksInRuns = in.unsigned();
    byte[] conversion = FormerUpgrades.readConversion(in);
    downtimeMillis = in.unsigned();
    countsDowntime = in.flag();
    countedDowntimeMillis = in.unsigned();
    restoredTokens = RestoredTokens.read(in);
    wallClock.read(in);
    forgetsQueues = in.flag();
    purge = in.flag() ? Purge.read(in) : null;
    if (!in.hasMore() || !in.flag()) {
      return; // Release 0.3.0 wrote it, for a group that has never had a queue.
    }
    wallClock.readBreaks(in);
    lastTicketOfFirstLevel = in.unsigned();
    eventsOfDroppedZonesEnd = in.unsigned();
    sitesGivenTo = in.unsigned();
    formerUpgrades = new FormerUpgrades(conversion, in.flag(), in.flag());
    gracesHeldUntilMillis = in.hasMore() ? in.unsigned() : 0;
  }
}

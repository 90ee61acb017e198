package io.viewq.state.tasks;

import io.viewq.protocol.Limits;
import io.viewq.rows.ChangedSettingException;
import io.viewq.rows.Changes;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.state.zones.SplitHistory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The board's one row of counters and marks, which also names the format of all its rows. */
final class Ledger {
  private static final int FORMAT = 11;

  /** That of release 0.2.0. Up to this one, a store {@link #lacksHeldIndex}. */
  private static final int FORMAT_OF_0_2 = 10;

  /** That of the build 6ff92d9, whose rows are all still valid. */
  private static final int PREVIOUS_FORMAT = 9;

  /** That of release 0.1.0, whose rows are all still valid. */
  private static final int FORMER_FORMAT = 7;

  final long keepFinishedMillis;

  /** No lease ends before this. */
  long leasesHeldUntilMillis;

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

  /** Whether {@link Forgetting} has begun, as it does with {@link LogVersion#V6}. */
  boolean forgetsQueues;

  /**
   * The last ticket before the first message of {@link LogVersion#V7}, if there has been one. Older
   * messages can still follow that, so indexes that begin with level 2 go by this instead.
   */
  long lastTicketOfFirstLevel = Long.MAX_VALUE;

  // See FormerZones.noteSites.
  long eventsOfDroppedZonesEnd;
  long sitesGivenTo;

  long lastRunNumber;
  long liveRuns;
  long tasksInRuns;

  /** Null unless tasks of release 0.1.0 wait for their {@link Conversion}. */
  Conversion.@Nullable Progress conversion;

  /** Not stored: whether the store awaits the {@link HeldIndexUpgrade}. */
  boolean lacksHeldIndex;

  /**
   * Whether release 0.3.0 was the last to write the store, which then awaits a {@link LockRepair}.
   * Later releases end this row with fields that 0.3.0 passes over, and drops when it writes.
   */
  boolean needsLockRepair;

  /** Whether that repair has found damage. */
  boolean hadDamagedLocks;

  /** Whether an entry has been applied of the kind by which 0.3.0 can damage locks. */
  boolean mayBeDamagedElsewhere;

  /** Not stored here: see {@link TaskBoard#noteSplits}. */
  SplitHistory splits = SplitHistory.NONE;

  @Nullable Purge purge;

  RestoredTokens restoredTokens = RestoredTokens.NONE;

  final WallClock wallClock = new WallClock(this);

  Stranded stranded = Stranded.NONE;

  private long lastTicket;
  private long lastQueueNumber;
  private long lastPageNumber;
  private byte[] written;

  Ledger(Store store, long keepFinishedMillis) {
    this.keepFinishedMillis = Math.min(keepFinishedMillis, Limits.EXACT_INTEGER);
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

  void noteVersion(LogVersion version) {
    countsDowntime |= version.isAtLeast(LogVersion.V5);
    if (version.isAtLeast(LogVersion.V7) && !hasLeftFirstLevel()) {
      lastTicketOfFirstLevel = lastTicket;
    }
  }

  boolean hasLeftFirstLevel() {
    return lastTicketOfFirstLevel != Long.MAX_VALUE;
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
        .unsigned(tasksInRuns)
        .flag(conversion != null);
    if (conversion != null) {
      conversion.write(out);
    }
    out.unsigned(downtimeMillis).flag(countsDowntime).unsigned(countedDowntimeMillis);
    wallClock.write(restoredTokens.write(out)).flag(forgetsQueues).flag(purge != null);
    (purge == null ? out : purge.write(out)).flag(true); // See needsLockRepair.
    return wallClock
        .writeBreaks(out)
        .unsigned(lastTicketOfFirstLevel)
        .unsigned(eventsOfDroppedZonesEnd)
        .unsigned(sitesGivenTo)
        .flag(mayBeDamagedElsewhere)
        .flag(hadDamagedLocks)
        .finish();
  }

  private void decode(RowReader in) {
    long format = in.unsigned();
    if (format != FORMER_FORMAT && format != PREVIOUS_FORMAT && format != FORMAT_OF_0_2) {
      expect("format version", FORMAT, format);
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
    if (format == FORMER_FORMAT) {
      newestFormerGeneration = newestGeneration;
      conversion = Conversion.Progress.start(lastTicket);
    } else {
      newestFormerGeneration = in.signed();
      lastRunNumber = in.unsigned();
      liveRuns = in.unsigned();
      tasksInRuns = in.unsigned();
      conversion = in.flag() ? Conversion.Progress.read(in) : null;
    }
    lacksHeldIndex = format <= FORMAT_OF_0_2;
    if (format >= FORMAT_OF_0_2) {
      downtimeMillis = in.unsigned();
      countsDowntime = in.flag();
      countedDowntimeMillis = in.unsigned();
    }
    if (format == FORMAT) {
      restoredTokens = RestoredTokens.read(in);
      wallClock.read(in);
      forgetsQueues = in.flag();
      purge = in.flag() ? Purge.read(in) : null;
      needsLockRepair = !in.hasMore() || !in.flag();
      if (in.hasMore()) {
        wallClock.readBreaks(in);
        lastTicketOfFirstLevel = in.unsigned();
        eventsOfDroppedZonesEnd = in.unsigned();
        sitesGivenTo = in.unsigned();
        mayBeDamagedElsewhere = in.flag();
        hadDamagedLocks = in.flag();
      }
    }
  }

  private static void expect(String what, long ours, long stored) {
    if (ours != stored) {
      throw new IllegalStateException(
          "the stored tasks' %s is %s, but this node's is %s".formatted(what, stored, ours));
    }
  }
}

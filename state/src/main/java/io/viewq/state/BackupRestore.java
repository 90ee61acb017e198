package io.viewq.state;

import io.viewq.group.Checkpoint;
import io.viewq.rows.Store;
import io.viewq.state.sessions.SessionTable;
import io.viewq.state.tasks.EntryLimits;
import io.viewq.state.tasks.TaskBoard;
import io.viewq.state.zones.ZoneSet;

/**
 * Turns a group's state from a backup into that of a new cluster. It drops the sessions, which are
 * named after the old cluster, and fits the zones to the new one. The group's first view does the
 * rest: see {@link EraRules}. Like all else here, it comes out the same on every replica.
 */
public final class BackupRestore {
  private static final long CACHE_BYTES = 16 << 20;

  private BackupRestore() {}

  /**
   * Takes a store that holds the backup's rows to the checkpoint of a {@link Seed}.
   *
   * @param founded the zones with which the new cluster would found the group
   * @param splitsMade how many of its splits the backup has been through
   */
  public static void revive(
      Store store, Checkpoint seed, ZoneSet founded, int splitsMade, long keepFinishedMillis) {
    OwnedZones zones = new OwnedZones();
    zones.begin(founded, store, (_, _) -> {});

    store.write(seed, SessionTable::dropAll);
    // So that no earlier release, which would quarantine nothing, ever serves these rows.
    store.write(seed, GroupLevel.rowOf(EraRules.LEVEL));
    // It adds nothing to the hash indexes, so its salt is never stored, and it drops no event.
    TaskBoard board =
        new TaskBoard(
            store,
            keepFinishedMillis,
            DispatchConfig.KEEP_EVENTS_MILLIS,
            EntryLimits.DEFAULT,
            CACHE_BYTES,
            DispatchConfig.OVERRUN_BYTES,
            0,
            (_, _) -> {});
    zones.revive(founded, splitsMade, board.eventsEnd());
    store.write(seed, zones::writeBack);
    board.wallClock().forget();
    store.write(seed, board::writeBack);
  }
}

package io.viewq.state;

import io.viewq.group.Checkpoint;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.sessions.SessionTable;
import io.viewq.state.tasks.EntryLimits;
import io.viewq.state.tasks.TaskBoard;
import io.viewq.state.zones.ZoneSet;
import java.util.stream.Stream;

/**
 * Turns a group's state from a backup into one that can go on. It drops the sessions, whose results
 * no backup has, and for a new cluster it fits the zones to that. The group's first view does the
 * rest: see {@link EraRules}. Like all else here, it comes out the same on every replica.
 */
public final class BackupRestore {
  private static final long CACHE_BYTES = 16 << 20;

  private static final byte[] AFTER_REVOCATIONS = {(byte) (RevocationTable.TAG + 1)};

  private BackupRestore() {}

  /**
   * Takes a store that holds the backup's rows to the checkpoint of a {@link Seed}.
   *
   * @param founded the zones with which the new cluster would found the group
   * @param splitsMade how many of its splits the backup has been through
   */
  public static void revive(
      Store store, Checkpoint seed, ZoneSet founded, int splitsMade, long keepFinishedMillis) {
    OwnedZones zones = zonesIn(store, founded);
    // The zones and the level come back. The revocations stay, in case the old signing key does.
    store.write(
        seed, rows -> rows.deleteRange(Table.ROWS, AFTER_REVOCATIONS, new byte[] {(byte) 0xFF}));
    TaskBoard board = reviveTasks(store, seed, keepFinishedMillis);
    zones.revive(founded, splitsMade, board.eventsEnd());
    store.write(seed, zones::writeBack);
  }

  /**
   * The same, in the cluster that was backed up. The zones stay as they were, and the group then
   * follows the map, as one does that is recovered from an old disk.
   *
   * @param wanted the zones that the map asks for
   * @throws IllegalStateException if the backup is of another group that has had the same number
   */
  public static void reviveInOwnCluster(
      Store store, Checkpoint seed, ZoneSet founded, ZoneSet wanted, long keepFinishedMillis) {
    ZoneSet own = zonesIn(store, founded).share();
    if (!own.site().equals(wanted.site())
        || own.index() != wanted.index()
        || !own.splits().stream().allMatch(wanted::lists)
        || !founded.splits().stream().allMatch(own::lists)) {
      throw new IllegalStateException(
          "a group of the backup has a site or a split that the cluster's map lacks, as after a recovery of the directory");
    }
    var _ = reviveTasks(store, seed, keepFinishedMillis);
  }

  /**
   * Revokes all tokens of the old cluster's signing key, in place of the revocations that the
   * backup has. It lacks those that were made later, so no token of that key can be trusted.
   */
  public static void revokeKey(Store store, Checkpoint seed, int keyFingerprint) {
    RevokedTokens all = RevokedTokens.of(Stream.of(Revocation.ofKey(keyFingerprint)));
    store.write(seed, rows -> RevocationTable.write(all, RevocationTable.NO_ERA, rows));
  }

  /** The same for a backup that does not name its key: it goes by the tokens' dates instead. */
  public static void revokeIssuedBefore(Store store, Checkpoint seed, long second) {
    RevokedTokens all =
        new RevocationTable(store)
            .all()
            .apply(RevokedTokens.of(Stream.of(Revocation.ofAllNames(second - 1))));
    store.write(seed, rows -> RevocationTable.write(all, RevocationTable.NO_ERA, rows));
  }

  /**
   * Turns an ancestor's store, which has been {@linkplain #reviveInOwnCluster revived}, into that
   * of a group which was split off after the backup. The group purges the other zones as it runs.
   *
   * @param ofAncestor the zones with which the ancestor was founded
   * @param founded those with which the group was
   */
  public static void splitOff(
      Store store, Checkpoint seed, ZoneSet ofAncestor, ZoneSet founded, long keepFinishedMillis) {
    OwnedZones zones = zonesIn(store, ofAncestor);
    zones.descendTo(founded, boardOf(store, keepFinishedMillis).eventsEnd());
    store.write(seed, zones::writeBack);
  }

  private static OwnedZones zonesIn(Store store, ZoneSet founded) {
    OwnedZones zones = new OwnedZones();
    zones.begin(founded, store, (_, _) -> {});
    return zones;
  }

  private static TaskBoard reviveTasks(Store store, Checkpoint seed, long keepFinishedMillis) {
    store.write(seed, SessionTable::dropAll);
    // So that no earlier release, which would quarantine nothing, ever serves these rows.
    store.write(seed, GroupLevel.rowOf(EraRules.LEVEL));
    TaskBoard board = boardOf(store, keepFinishedMillis);
    board.wallClock().forget();
    store.write(seed, board::writeBack);
    return board;
  }

  /** It adds nothing to the hash indexes, so its salt is never stored, and it drops no event. */
  private static TaskBoard boardOf(Store store, long keepFinishedMillis) {
    return new TaskBoard(
        store,
        keepFinishedMillis,
        DispatchConfig.KEEP_EVENTS_MILLIS,
        EntryLimits.DEFAULT,
        CACHE_BYTES,
        DispatchConfig.OVERRUN_BYTES,
        0,
        (_, _) -> {});
  }
}

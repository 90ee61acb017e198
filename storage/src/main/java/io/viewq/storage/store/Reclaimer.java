package io.viewq.storage.store;

import io.viewq.dispatch.store.Table;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/**
 * Turns deleted rows into free space. RocksDB compacts as new writes push on the old, so a store
 * that is only being emptied, or can take no more, would keep its dead rows for hours.
 *
 * <p>A <i>pass</i> merges all of a table's files into its last level, a few at a time. It can cost
 * as much as rewriting the table, so one that frees little is followed by a rest.
 */
public final class Reclaimer {
  /** How much the disk needs the space. */
  public enum Need {
    /** Only a large table that is mostly dead is worth a pass. */
    NONE(20),
    /** New tasks are refused. */
    SOME(10),
    /** Other work is being slowed, or is about to be. */
    URGENT(1);

    /** A rest is so many times as long as the pass before it. */
    private final int restFactor;

    Need(int restFactor) {
      this.restFactor = restFactor;
    }
  }

  private static final Duration SHORTEST_PASS = Duration.ofMillis(200);

  /** A pass that fills the disk holds up writes for seconds, so it is not tried again soon. */
  private static final Duration FAILED_PASS = Duration.ofSeconds(15);

  /** A pass that frees this part of its table needs no rest. */
  private static final int GOOD_YIELD_SHARE = 50;

  /** A deletion is an entry too, so with one in this many a third of the rows are dead. */
  private static final int DELETION_SHARE = 4;

  /** While space is needed, live runs are moved once this part of their files is dead. */
  private static final int DEAD_RUN_SHARE = 8;

  /** When a table was last looked at, and for how long that was work in vain. */
  private record Visit(long endNanos, long wastedNanos) {}

  private final TableFiles files;
  private final Executor thread;
  private final Map<Table, Visit> visits = new EnumMap<>(Table.class);
  private volatile boolean busy;

  Reclaimer(TableFiles files, Executor thread) {
    this.files = files;
    this.thread = thread;
  }

  /** Starts the passes that are due, unless some are under way. One thread calls it, often. */
  void reclaim(Need need) {
    if (!busy) {
      busy = true;
      thread.execute(
          () -> {
            for (Table table : Table.values()) {
              visit(table, need);
            }
            busy = false;
          });
    }
  }

  private void visit(Table table, Need need) {
    Visit last = visits.get(table);
    if (last != null
        && System.nanoTime() - last.endNanos() < need.restFactor * last.wastedNanos()) {
      return;
    }
    boolean movesBlobs = table == Table.RUNS && hasManyDeadRuns(need);
    long wastedNanos =
        movesBlobs || isWorthAPass(table, need) ? pass(table, movesBlobs) : SHORTEST_PASS.toNanos();
    visits.put(table, new Visit(System.nanoTime(), wastedNanos));
  }

  /** Makes a pass, and returns for how long it counts as work in vain. */
  private long pass(Table table, boolean movesBlobs) {
    long startNanos = System.nanoTime();
    long bytesBefore = files.fileBytes(table);
    if (!(movesBlobs ? files.compactBlobs(table) : files.compact(table))) {
      return FAILED_PASS.toNanos();
    }
    boolean paid = bytesBefore - files.fileBytes(table) > bytesBefore / GOOD_YIELD_SHARE;
    return paid ? 0 : Math.max(System.nanoTime() - startNanos, SHORTEST_PASS.toNanos());
  }

  /** One live run keeps its whole file, and a task of low priority may wait for days. */
  private boolean hasManyDeadRuns(Need need) {
    long deadBytes = files.deadBlobBytes(Table.RUNS);
    long bytes = files.blobBytes(Table.RUNS);
    return need == Need.NONE
        ? files.isLarge(Table.RUNS) && deadBytes > bytes / 2
        : deadBytes > bytes / DEAD_RUN_SHARE;
  }

  /** Only a file above the last level can make a row dead. */
  private boolean isWorthAPass(Table table, Need need) {
    if (need == Need.NONE && !files.isLarge(table)) {
      return false;
    }
    List<LevelMetaData> levels = files.levels(table);
    long upperFiles = 0;
    long entries = 0;
    long deletions = 0;
    for (LevelMetaData level : levels) {
      for (SstFileMetaData file : level.files()) {
        upperFiles += level.level() < levels.size() - 1 ? 1 : 0;
        entries += file.numEntries();
        deletions += file.numDeletions();
      }
    }
    // One deletion drops many results or tasks, and their pass is cheap, as it moves only keys.
    // RocksDB gets to it soon enough while more are being written.
    boolean hasExpired =
        (table == Table.RESULTS || table == Table.RUNS) && deletions > 0 && files.isIdle(table);
    return upperFiles > 0
        && (need != Need.NONE || hasExpired || deletions > entries / DELETION_SHARE);
  }
}

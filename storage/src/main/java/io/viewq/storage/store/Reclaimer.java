package io.viewq.storage.store;

import io.viewq.rows.Table;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.rocksdb.LevelMetaData;
import org.rocksdb.TableProperties;

/**
 * Turns deleted rows into free space. RocksDB compacts as new writes push on the old, so a store
 * that is only being emptied, or can take no more, would keep its dead rows for hours. And it never
 * frees a {@linkplain BlobFiles blob file} that has one live value.
 *
 * <p>A <i>pass</i> merges all of a table's files into its last level, a few at a time, and may move
 * values out of its oldest blob files. It can cost as much as rewriting the table, so one that
 * frees little is followed by a rest.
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

  /** Unless it is urgent, no more live bytes than this are moved to free a dead one. */
  private static final int MOST_LIVE_PER_DEAD_BYTE = 8;

  /** With two tables that move values, a fifth of what is left over then stays free. */
  private static final int DEAD_PER_SPARE_BYTE = 2;

  /** With this many times the dead bytes that are allowed, moves follow each other at once. */
  private static final double OVERDUE = 1.25;

  /** A few deletions may stand for many blobs, so they never wait much longer than this. */
  private static final Duration DELETION_DELAY = Duration.ofMinutes(5);

  /** But passes for their sake rewrite no more keys than this. */
  private static final long KEY_BYTES_PER_SECOND = 64 << 10;

  private final TableFiles files;
  private final Executor thread;
  private final LongSupplier clockNanos;
  private final List<Upkeep> tables;
  private volatile boolean busy;

  Reclaimer(TableFiles files, Executor thread, LongSupplier clockNanos) {
    this.files = files;
    this.thread = thread;
    this.clockNanos = clockNanos;
    this.tables = Arrays.stream(Table.values()).map(Upkeep::new).toList();
  }

  /**
   * Starts the passes that are due, unless some are under way. One thread calls it, often.
   *
   * @param spareBytes how much more the disk can take before new tasks are refused
   */
  void reclaim(Need need, long spareBytes) {
    if (!busy) {
      busy = true;
      thread.execute(
          () -> {
            tables.forEach(table -> table.visit(need, spareBytes));
            busy = false;
          });
    }
  }

  /**
   * Freeing a dead byte takes moving as many live ones as there are to each dead one. So the dead
   * may be as many as the live, as long as the disk can spare that.
   */
  static long allowedDeadBytes(long liveBytes, long fileBytes, Need need, long spareBytes) {
    long leastBytes = liveBytes / MOST_LIVE_PER_DEAD_BYTE;
    // A drain could otherwise use up the reserve before it had freed anything of a large table.
    return need == Need.URGENT
        ? Math.min(leastBytes, fileBytes)
        : Math.clamp(DEAD_PER_SPARE_BYTE * spareBytes, leastBytes, Math.max(liveBytes, fileBytes));
  }

  /** One table's passes. */
  private final class Upkeep {
    private final Table table;
    private final BlobFiles blobs;
    private long passEndNanos = clockNanos.getAsLong();
    private long visitEndNanos = passEndNanos;

    /** For how long the last visit counts as work in vain. */
    private long wastedNanos;

    private boolean hasFailed;

    Upkeep(Table table) {
      this.table = table;
      this.blobs = files.blobs(table);
    }

    void visit(Need need, long spareBytes) {
      long deadBytes = blobs.deadBytes();
      long allowedBytes = allowance(files.fileBytes(table) - deadBytes, need, spareBytes);
      boolean isOverdue = !hasFailed && deadBytes > OVERDUE * allowedBytes;
      if (!isOverdue && clockNanos.getAsLong() - visitEndNanos < need.restFactor * wastedNanos) {
        return;
      }
      if (deadBytes > allowedBytes || blobs.areTooMany()) {
        pass(blobs::moveOldest);
      } else if (isWorthAPass(need)) {
        pass(() -> files.compact(table));
      } else {
        wastedNanos = SHORTEST_PASS.toNanos();
      }
      visitEndNanos = clockNanos.getAsLong();
    }

    /**
     * Results and finished tasks expire in the order of their writing, so their files go whole. But
     * an idle group drops its finished tasks hours late, and moving those few frees much.
     */
    private long allowance(long liveBytes, Need need, long spareBytes) {
      long fileBytes = blobs.fullFileBytes();
      return switch (table) {
        case RESULTS -> Math.max(liveBytes, fileBytes);
        case ARCHIVE ->
            allowedDeadBytes(liveBytes, fileBytes, need, Math.min(spareBytes, fileBytes));
        default -> allowedDeadBytes(liveBytes, fileBytes, need, spareBytes);
      };
    }

    private void pass(BooleanSupplier compaction) {
      long startNanos = clockNanos.getAsLong();
      long bytesBefore = files.fileBytes(table);
      hasFailed = !compaction.getAsBoolean();
      passEndNanos = clockNanos.getAsLong();
      if (hasFailed) {
        wastedNanos = FAILED_PASS.toNanos();
      } else if (bytesBefore - files.fileBytes(table) > bytesBefore / GOOD_YIELD_SHARE) {
        wastedNanos = 0;
      } else {
        wastedNanos = Math.max(passEndNanos - startNanos, SHORTEST_PASS.toNanos());
      }
    }

    /** Only a file above the last level can make a row dead. */
    private boolean isWorthAPass(Need need) {
      boolean areDeletionsDue = areDeletionsDue();
      if (need == Need.NONE && !areDeletionsDue && !files.isLarge(table)) {
        return false;
      }
      List<LevelMetaData> levels = files.levels(table);
      if (levels.subList(0, levels.size() - 1).stream()
          .allMatch(level -> level.files().isEmpty())) {
        return false;
      } else if (need != Need.NONE) {
        return true;
      }
      long entries = 0;
      long deletions = 0;
      for (TableProperties file : files.properties(table)) {
        entries += file.getNumEntries();
        deletions += file.getNumDeletions();
      }
      return deletions > (areDeletionsDue ? 0 : entries / DELETION_SHARE);
    }

    /**
     * Such a pass is cheap, as it moves only keys. Results have few, and RocksDB gets to them soon
     * enough while more are being written.
     */
    private boolean areDeletionsDue() {
      if (table == Table.RESULTS && files.isIdle(table)) {
        return true;
      }
      long seconds = Duration.ofNanos(clockNanos.getAsLong() - passEndNanos).toSeconds();
      return seconds >= DELETION_DELAY.toSeconds()
          && blobs.count() > 0
          && seconds >= files.keyedBytes(table) / KEY_BYTES_PER_SECOND;
    }
  }
}

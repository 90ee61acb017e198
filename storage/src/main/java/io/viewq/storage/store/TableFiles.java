package io.viewq.storage.store;

import io.viewq.rows.Table;
import io.viewq.storage.disk.Space;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.TableProperties;

/** The space that the tables take, and the compactions that are asked for to get it back. */
final class TableFiles {
  /** Short of the number at which RocksDB slows writes. */
  private static final int MOST_FILES_IN_LEVEL_0 = 32;

  /** With RocksDB's default number of levels. */
  private static final int LAST_LEVEL = 6;

  /** What one compaction may write of the free space. It frees nothing until it is done. */
  private static final int COMPACTION_SHARE = 4;

  private static final long MB = 1_000_000;

  private final Database database;
  private final RocksTuning tuning;
  private final Path directory;
  private final CompactRangeOptions compactOptions;
  private final CompactRangeOptions rewriteOptions;

  TableFiles(Database database, RocksTuning tuning, Path directory) {
    this.database = database;
    this.tuning = tuning;
    this.directory = directory;
    this.compactOptions = tuning.compactions();
    this.rewriteOptions =
        tuning
            .compactions()
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
  }

  /** Returns the size of a table's files, leaving out those that only wait to be deleted. */
  long fileBytes(Table table) {
    return keyedBytes(table) + blobs(table).bytes();
  }

  /** Likewise, but for blobs. */
  long keyedBytes(Table table) {
    return property(table, "rocksdb.live-sst-files-size");
  }

  BlobFiles blobs(Table table) {
    return new BlobFiles(tuning, this, table);
  }

  /**
   * Estimates a key space's part of a table's files. It has as much of the blobs as of the rest.
   */
  long fileBytes(Table table, KeySpace space) {
    long keyedBytes = keyedBytes(table, space);
    double share = Math.min(1, keyedBytes / (double) Math.max(1, keyedBytes(table)));
    return keyedBytes + (long) (share * blobs(table).bytes());
  }

  long keyedBytes(Table table, KeySpace space) {
    try (Slice from = new Slice(space.prefix());
        Slice to = new Slice(space.end())) {
      return database.rocks()
          .getApproximateSizes(
              database.family(table),
              List.of(new Range(from, to)),
              SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }

  String describe(Table table) {
    BlobFiles blobs = blobs(table);
    String keyed =
        "%s has written %d MB and has %d"
            .formatted(table, writtenBytes(table) / MB, keyedBytes(table) / MB);
    return blobs.count() == 0
        ? keyed
        : "%s + %d in %d blob files (%d dead)"
            .formatted(keyed, blobs.bytes() / MB, blobs.count(), blobs.deadBytes() / MB);
  }

  /** Counts what flushes and compactions have written since the store was opened. */
  private long writtenBytes(Table table) {
    try {
      Map<String, String> stats =
          database.rocks().getMapProperty(database.family(table), "rocksdb.cfstats");
      return Stream.of("compaction.Sum.WriteGB", "compaction.Sum.WblobGB")
          .mapToLong(name -> (long) (Double.parseDouble(stats.getOrDefault(name, "0")) * (1 << 30)))
          .sum();
    } catch (RocksDBException e) {
      throw database.fail(e);
    }
  }

  long memtableBytes(Table table) {
    return property(table, "rocksdb.cur-size-all-mem-tables");
  }

  /** Whether nothing has been written to the table since it was last flushed. */
  boolean isIdle(Table table) {
    return property(table, "rocksdb.num-entries-active-mem-table") == 0;
  }

  /** Whether the table is more than one compaction's work. */
  boolean isLarge(Table table) {
    return fileBytes(table) > tuning.compactionBytes();
  }

  List<LevelMetaData> levels(Table table) {
    return database.rocks().getColumnFamilyMetaData(database.family(table)).levels();
  }

  long bytesAboveLastLevel(Table table) {
    return levels(table).stream().limit(LAST_LEVEL).mapToLong(LevelMetaData::size).sum();
  }

  /**
   * The counts in {@link #levels} may be 0, as RocksDB fills them in for only 20 files at a time.
   */
  Collection<TableProperties> properties(Table table) {
    try {
      return database.rocks().getPropertiesOfAllTables(database.family(table)).values();
    } catch (RocksDBException e) {
      throw database.fail(e);
    }
  }

  long countInLastLevel(Table table) {
    return Long.parseLong(text(table, "rocksdb.num-files-at-level" + LAST_LEVEL));
  }

  String text(Table table, String property) {
    try {
      return database.rocks().getProperty(database.family(table), property);
    } catch (RocksDBException e) {
      throw database.fail(e);
    }
  }

  long property(Table table, String name) {
    try {
      return database.rocks().getLongProperty(database.family(table), name);
    } catch (RocksDBException e) {
      throw database.fail(e);
    }
  }

  /**
   * Merges a table's files into its last level, blocking.
   *
   * @return false if it was cut short, as by a full disk. A failure that matters is thrown by the
   *     next write, like that of any compaction
   */
  boolean compact(Table table) {
    return compact(table, null, null, compactOptions);
  }

  /** Frees the space of a key space's deleted rows, blocking. */
  void free(KeySpace space) {
    for (Table table : Table.values()) {
      compact(table, space.prefix(), space.end(), compactOptions);
    }
  }

  /** Like {@link #compact}, but it rewrites the last level even where nothing comes down to it. */
  boolean rewrite(Table table) {
    return compact(table, null, null, rewriteOptions);
  }

  /** Returns false if they could not be recorded, as on a full disk. */
  boolean setOptions(Table table, MutableColumnFamilyOptions options) {
    try {
      database.rocks().setOptions(database.family(table), options);
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  private boolean compact(
      Table table, byte @Nullable [] from, byte @Nullable [] to, CompactRangeOptions options) {
    try {
      database.writeNothing(); // It begins with a flush; see Database.flush for why that matters.
      database.rocks().compactRange(database.family(table), from, to, options);
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  /** One compaction rewrites all of level 0, so ingested files must not pile up there. */
  void compactIfLevel0IsOvergrown(Table table, KeySpace space) {
    LevelMetaData level = levels(table).getFirst();
    if (level.files().size() >= MOST_FILES_IN_LEVEL_0 || level.size() > compactionRoomBytes()) {
      compact(table, space.prefix(), space.end(), compactOptions);
    }
  }

  void cancelCompactions() {
    compactOptions.setCanceled(true);
    rewriteOptions.setCanceled(true);
  }

  /** Returns how much one compaction may write. */
  long compactionRoomBytes() {
    try {
      return Space.of(directory).freeBytes() / COMPACTION_SHARE;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.viewq.storage.store;

import io.viewq.dispatch.store.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** The space that the tables take, and the compactions that are asked for to get it back. */
final class TableFiles {
  /** Short of the number at which RocksDB slows writes. */
  private static final int MOST_FILES_IN_LEVEL_0 = 32;

  /** What one compaction may write of the free space. It frees nothing until it is done. */
  private static final int COMPACTION_SHARE = 4;

  private final Database database;
  private final RocksTuning tuning;
  private final FileStore fileSystem;
  private final CompactRangeOptions compactOptions;
  private final CompactRangeOptions rewriteOptions;

  TableFiles(Database database, RocksTuning tuning, FileStore fileSystem) {
    this.database = database;
    this.tuning = tuning;
    this.fileSystem = fileSystem;
    this.compactOptions = tuning.compactions();
    this.rewriteOptions =
        tuning
            .compactions()
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
  }

  /** Returns the size of a table's files, leaving out those that only wait to be deleted. */
  long fileBytes(Table table) {
    return property(table, "rocksdb.live-sst-files-size") + blobBytes(table);
  }

  long blobBytes(Table table) {
    return property(table, "rocksdb.live-blob-file-size");
  }

  /** Returns how much of that compactions have found to be deleted. */
  long deadBlobBytes(Table table) {
    return property(table, "rocksdb.live-blob-file-garbage-size");
  }

  /** Estimates a key space's part of a table's blobs, by its part of their keys. */
  long blobBytes(Table table, KeySpace space) {
    double keyBytes = Math.max(1, property(table, "rocksdb.live-sst-files-size"));
    return (long) (blobBytes(table) * Math.min(1, keyedBytes(table, space) / keyBytes));
  }

  /** Estimates the size of a key space's part of a table's files, but for blobs. */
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

  long memtableBytes(Table table) {
    return property(table, "rocksdb.cur-size-all-mem-tables");
  }

  /** Whether nothing has been written to the table since it was last flushed. */
  boolean isIdle(Table table) {
    return property(table, "rocksdb.num-entries-active-mem-table") == 0;
  }

  long estimateRows(Table table) {
    return property(table, "rocksdb.estimate-num-keys");
  }

  /** Whether the table is more than one compaction's work. */
  boolean isLarge(Table table) {
    return fileBytes(table) > tuning.compactionBytes();
  }

  List<LevelMetaData> levels(Table table) {
    return database.rocks().getColumnFamilyMetaData(database.family(table)).levels();
  }

  private long property(Table table, String name) {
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

  /**
   * Like {@link #compact}, but it also moves the live blobs out of as many of the oldest files as
   * the disk has room for. Were that left on, every compaction of the keys would move blobs.
   */
  boolean compactBlobs(Table table) {
    long roomBytes = usableBytes() / COMPACTION_SHARE;
    double files = Math.max(1, roomBytes / tuning.blobFileBytes()) + 0.5; // RocksDB rounds down.
    double oldest =
        blobBytes(table) - deadBlobBytes(table) <= roomBytes
            ? 1
            : Math.min(1, files / property(table, "rocksdb.num-blob-files"));
    boolean isDone = moveBlobsOf(table, oldest) && compact(table, null, null, rewriteOptions);
    return moveBlobsOf(table, 0) && isDone;
  }

  private boolean moveBlobsOf(Table table, double oldestFiles) {
    try {
      database
          .rocks()
          .setOptions(
              database.family(table),
              MutableColumnFamilyOptions.builder()
                  .setEnableBlobGarbageCollection(oldestFiles > 0)
                  .setBlobGarbageCollectionAgeCutoff(oldestFiles)
                  .build());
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
    if (level.files().size() >= MOST_FILES_IN_LEVEL_0
        || level.size() > usableBytes() / COMPACTION_SHARE) {
      compact(table, space.prefix(), space.end(), compactOptions);
    }
  }

  void cancelCompactions() {
    compactOptions.setCanceled(true);
    rewriteOptions.setCanceled(true);
  }

  private long usableBytes() {
    try {
      return fileSystem.getUsableSpace();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

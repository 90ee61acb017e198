package io.viewq.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.viewq.dispatch.store.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The open RocksDB. Its failures go to the node, which stops, and are then thrown to the caller. A
 * failure in a background flush or compaction is thrown by the next write or flush.
 */
final class Database implements AutoCloseable {
  private static final Duration DISK_FULL_PAUSE = Duration.ofMillis(100);
  private static final Duration FLUSH_POLL = Duration.ofMillis(2);

  private static final int FILES_PER_INGEST = 8;

  /** Short of the number at which RocksDB slows writes. */
  private static final int MOST_FILES_IN_LEVEL_0 = 32;

  /** What one compaction may write of the free space. It frees nothing until it is done. */
  private static final int COMPACTION_SHARE = 4;

  /** A call into RocksDB. */
  interface Call {
    void run() throws RocksDBException;
  }

  private final RocksTuning tuning;
  private final RocksDB rocks;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final Map<Table, ColumnFamilyHandle> families = new EnumMap<>(Table.class);
  private final WriteOptions writeOptions;
  private final FlushOptions flushOptions;
  private final Path incoming;
  private final FileStore fileSystem;
  private final Map<Table, Options> fileOptions = new EnumMap<>(Table.class);
  private final EnvOptions fileWrites;
  private final IngestExternalFileOptions ingestOptions;
  private final CompactRangeOptions compactOptions;
  private final CompactRangeOptions rewriteOptions;
  private final LongAdder incomingBytes = new LongAdder();
  private final Consumer<Throwable> failed;
  private volatile LongPredicate hasRoomForSnapshot = _ -> true;
  private volatile boolean closing;

  Database(Path directory, boolean create, long memoryBytes, Consumer<Throwable> failed)
      throws IOException {
    NativeLibrary.load();
    this.failed = failed;
    incoming = directory.resolve("incoming");
    fileSystem = Files.getFileStore(directory);
    tuning = new RocksTuning(memoryBytes, fileSystem.getTotalSpace());
    writeOptions = tuning.writes();
    flushOptions = tuning.own(new FlushOptions()).setWaitForFlush(true);
    compactOptions = tuning.compactions();
    rewriteOptions =
        tuning
            .compactions()
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
    // A store of release 0.1.0 lacks the families that came later.
    DBOptions options =
        tuning.database().setCreateIfMissing(create).setCreateMissingColumnFamilies(true);
    options.setLogger(tuning.own(new RocksLogger()));
    fileWrites = tuning.own(new EnvOptions(options));
    ingestOptions = tuning.own(new IngestExternalFileOptions()).setMoveFiles(true);
    List<ColumnFamilyDescriptor> descriptors = descriptors(tuning);
    try {
      rocks = RocksDB.open(options, directory.toString(), descriptors, handles);
    } catch (RocksDBException e) {
      tuning.close();
      throw RocksErrors.translate(e);
    }
    int place = 1;
    for (Table table : Table.values()) {
      families.put(table, handles.get(place));
      fileOptions.put(
          table, tuning.own(new Options(options, descriptors.get(place++).getOptions())));
    }
  }

  long bytesWritten() {
    return tuning.bytesWritten();
  }

  /**
   * Goes by the bytes that compactions must rewrite to bring every level within its size. The files
   * in level 0 tell little, since RocksDB merges those with each other when it cannot keep up.
   */
  boolean isBehind() {
    try {
      return rocks.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes")
          > tuning.maxDebtBytes();
    } catch (RocksDBException e) {
      throw fail(e);
    }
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
      return rocks
          .getApproximateSizes(
              family(table), List.of(new Range(from, to)), SizeApproximationFlag.INCLUDE_FILES)[0];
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
    return rocks.getColumnFamilyMetaData(family(table)).levels();
  }

  private long property(Table table, String name) {
    try {
      return rocks.getLongProperty(family(table), name);
    } catch (RocksDBException e) {
      throw fail(e);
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
      rocks.setOptions(
          family(table),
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
    try (WriteBatch nothing = new WriteBatch()) {
      rocks.write(writeOptions, nothing); // It begins with a flush; see flush for why that matters.
      rocks.compactRange(family(table), from, to, options);
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  /** Returns the size of a table file. */
  long targetFileBytes() {
    return tuning.fileBytes();
  }

  private static List<ColumnFamilyDescriptor> descriptors(RocksTuning tuning) {
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    descriptors.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, tuning.catalog()));
    for (Table table : Table.values()) {
      descriptors.add(
          new ColumnFamilyDescriptor(table.name().getBytes(UTF_8), tuning.table(table)));
    }
    return descriptors;
  }

  RocksDB rocks() {
    return rocks;
  }

  ColumnFamilyHandle family(Table table) {
    return requireNonNull(families.get(table));
  }

  byte @Nullable [] get(Table table, byte[] key) {
    try {
      return rocks.get(family(table), key);
    } catch (RocksDBException e) {
      throw fail(e);
    }
  }

  /** Applies what the writer adds, waiting for as long as the disk is full. */
  void write(Consumer<AtomicWrite> writer) {
    try (WriteBatch batch = new WriteBatch()) {
      writer.accept(new AtomicWrite(this, batch));
      outwaitFullDisk(() -> rocks.write(writeOptions, batch));
    }
  }

  /** Returns the directory for files that are still to be ingested. */
  Path incoming() {
    return incoming;
  }

  /** Makes that directory, and deletes what an earlier run left in it. */
  void clearIncoming() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Files.createDirectories(incoming))) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  void takeSnapshotsWhile(LongPredicate hasRoom) {
    hasRoomForSnapshot = hasRoom;
  }

  /**
   * Counts bytes that are about to be written to that directory, and returns false instead if the
   * disk should take no more of their snapshot.
   */
  boolean takeIncoming(long bytes, long bytesSoFar) {
    if (!hasRoomForSnapshot.test(bytesSoFar)) {
      return false;
    }
    incomingBytes.add(bytes);
    return true;
  }

  /** Counts all that {@link #takeIncoming} has allowed. */
  long incomingBytes() {
    return incomingBytes.sum();
  }

  SstFileWriter newFileWriter(Table table) {
    return new SstFileWriter(fileWrites, requireNonNull(fileOptions.get(table)));
  }

  /**
   * Moves a key space's sorted files into a table, durably, waiting for as long as the disk is
   * full. They often land in level 0, all of which one compaction rewrites. So they go a few at a
   * time.
   */
  void ingest(Table table, KeySpace space, List<Path> files) {
    for (int from = 0; from < files.size(); from += FILES_PER_INGEST) {
      List<String> names =
          files.stream().skip(from).limit(FILES_PER_INGEST).map(Path::toString).toList();
      outwaitFullDisk(() -> rocks.ingestExternalFile(family(table), names, ingestOptions));
      if (isLevel0Overgrown(table)) {
        compact(table, space.prefix(), space.end(), compactOptions);
      }
    }
  }

  private boolean isLevel0Overgrown(Table table) {
    LevelMetaData level = levels(table).getFirst();
    return level.files().size() >= MOST_FILES_IN_LEVEL_0
        || level.size() > usableBytes() / COMPACTION_SHARE;
  }

  private long usableBytes() {
    try {
      return fileSystem.getUsableSpace();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes all writes so far durable, waiting for as long as the disk is full. */
  void flush() {
    long sequence = rocks.getLatestSequenceNumber();
    try (WriteBatch nothing = new WriteBatch()) {
      outwaitFullDisk(
          () -> {
            // An empty write fails until RocksDB has resumed. Asking for flushes instead would keep
            // it from resuming: each is queued, and it first waits a second for every one of them.
            rocks.write(writeOptions, nothing);
            rocks.flush(flushOptions, handles);
            while (!isFlushedTo(sequence)) {
              LockSupport.parkNanos(FLUSH_POLL.toNanos());
              rocks.write(writeOptions, nothing); // Throws if the flush has failed.
            }
          });
    }
  }

  /**
   * RocksDB's own wait for an atomic flush pairs the families with each other's memtable numbers,
   * so it can end with an earlier flush. Every write changes the catalog, whose family therefore
   * speaks for all: it has nothing left to flush, or has a file that is new enough.
   */
  private boolean isFlushedTo(long sequence) throws RocksDBException {
    return rocks.getLongProperty("rocksdb.num-immutable-mem-table") == 0
        || rocks.getColumnFamilyMetaData().levels().stream()
            .flatMap(level -> level.files().stream())
            .anyMatch(file -> file.largestSeqno() >= sequence);
  }

  private void outwaitFullDisk(Call call) {
    while (true) {
      try {
        call.run();
        return;
      } catch (RocksDBException e) {
        if (!RocksErrors.isDiskFull(e.getStatus())
            || closing
            || Thread.currentThread().isInterrupted()) {
          throw fail(e);
        }
        LockSupport.parkNanos(DISK_FULL_PAUSE.toNanos());
      }
    }
  }

  /** Tells the node of a failure, and returns it to be thrown. */
  UncheckedIOException fail(RocksDBException cause) {
    IOException failure = RocksErrors.translate(cause);
    if (!closing) {
      failed.accept(failure);
    }
    return new UncheckedIOException(failure);
  }

  /** Makes the calls that wait for disk space give up. */
  void beginClosing() {
    closing = true;
    compactOptions.setCanceled(true);
    rewriteOptions.setCanceled(true);
  }

  @Override
  public void close() {
    rocks.close();
    tuning.close();
  }
}

package io.viewq.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.viewq.rows.Table;
import io.viewq.storage.disk.CopyRoom;
import io.viewq.storage.disk.Space;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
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
  private final Map<Table, Options> fileOptions = new EnumMap<>(Table.class);
  private final Set<Table> blobTables = EnumSet.noneOf(Table.class);
  private final EnvOptions fileWrites;
  private final IngestExternalFileOptions ingestOptions;
  private final TableFiles files;
  private final List<BlobStart> blobStarts;
  private final Map<Table, BlobCache> blobCaches = BlobCache.byTable(StoreMemory.blobCacheBytes());
  private final BlobCache filterCache = BlobCache.ofFilters(StoreMemory.blobCacheBytes());
  private final ReadTimes blobReads = new ReadTimes();

  private final LongAdder incomingBytes = new LongAdder();
  private final Consumer<Throwable> failed;

  /** After a refused write, RocksDB resumes only once the file system shows it free space. */
  private final boolean canResume;

  private volatile LongPredicate hasRoomForSnapshot = _ -> true;
  private volatile BooleanSupplier hasAmpleRoom = () -> true;
  private volatile CopyRoom copyRoom = CopyRoom.unlimited();
  private volatile boolean closing;

  Database(Path directory, boolean create, long memoryBytes, Consumer<Throwable> failed)
      throws IOException {
    NativeLibrary.load();
    this.failed = failed;
    canResume = Space.isCounted(directory);
    incoming = directory.resolve("incoming");
    tuning = new RocksTuning(memoryBytes, Space.of(directory).totalBytes());
    writeOptions = tuning.writes();
    flushOptions = tuning.own(new FlushOptions()).setWaitForFlush(true);
    files = new TableFiles(this, tuning, directory);
    long smallBytes = tuning.smallBlobFileBytes();
    blobStarts =
        List.of(
            new BlobStart(files, Table.RUNS, smallBytes),
            // These are not compressed, and most of their files do not last.
            new BlobStart(files, Table.HASHES, smallBytes / 2),
            // Finished tasks compress best, and stay longest.
            new BlobStart(files, Table.ARCHIVE, 4 * smallBytes));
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
      ColumnFamilyOptions family = descriptors.get(place++).getOptions();
      fileOptions.put(table, tuning.own(new Options(options, family)));
      if (family.enableBlobFiles()) {
        blobTables.add(table);
      }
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

  TableFiles files() {
    return files;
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
    BlobCache blobs = cacheOf(table);
    return blobs == null ? read(table, key) : get(blobs, key);
  }

  byte @Nullable [] get(BlobCache blobs, byte[] key) {
    byte[] row = blobs.getIfPresent(key);
    if (row != null) {
      return row;
    }
    return blobs.keepsAllReads ? fetch(blobs, key) : read(blobs.table, key);
  }

  /** Like {@link #get}, and leaves the row in its table's cache, if there is one. */
  byte @Nullable [] fetch(Table table, byte[] key) {
    BlobCache blobs = cacheOf(table);
    return blobs == null ? read(table, key) : fetch(blobs, key);
  }

  byte @Nullable [] fetch(BlobCache blobs, byte[] key) {
    return blobs.get(key, () -> read(blobs.table, key));
  }

  BlobCache filterCache() {
    return filterCache;
  }

  @Nullable BlobCache cacheOf(Table table) {
    return blobCaches.get(table);
  }

  /** Whether reading a blob ahead, into its {@link BlobCache}, is worth another thread's work. */
  boolean areBlobsSlow() {
    return blobReads.areSlow();
  }

  private byte @Nullable [] read(Table table, byte[] key) {
    try {
      if (cacheOf(table) == null) {
        return rocks.get(family(table), key);
      }
      long startNanos = ReadTimes.waitedNanos();
      byte[] row = rocks.get(family(table), key);
      if (row != null) {
        blobReads.note(ReadTimes.waitedNanos() - startNanos);
      }
      return row;
    } catch (RocksDBException e) {
      throw fail(e);
    }
  }

  /** Fails unless RocksDB takes writes. A compaction or flush that is asked for must follow it. */
  void writeNothing() throws RocksDBException {
    try (WriteBatch nothing = new WriteBatch()) {
      rocks.write(writeOptions, nothing);
    }
  }

  /** Applies what the writer adds, waiting for as long as the disk is full. */
  void write(Consumer<AtomicWrite> writer) {
    write(/* expectedBytes= */ 0, writer);
  }

  /**
   * The same for a large write, whose batch would otherwise be copied each time that it doubled.
   */
  void write(long expectedBytes, Consumer<AtomicWrite> writer) {
    int roomBytes = Math.clamp(expectedBytes + expectedBytes / 16, 0, Integer.MAX_VALUE);
    try (WriteBatch batch = new WriteBatch(roomBytes)) {
      AtomicWrite write = new AtomicWrite(this, batch);
      writer.accept(write);
      outwaitFullDisk(() -> rocks.write(writeOptions, batch));
      write.cacheChanges.forEach(Runnable::run);
    }
  }

  /**
   * Applies a write to a key space that nobody has read yet. It waits until flushes have caught up,
   * so that RocksDB never holds up the other writes, but it does not wait out a full disk.
   */
  void writeAtFlushPace(Consumer<AtomicWrite> writer) throws RocksDBException {
    blobStarts.forEach(BlobStart::prepareSnapshot);
    try (WriteBatch batch = new WriteBatch()) {
      writer.accept(new AtomicWrite(this, batch));
      while (rocks.getLongProperty("rocksdb.num-immutable-mem-table") >= RocksTuning.FLUSHES) {
        LockSupport.parkNanos(FLUSH_POLL.toNanos());
        writeNothing(); // Throws if a flush has failed.
      }
      rocks.write(writeOptions, batch);
    }
  }

  /** Whether the table keeps its large values in blob files. */
  boolean hasBlobs(Table table) {
    return blobTables.contains(table);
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

  void takeSnapshotsWhile(LongPredicate hasRoom, BooleanSupplier hasAmpleRoom) {
    this.hasRoomForSnapshot = hasRoom;
    this.hasAmpleRoom = hasAmpleRoom;
  }

  void setCopyRoom(CopyRoom room) {
    copyRoom = room;
  }

  CopyRoom copyRoom() {
    return copyRoom;
  }

  /** Whether the disk could spare what a snapshot has taken so far until compactions free it. */
  boolean hasAmpleRoom() {
    return hasAmpleRoom.getAsBoolean();
  }

  /**
   * Counts a snapshot's bytes that are about to be stored, and returns false instead if the disk
   * should take no more of it.
   */
  boolean takeIncoming(long bytes, long bytesSoFar) {
    if (!hasRoomForSnapshot.test(bytesSoFar)) {
      return false;
    }
    countIncoming(bytes);
    return true;
  }

  void countIncoming(long bytes) {
    incomingBytes.add(bytes);
  }

  /** Counts all that snapshots and copies have brought in. */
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
      files().compactIfLevel0IsOvergrown(table, space);
    }
  }

  /** Makes all writes so far durable, waiting for as long as the disk is full. */
  void flush() {
    long sequence = rocks.getLatestSequenceNumber();
    blobStarts.forEach(BlobStart::prepareFlush);
    outwaitFullDisk(
        () -> {
          // An empty write fails until RocksDB has resumed. Asking for flushes instead would keep
          // it from resuming: each is queued, and it first waits a second for every one of them.
          writeNothing();
          rocks.flush(flushOptions, handles);
          while (!isFlushedTo(sequence)) {
            LockSupport.parkNanos(FLUSH_POLL.toNanos());
            writeNothing(); // Throws if the flush has failed.
          }
        });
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
            || !canResume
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

  boolean isClosing() {
    return closing;
  }

  /** Makes the calls that wait for disk space give up. */
  void beginClosing() {
    closing = true;
    files.cancelCompactions();
  }

  @Override
  public void close() {
    rocks.close();
    tuning.close();
  }
}

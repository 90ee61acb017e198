package io.viewq.storage.store;

import com.sun.management.UnixOperatingSystemMXBean;
import io.viewq.rows.Table;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.RateLimiter;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/** RocksDB's options, and the native objects behind them, which must outlive the database. */
final class RocksTuning implements AutoCloseable {
  /** Memtables that are flushed at once. Compression holds each flush to about 100 MB/s. */
  static final int FLUSHES = 4;

  private static final long MIB = 1 << 20;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final double MEMTABLE_BLOOM_RATIO = 0.02;
  private static final double INDEX_SHARE_OF_CACHE = 0.5;

  /**
   * Below the size from which the launcher has {@code malloc} map each block anew. Faulting those
   * pages in was half of the cost of a write to the store.
   */
  private static final long MEMTABLE_BLOCK_BYTES = 128 << 10;

  private static final int MAX_OPEN_FILES = 4096;
  private static final int MIN_RESULT_BLOB_BYTES = 512;

  /** A blob costs about 60 bytes more, but a value that stays by its key is compacted with it. */
  private static final int MIN_BLOB_BYTES = 128;

  private static final long SMALL_BLOB_FILE_BYTES = 2 * MIB;

  /** At a flush every five seconds, a table that takes little makes a blob file every 80. */
  private static final int FLUSHES_PER_BLOB_FILE = 16;

  /**
   * The level after 0 is rewritten whole each time, and keys without their values are small. So in
   * a table with blobs it is only this part of a file.
   */
  private static final int KEY_LEVEL_SHARE = 4;

  // A compaction of level 0 rewrites all of the next level, however small the flushes were, but
  // each of its files costs a look-up one more filter. Large flushes are compacted by their size.
  private static final int ROW_FLUSHES_PER_COMPACTION = 8;
  private static final int INDEX_FLUSHES_PER_COMPACTION = 12;

  /** Each read after a range delete sorts all of the memtable's range deletes again. */
  private static final int MAX_MEMTABLE_RANGE_DELETES = 2048;

  /**
   * Twice RocksDB's default for level 0. A bulk load flushes 15 files during one compaction, and a
   * rebuild ingests as many. Slowed writes hold up the apply threads, and so the devices.
   */
  private static final int FILES_THAT_SLOW_WRITES = 40;

  /**
   * A flush or a compaction needs room for its output before it frees anything. So on a small disk
   * files are small, and all that is sized by them stays well within the disk's reserve.
   */
  private static final int FILES_PER_DISK = 512;

  private static final long MAX_FILE_BYTES = 64 * MIB;
  private static final int FILES_PER_MEMTABLE = 2;
  private static final int FILES_IN_FIRST_LEVEL = 4;
  private static final int COMPACTIONS_PER_DISK = 64;
  private static final long MAX_COMPACTION_BYTES = 1024 * MIB;

  /** So 2 GiB by default, which is several seconds' work. */
  private static final int DEBT_BYTES_PER_MEMORY_BYTE = 4;

  /** The same on a large disk, and 1/16 of a small one. */
  private static final int FILES_OF_DEBT = 32;

  /** On a quiet node, deletes reach the rows that they cover after about this long. */
  private static final long MAX_FILE_AGE_SECONDS = 3600;

  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
  private final long memoryBytes;
  private final long fileBytes;
  private final long compactionBytes;
  private final Cache cache;

  /** Its rate is beyond any disk's: it only counts. */
  private final RateLimiter meter = own(new RateLimiter(1L << 40));

  /** Memtables, indexes, filters and blocks are all charged to one cache of this size. */
  RocksTuning(long memoryBytes, long diskBytes) {
    this.fileBytes = Math.clamp(diskBytes / FILES_PER_DISK, 64 << 10, MAX_FILE_BYTES);
    this.compactionBytes =
        Math.clamp(diskBytes / COMPACTIONS_PER_DISK, fileBytes, MAX_COMPACTION_BYTES);
    this.memoryBytes = memoryBytes;
    this.cache = own(new LRUCache(memoryBytes, -1, false, INDEX_SHARE_OF_CACHE));
  }

  <T extends AbstractNativeReference> T own(T object) {
    owned.push(object);
    return object;
  }

  long bytesWritten() {
    return meter.getTotalBytesThrough();
  }

  /** Returns how much compaction may be outstanding before bulk loads are slowed. */
  long maxDebtBytes() {
    return Math.min(DEBT_BYTES_PER_MEMORY_BYTE * memoryBytes, FILES_OF_DEBT * fileBytes);
  }

  /** Returns the size of a table file, and of a full blob file. */
  long fileBytes() {
    return fileBytes;
  }

  /** Returns the size that a table's blob files should at least have on average. */
  long smallBlobFileBytes() {
    return Math.min(SMALL_BLOB_FILE_BYTES, fileBytes / KEY_LEVEL_SHARE);
  }

  /** Returns options for compactions that run beside RocksDB's own, and that closing can cancel. */
  CompactRangeOptions compactions() {
    CompactRangeOptions options =
        own(new CompactRangeOptions()).setExclusiveManualCompaction(false).setAllowWriteStall(true);
    options.setCanceled(false); // Makes the flag that closing sets.
    return options;
  }

  /** Returns the most that one compaction reads, but for those of level 0. */
  long compactionBytes() {
    return compactionBytes;
  }

  /** Half of the eighth that a node keeps from its clients, who could else make a write fail. */
  private static int maxOpenFiles() {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    return (int) Math.min(MAX_OPEN_FILES, system.getMaxFileDescriptorCount() / 16);
  }

  @SuppressWarnings("deprecation") // One number for all jobs gives flushes only a quarter of them.
  DBOptions database() {
    int cores = Runtime.getRuntime().availableProcessors();
    return own(new DBOptions())
        // There is no write-ahead log, so only this keeps the tables and the checkpoints in step.
        .setAtomicFlush(true)
        .setWriteBufferManager(own(new WriteBufferManager(memoryBytes / 2, cache)))
        .setMaxBackgroundFlushes(Math.min(cores, FLUSHES))
        .setMaxBackgroundCompactions(Math.clamp(cores / 2 - 1, 1, 5))
        .setMaxOpenFiles(maxOpenFiles())
        // Each flush adds to the manifest, and a start replays it twice, at 80 ms a MiB. RocksDB
        // raises this limit by itself to several times what the list of the live files takes.
        .setMaxManifestFileSize(Math.min(fileBytes, MIB))
        .setManifestPreallocationSize(MIB / 4)
        // A flush that wrote all its pages at once would hold up the log's syncs.
        .setBytesPerSync(MIB)
        // Otherwise that only starts the writing, and the disk's queue can grow to seconds.
        .setStrictBytesPerSync(true)
        .setRateLimiter(meter)
        // While compaction is behind. By default it would be the meter's rate, and no brake.
        .setDelayedWriteRate(64 * MIB)
        .setAvoidUnnecessaryBlockingIO(true)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0);
  }

  /**
   * The log makes writes durable. Never set {@code memtableInsertHintPerBatch}: with it, concurrent
   * batches that mix puts and range deletions corrupt the memtable, and reads silently go wrong.
   */
  WriteOptions writes() {
    return own(new WriteOptions()).setDisableWAL(true);
  }

  ColumnFamilyOptions catalog() {
    return family(blocks(4));
  }

  ColumnFamilyOptions table(Table table) {
    return switch (table) {
      case ROWS ->
          filtered(blocks(4)).setLevel0FileNumCompactionTrigger(ROW_FLUSHES_PER_COMPACTION);
      // Pages repeat their tasks' ids, and only entropy coding shrinks random ones.
      case INDEXES ->
          filtered(blocks(4))
              .setLevel0FileNumCompactionTrigger(INDEX_FLUSHES_PER_COMPACTION)
              .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION);
      case FINISHED -> filtered(blocks(16));
      // Blobs are written once. They expire in the order of their writing, so whole files die
      // together, and compaction only ever moves the keys.
      case RESULTS ->
          withBlobs(family(blocks(4)), CompressionType.LZ4_COMPRESSION)
              .setMinBlobSize(MIN_RESULT_BLOB_BYTES)
              .setLevel0FileNumCompactionTrigger(2);
      // Ids are hexadecimal or decimal, and only entropy coding shrinks those.
      case RUNS, ARCHIVE -> withLastingBlobs(CompressionType.ZSTD_COMPRESSION);
      // These come in bursts, which would be over before a BlobStart had noticed them.
      case PAYLOADS ->
          withLastingBlobs(CompressionType.LZ4_COMPRESSION).setBlobFileStartingLevel(0);
      case HASHES -> withLastingBlobs(CompressionType.NO_COMPRESSION);
    };
  }

  /** Indexes and filters are partitioned, so only the parts in use take memory. */
  private BlockBasedTableConfig blocks(int kibibytes) {
    return new BlockBasedTableConfig()
        .setFormatVersion(StoreFormat.TABLE_VERSION)
        .setChecksumType(StoreFormat.CHECKSUM)
        .setBlockCache(cache)
        .setBlockSize(kibibytes * 1024L)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private ColumnFamilyOptions withBlobs(ColumnFamilyOptions family, CompressionType compression) {
    return family
        .setEnableBlobFiles(true)
        .setBlobFileSize(fileBytes)
        .setBlobCompressionType(compression);
  }

  /**
   * For values that may stay for weeks, so that a file for each flush would be too many. They wait
   * in level 0 unless {@link BlobStart} says otherwise, and filters spare look-ups its many files.
   */
  private ColumnFamilyOptions withLastingBlobs(CompressionType compression) {
    ColumnFamilyOptions base =
        compression == CompressionType.ZSTD_COMPRESSION
            ? atCompressionLevelOne()
            : new ColumnFamilyOptions();
    return withBlobs(withFilters(base, blocks(4)), compression)
        .setMinBlobSize(MIN_BLOB_BYTES)
        .setBlobFileStartingLevel(1)
        // Were they alike, RocksDB could move level 0's files down as they are, values and all.
        .setCompressionPerLevel(List.of(compression, CompressionType.LZ4_COMPRESSION))
        .setLevel0FileNumCompactionTrigger(FLUSHES_PER_BLOB_FILE)
        .setMaxBytesForLevelBase(fileBytes / KEY_LEVEL_SHARE);
  }

  /** For tables in which many look-ups miss. */
  private ColumnFamilyOptions filtered(BlockBasedTableConfig blocks) {
    return withFilters(new ColumnFamilyOptions(), blocks)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_RATIO);
  }

  private ColumnFamilyOptions withFilters(ColumnFamilyOptions base, BlockBasedTableConfig blocks) {
    return family(
            base,
            blocks
                .setFilterPolicy(own(new BloomFilter(BLOOM_BITS_PER_KEY)))
                .setPartitionFilters(true))
        .setLevel0SlowdownWritesTrigger(FILES_THAT_SLOW_WRITES)
        .setLevel0StopWritesTrigger(FILES_THAT_SLOW_WRITES + FILES_THAT_SLOW_WRITES / 2);
  }

  /**
   * Zstandard's default level, 3, is slower and shrinks ids no further. Other tables must not have
   * this, since at any positive level LZ4 takes its slow method.
   */
  private static ColumnFamilyOptions atCompressionLevelOne() {
    Properties levels = new Properties();
    levels.setProperty("compression_opts", "{level=1}");
    levels.setProperty("blob_compression_opts", "{level=1}"); // The Java binding has no setter.
    return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(levels);
  }

  private ColumnFamilyOptions family(BlockBasedTableConfig blocks) {
    return family(new ColumnFamilyOptions(), blocks);
  }

  private ColumnFamilyOptions family(ColumnFamilyOptions base, BlockBasedTableConfig blocks) {
    return own(base)
        .setTableFormatConfig(blocks)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setWriteBufferSize(Math.min(memoryBytes / 2 / FLUSHES, FILES_PER_MEMTABLE * fileBytes))
        .setArenaBlockSize(MEMTABLE_BLOCK_BYTES)
        .setTargetFileSizeBase(fileBytes)
        .setMaxBytesForLevelBase(FILES_IN_FIRST_LEVEL * fileBytes)
        .setMaxCompactionBytes(compactionBytes)
        // RocksDB slows writes once all but one wait for their flushes.
        .setMaxWriteBufferNumber(FLUSHES + 2)
        .setMemtableMaxRangeDeletions(MAX_MEMTABLE_RANGE_DELETES)
        .setTtl(MAX_FILE_AGE_SECONDS);
  }

  @Override
  public void close() {
    while (!owned.isEmpty()) {
      owned.pop().close();
    }
  }
}

package io.viewq.storage.store;

import io.viewq.dispatch.store.Table;
import java.time.Duration;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sizes the upper levels of {@link Table#ROWS} to what is being written. Each compaction out of
 * level 0 rewrites the whole next level, so that level should be small while flushes are. But a
 * bulk load overflows a small one at once, and then has the level below rewritten each time too.
 */
final class CompactionGear {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionGear.class);

  /** Devices at their peak write a few MiB of rows a second, and a bulk load a hundred. */
  private static final long BULK_BYTES_PER_SECOND = 16 << 20;

  /** Flushes that come closer together than this are judged with the next. */
  private static final Duration SHORTEST_PERIOD = Duration.ofSeconds(1);

  private enum Gear {
    /** RocksDB's defaults, with which it opens. */
    USUAL(4, 256L << 20),
    BULK(8, 2L << 30);

    final int filesInLevelZero;
    final long nextLevelBytes;

    Gear(int filesInLevelZero, long nextLevelBytes) {
      this.filesInLevelZero = filesInLevelZero;
      this.nextLevelBytes = nextLevelBytes;
    }
  }

  private final Database database;
  private Gear gear = Gear.USUAL;
  private long reviewedNanos = System.nanoTime();

  CompactionGear(Database database) {
    this.database = database;
  }

  /** For one thread, before each flush. */
  void review() {
    Duration period = Duration.ofNanos(System.nanoTime() - reviewedNanos);
    if (period.compareTo(SHORTEST_PERIOD) < 0) {
      return;
    }
    reviewedNanos += period.toNanos();
    long bytesPerSecond = 1_000 * database.rowBytesPut().sumThenReset() / period.toMillis();
    Gear wanted = bytesPerSecond < BULK_BYTES_PER_SECOND ? Gear.USUAL : Gear.BULK;
    if (wanted != gear) {
      shiftTo(wanted);
    }
  }

  private void shiftTo(Gear wanted) {
    gear = wanted;
    try {
      database
          .rocks()
          .setOptions(
              database.family(Table.ROWS),
              MutableColumnFamilyOptions.builder()
                  .setLevel0FileNumCompactionTrigger(wanted.filesInLevelZero)
                  .setMaxBytesForLevelBase(wanted.nextLevelBytes)
                  .build());
    } catch (RocksDBException e) {
      // RocksDB also writes its options to a file, which a full disk refuses. Nothing reads that.
      LOG.warn("the store could not record a change of its levels' sizes: {}", e.getMessage());
    }
  }
}

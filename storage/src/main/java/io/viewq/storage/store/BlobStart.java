package io.viewq.storage.store;

import io.viewq.rows.Table;
import org.rocksdb.MutableColumnFamilyOptions;

/**
 * Chooses where a table's large values go into blob files. If flushes do it, a value is written
 * only once, but each flush makes a file. So while they are small, the values wait in level 0, and
 * its compaction makes one file for many flushes.
 */
final class BlobStart {
  /** A smaller flush counts as this part of the mean. A larger one replaces it. */
  private static final int FLUSH_SHARE = 8;

  private final TableFiles files;
  private final Table table;
  private final long smallFlushBytes;
  private long meanFlushBytes;
  private boolean isAtFlush;

  BlobStart(TableFiles files, Table table, long smallFlushBytes) {
    this.files = files;
    this.table = table;
    this.smallFlushBytes = smallFlushBytes;
  }

  synchronized void prepareFlush() {
    long flushBytes = files.memtableBytes(table);
    meanFlushBytes =
        Math.max(flushBytes, meanFlushBytes + (flushBytes - meanFlushBytes) / FLUSH_SHARE);
    choose();
  }

  /** A snapshot fills memtables at once, and RocksDB flushes those without being asked. */
  synchronized void prepareSnapshot() {
    meanFlushBytes = Math.max(meanFlushBytes, 3 * smallFlushBytes);
    choose();
  }

  /** A change costs a sync, so it takes twice as much to turn it on as off. */
  private void choose() {
    if (isAtFlush ? meanFlushBytes < smallFlushBytes : meanFlushBytes > 2 * smallFlushBytes) {
      isAtFlush = !isAtFlush;
      // On a full disk it takes effect all the same, and is only not recorded.
      files.setOptions(
          table,
          MutableColumnFamilyOptions.builder().setBlobFileStartingLevel(isAtFlush ? 0 : 1).build());
    }
  }
}

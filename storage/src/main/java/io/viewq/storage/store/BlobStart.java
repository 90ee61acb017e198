package io.viewq.storage.store;

import io.viewq.dispatch.store.Table;
import org.rocksdb.MutableColumnFamilyOptions;

/**
 * Chooses where a table's large values go into blob files. If flushes do it, a value is written
 * only once, but each flush makes a file. So while they are small, the values wait in level 0, and
 * its compaction makes one file for many flushes. For the thread that flushes.
 */
final class BlobStart {
  /** Each flush counts as this part of the mean. */
  private static final int FLUSH_SHARE = 8;

  private final TableFiles files;
  private final Table table;
  private final long smallFileBytes;
  private long meanFlushBytes;
  private boolean isAtFlush;

  BlobStart(TableFiles files, Table table, long smallFileBytes) {
    this.files = files;
    this.table = table;
    this.smallFileBytes = smallFileBytes;
  }

  /** Call it before each flush. A change costs a sync, so it takes twice as much to turn it on. */
  void choose() {
    meanFlushBytes += (files.memtableBytes(table) - meanFlushBytes) / FLUSH_SHARE;
    if (isAtFlush ? meanFlushBytes < smallFileBytes : meanFlushBytes > 2 * smallFileBytes) {
      isAtFlush = !isAtFlush;
      // On a full disk it takes effect all the same, and is only not recorded.
      files.setOptions(
          table,
          MutableColumnFamilyOptions.builder().setBlobFileStartingLevel(isAtFlush ? 0 : 1).build());
    }
  }
}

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

  /** It is in no key space. */
  private static final byte[] LOWEST_KEY = {};

  private final Database database;
  private final Table table;
  private final long smallFlushBytes;
  private long meanFlushBytes;
  private boolean isAtFlush;

  BlobStart(Database database, Table table, long smallFlushBytes) {
    this.database = database;
    this.table = table;
    this.smallFlushBytes = smallFlushBytes;
  }

  void prepareFlush() {
    choose();
    if (!isAtFlush && !database.files().isIdle(table)) {
      // RocksDB compacts the files of level 0 together only if they overlap. Those of one group
      // that only appends would not, without a key in common.
      database.write(batch -> batch.put(table, LOWEST_KEY, new byte[0]));
    }
  }

  /** A change costs a sync, so it takes twice as much to turn it on as off. */
  private void choose() {
    TableFiles files = database.files();
    meanFlushBytes += (files.memtableBytes(table) - meanFlushBytes) / FLUSH_SHARE;
    if (isAtFlush ? meanFlushBytes < smallFlushBytes : meanFlushBytes > 2 * smallFlushBytes) {
      isAtFlush = !isAtFlush;
      // On a full disk it takes effect all the same, and is only not recorded.
      files.setOptions(
          table,
          MutableColumnFamilyOptions.builder().setBlobFileStartingLevel(isAtFlush ? 0 : 1).build());
    }
  }
}

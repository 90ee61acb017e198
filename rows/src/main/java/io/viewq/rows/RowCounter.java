package io.viewq.rows;

import org.jspecify.annotations.Nullable;

/**
 * Counts the rows of one kind. While all of them are cached, a key that the cache lacks has no row,
 * and the store need not be asked.
 */
final class RowCounter {
  private final Table table;
  private final @Nullable Key key;

  long cached;

  /** Too high if a row was overwritten or deleted without being read, which only costs look-ups. */
  long uncached;

  private long written;

  /** The total is stored under the key. Without one, nothing is known. */
  RowCounter(Store store, Table table, @Nullable Key key) {
    this.table = table;
    this.key = key;
    byte[] row = key == null ? null : store.get(table, key.bytes());
    written = row == null ? 0 : new RowReader(row).unsigned();
    uncached = written;
  }

  boolean isAllCached() {
    return key != null && uncached == 0;
  }

  void writeBack(Changes changes) {
    if (key != null && written != cached + uncached) {
      written = cached + uncached;
      if (written == 0) {
        changes.delete(table, key.bytes());
      } else {
        changes.put(table, key.bytes(), new RowWriter().unsigned(written).finish());
      }
    }
  }
}

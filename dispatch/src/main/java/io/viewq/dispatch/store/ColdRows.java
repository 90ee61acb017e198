package io.viewq.dispatch.store;

import org.jspecify.annotations.Nullable;

/**
 * Rows that are written once and seldom read. They wait here, packed, and the next write-back hands
 * them over together, in a time that does not depend on their number.
 */
public final class ColdRows {
  private final Store store;
  private final Table table;
  private PackedRows unwritten = new PackedRows();

  ColdRows(Store store, Table table) {
    this.store = store;
    this.table = table;
  }

  /** Leaves the writer empty. */
  public void put(Key key, RowWriter row) {
    unwritten.add(key, row);
  }

  public byte @Nullable [] get(Key key) {
    byte[] row = unwritten.get(key);
    return row != null ? row : store.get(table, key.bytes());
  }

  long heapBytes() {
    return unwritten.heapBytes();
  }

  void writeBack(Changes changes) {
    changes.putAll(table, unwritten);
    unwritten = new PackedRows();
  }
}

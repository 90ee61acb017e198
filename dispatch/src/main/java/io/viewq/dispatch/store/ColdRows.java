package io.viewq.dispatch.store;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows that are written once and seldom read. They wait here as bytes, and the next write-back
 * hands them over together, in a time that does not depend on their number.
 */
public final class ColdRows {
  /** A map entry, a key and two arrays, without their contents. */
  private static final int ROW_HEAP_BYTES = 112;

  private final Store store;
  private final Table table;
  private final LongConsumer weigh;
  private Map<Key, byte[]> rows = new HashMap<>();
  private long heapBytes;

  /** Tells {@code weigh} of each change in the heap that it takes. */
  ColdRows(Store store, Table table, LongConsumer weigh) {
    this.store = store;
    this.table = table;
    this.weigh = weigh;
  }

  public void put(Key key, byte[] row) {
    rows.put(key, row);
    int bytes = ROW_HEAP_BYTES + key.length() + row.length;
    heapBytes += bytes;
    weigh.accept(bytes);
  }

  public byte @Nullable [] get(Key key) {
    byte[] row = rows.get(key);
    return row != null ? row : store.get(table, key.bytes());
  }

  void writeBack(Changes changes) {
    Map<Key, byte[]> written = rows;
    rows = HashMap.newHashMap(written.size());
    changes.putAll(table, written, heapBytes);
    weigh.accept(-heapBytes);
    heapBytes = 0;
  }
}

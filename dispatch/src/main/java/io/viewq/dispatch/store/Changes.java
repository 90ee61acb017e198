package io.viewq.dispatch.store;

import java.util.Map;
/** Collects one atomic write. Later calls override earlier ones. Arrays must not be changed. */
public interface Changes {
  void put(Table table, byte[] key, byte[] value);

  /** Puts many rows, which take about that much heap. The caller gives up the map. */
  default void putAll(Table table, Map<Key, byte[]> rows, long heapBytes) {
    rows.forEach((key, value) -> put(table, key.bytes(), value));
  }

  void delete(Table table, byte[] key);

  /** Deletes all keys in {@code [from, to)} at a cost that does not depend on their number. */
  void deleteRange(Table table, byte[] from, byte[] to);
}

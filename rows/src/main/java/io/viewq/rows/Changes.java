package io.viewq.rows;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects one atomic write. Later calls override earlier ones. Arrays must not be changed. */
public interface Changes {
  /** What a write leaves under a key. Without a value, it is a deletion. */
  record Row(Key key, byte @Nullable [] value) {
    public int sizeBytes() {
      return key.length() + (value == null ? 0 : value.length);
    }
  }

  void put(Table table, byte[] key, byte[] value);

  default void add(Table table, Row row) {
    if (row.value() == null) {
      delete(table, row.key().bytes());
    } else {
      put(table, row.key().bytes(), row.value());
    }
  }

  /** Adds many rows, of that size in all. The caller must not use the map again. */
  default void addAll(Table table, Map<Key, Row> rows, long sizeBytes) {
    rows.values().forEach(row -> add(table, row));
  }

  /** Puts many rows. The caller must add no more to them. */
  default void putAll(Table table, PackedRows rows) {
    rows.forEachInKeyOrder((key, value) -> put(table, key, value));
  }

  void delete(Table table, byte[] key);

  /** Deletes all keys in {@code [from, to)} at a cost that does not depend on their number. */
  void deleteRange(Table table, byte[] from, byte[] to);
}

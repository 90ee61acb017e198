package io.viewq.dispatch.store;

/** Collects one atomic write. Later calls override earlier ones. Arrays must not be changed. */
public interface Changes {
  void put(Table table, byte[] key, byte[] value);

  /** Puts many rows. The caller must add no more to them. */
  default void putAll(Table table, PackedRows rows) {
    rows.forEachInKeyOrder((key, value) -> put(table, key, value));
  }

  void delete(Table table, byte[] key);

  /** Deletes all keys in {@code [from, to)} at a cost that does not depend on their number. */
  void deleteRange(Table table, byte[] from, byte[] to);
}

package io.viewq.dispatch.store;

/** Collects one atomic write. Later calls override earlier ones. Arrays must not be changed. */
public interface Changes {
  void put(Table table, byte[] key, byte[] value);

  void delete(Table table, byte[] key);

  /** Deletes all keys in {@code [from, to)} at a cost that does not depend on their number. */
  void deleteRange(Table table, byte[] from, byte[] to);
}

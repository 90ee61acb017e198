package io.viewq.storage.store;

import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one write, which answers reads until RocksDB has it. One thread fills it; after
 * that nothing changes it, and any may read it.
 */
final class PendingWrite implements Changes {
  /** Stands for a deletion, and is told from an empty value by its identity. */
 private static final byte[] DELETED = {};

  private record Range(Table table, Key from, Key to) {
    boolean contains(Key key) {
      return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
    }
  }

  /** These are all later than any deleted range that contains them. */
  private final Map<Table, Map<Key, byte[]>> rows = new EnumMap<>(Table.class);

  private final List<Range> deletedRanges = new ArrayList<>();
  private long sizeBytes;

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    rowsOf(table).put(Key.wrap(key), value);
 sizeBytes += key.length + value.length; }

  @Override
  public void putAll(Table table, Map<Key, byte[]> added, long heapBytes) {
    Map<Key, byte[]> earlier = rows.put(table, added);
    if (earlier != null) {
      earlier.forEach(added::putIfAbsent);
    }
    sizeBytes += heapBytes;
  }

  @Override
  public void delete(Table table, byte[] key) {
    put(table, key, DELETED);
  }

  @Override
  public void deleteRange(Table table, byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      Range range = new Range(table, Key.wrap(from), Key.wrap(to));
      rowsOf(table).keySet().removeIf(range::contains);
      deletedRanges.add(range);
    }
  }

  long sizeBytes() {
    return sizeBytes;
  }

  boolean changes(Table table) {
    return rows.containsKey(table);
  }

  /** Whether the write puts or deletes that row. */
  boolean decides(Table table, Key key) {
    Map<Key, byte[]> byKey = rows.get(table);
    return byKey != null && (byKey.containsKey(key) || isInDeletedRange(table, key));
  }

  /** Returns a row that the write {@linkplain #decides decides}. */
  byte @Nullable [] get(Table table, Key key) {
    byte[] value = rows.getOrDefault(table, Map.of()).get(key);
    return value == DELETED ? null : value;
  }

  /** Adds the rows in key order, in which the memtable takes them fastest. */
  void addTo(AtomicWrite batch, KeySpace space) {
    for (Range range : deletedRanges) {
      batch.deleteRange(
          range.table(), space.qualify(range.from().bytes()), space.qualify(range.to().bytes()));
    }
    rows.forEach((table, byKey) -> addSorted(batch, space, table, byKey));
  }

  private Map<Key, byte[]> rowsOf(Table table) {
    return rows.computeIfAbsent(table, _ -> new HashMap<>());
  }

  private boolean isInDeletedRange(Table table, Key key) {
    return !deletedRanges.isEmpty() && deletedRanges.stream().anyMatch(range -> range.table() == table && range.contains(key));
  }

  private static void addSorted(AtomicWrite batch, KeySpace space, Table table, Map<Key, byte[]> byKey) {
    List<Map.Entry<Key, byte[]>> rows = new ArrayList<>(byKey.entrySet());
    rows.sort(Map.Entry.comparingByKey());
    for (Map.Entry<Key, byte[]> row : rows) {
      byte[] key = space.qualify(row.getKey().bytes());
      if (row.getValue() == DELETED) {
        batch.delete(table, key);
      } else {
        batch.put(table, key, row.getValue());
      }
    }
  }
}

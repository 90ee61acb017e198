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
  /** Without a value, it is a deletion. */
  private record Row(Key key, byte @Nullable [] value) {}

  private record Range(Table table, Key from, Key to) {
    boolean contains(Key key) {
      return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
    }
  }

  /** These are all later than any deleted range that contains them. */
  private final Map<Table, Map<Key, Row>> rows = new EnumMap<>(Table.class);

  private final List<Range> deletedRanges = new ArrayList<>();
  private long sizeBytes;

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    add(table, new Row(Key.wrap(key), value));
  }

  @Override
  public void delete(Table table, byte[] key) {
    add(table, new Row(Key.wrap(key), null));
  }

  @Override
  public void deleteRange(Table table, byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      Range range = new Range(table, Key.wrap(from), Key.wrap(to));
      rows.computeIfAbsent(table, _ -> new HashMap<>()).keySet().removeIf(range::contains);
      deletedRanges.add(range);
    }
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Returns the row as it is after this write, whether or not the database has the write yet. */
  byte @Nullable [] get(Table table, byte[] keyBytes, Database database, KeySpace space) {
    Key key = Key.wrap(keyBytes);
    Row row = rows.getOrDefault(table, Map.of()).get(key);
    if (row != null) {
      return row.value();
    }
    boolean isDeleted =
        deletedRanges.stream().anyMatch(range -> range.table() == table && range.contains(key));
    return isDeleted ? null : database.get(table, space.qualify(keyBytes));
  }

  /** Adds the rows in key order, in which the memtable takes them fastest. */
  void addTo(AtomicWrite batch, KeySpace space) {
    for (Range range : deletedRanges) {
      batch.deleteRange(
          range.table(), space.qualify(range.from().bytes()), space.qualify(range.to().bytes()));
    }
    rows.forEach((table, byKey) -> addSorted(batch, space, table, new ArrayList<>(byKey.values())));
  }

  private void add(Table table, Row row) {
    rows.computeIfAbsent(table, _ -> new HashMap<>()).put(row.key(), row);
    sizeBytes += row.key().length() + (row.value() == null ? 0 : row.value().length);
  }

  private static void addSorted(AtomicWrite batch, KeySpace space, Table table, List<Row> rows) {
    rows.sort(Comparator.comparing(Row::key));
    for (Row row : rows) {
      byte[] key = space.qualify(row.key().bytes());
      if (row.value() == null) {
        batch.delete(table, key);
      } else {
        batch.put(table, key, row.value());
      }
    }
  }
}

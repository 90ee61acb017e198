package io.viewq.storage.store;

import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds a group's changes to a batch in key order, in which the memtable takes them fastest. The
 * sort is stable and never crosses a range delete, so later calls still override earlier ones.
 */
final class SortedChanges implements Changes {
  private record Row(byte[] key, byte @Nullable [] value) {}

  private static final Comparator<Row> BY_KEY = (a, b) -> Arrays.compareUnsigned(a.key(), b.key());

  private final KeySpace space;
  private final AtomicWrite batch;
  private final Map<Table, List<Row>> unsorted = new EnumMap<>(Table.class);

  SortedChanges(AtomicWrite batch, KeySpace space) {
    this.batch = batch;
    this.space = space;
  }

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    rows(table).add(new Row(key, value));
  }

  @Override
  public void delete(Table table, byte[] key) {
    rows(table).add(new Row(key, null));
  }

  @Override
  public void deleteRange(Table table, byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      addRows(table);
      batch.deleteRange(table, space.qualify(from), space.qualify(to));
    }
  }

  void finish() {
    unsorted.keySet().forEach(this::addRows);
  }

  private List<Row> rows(Table table) {
    return unsorted.computeIfAbsent(table, _ -> new ArrayList<>());
  }

  private void addRows(Table table) {
    List<Row> rows = rows(table);
    rows.sort(BY_KEY);
    for (Row row : rows) {
      if (row.value() == null) {
        batch.delete(table, space.qualify(row.key()));
      } else {
        batch.put(table, space.qualify(row.key()), row.value());
      }
    }
    rows.clear();
  }
}

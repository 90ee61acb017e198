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

  private final Database database;
  private final KeySpace space;
  private final BatchBuilder batch = new BatchBuilder();
  private final Map<Table, List<Row>> unsorted = new EnumMap<>(Table.class);

  SortedChanges(Database database, KeySpace space) {
    this.database = database;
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
      batch.deleteRange(database.familyId(table), space.qualify(from), space.qualify(to));
    }
  }

  BatchBuilder finish() {
    unsorted.keySet().forEach(this::addRows);
    return batch;
  }

  private List<Row> rows(Table table) {
    return unsorted.computeIfAbsent(table, _ -> new ArrayList<>());
  }

  private void addRows(Table table) {
    int family = database.familyId(table);
    byte[] prefix = space.prefix();
    List<Row> rows = rows(table);
    rows.sort(BY_KEY);
    for (Row row : rows) {
      if (row.value() == null) {
        batch.delete(family, prefix, row.key());
      } else {
        batch.put(family, prefix, row.key(), row.value());
      }
    }
    rows.clear();
  }
}

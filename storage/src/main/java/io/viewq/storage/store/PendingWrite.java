package io.viewq.storage.store;

import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.PackedRows;
import io.viewq.dispatch.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One write, which answers look-ups until RocksDB has it. The group's thread fills it and looks up.
 * Once it is full, another thread may add it to a batch.
 */
final class PendingWrite implements Changes {
  /** Changes to one table, which override those of earlier steps. */
  private sealed interface Step {}

  private record Rows(Map<Key, Row> byKey) implements Step {}

  private record Packed(PackedRows rows) implements Step {
    @Nullable Row get(Key key) {
      byte[] value = rows.get(key);
      return value == null ? null : new Row(key, value);
    }
  }

  private record DeletedRange(Key from, Key to) implements Step {
    boolean contains(Key key) {
      return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
    }
  }

  private final Map<Table, List<Step>> steps = new EnumMap<>(Table.class);
  private long sizeBytes;
  private long resultBytes;

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    add(table, new Row(Key.wrap(key), value));
  }

  @Override
  public void putAll(Table table, PackedRows rows) {
    stepsOf(table).add(new Packed(rows));
    count(table, rows.sizeBytes());
  }

  @Override
  public void addAll(Table table, Map<Key, Row> rows, long bytes) {
    stepsOf(table).add(new Rows(rows));
    count(table, bytes);
  }

  @Override
  public void delete(Table table, byte[] key) {
    add(table, new Row(Key.wrap(key), null));
  }

  @Override
  public void deleteRange(Table table, byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      stepsOf(table).add(new DeletedRange(Key.wrap(from), Key.wrap(to)));
    }
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Returns the part of the size that is results. */
  long resultBytes() {
    return resultBytes;
  }

  /** Returns the row after this write, or null if the write leaves it alone. */
  @Nullable Row get(Table table, Key key) {
    List<Step> all = steps.getOrDefault(table, List.of());
    Row row = null;
    for (int i = all.size() - 1; i >= 0 && row == null; i--) {
      row =
          switch (all.get(i)) {
            case Rows(Map<Key, Row> byKey) -> byKey.get(key);
            case Packed packed -> packed.get(key);
            case DeletedRange range -> range.contains(key) ? new Row(key, null) : null;
          };
    }
    return row;
  }

  /** Adds each step's rows in key order, in which the memtable takes them fastest. */
  void addTo(AtomicWrite batch, KeySpace space) {
    steps.forEach((table, all) -> all.forEach(step -> add(batch, space, table, step)));
  }

  @Override
  public void add(Table table, Row row) {
    List<Step> soFar = stepsOf(table);
    if (soFar.isEmpty() || !(soFar.getLast() instanceof Rows)) {
      soFar.add(new Rows(new HashMap<>()));
    }
    ((Rows) soFar.getLast()).byKey().put(row.key(), row);
    count(table, row.sizeBytes());
  }

  private void count(Table table, long bytes) {
    sizeBytes += bytes;
    resultBytes += table == Table.RESULTS ? bytes : 0;
  }

  private List<Step> stepsOf(Table table) {
    return steps.computeIfAbsent(table, _ -> new ArrayList<>());
  }

  private static void add(AtomicWrite batch, KeySpace space, Table table, Step step) {
    switch (step) {
      case Rows(Map<Key, Row> byKey) ->
          byKey.values().stream()
              .sorted((one, other) -> one.key().compareTo(other.key()))
              .forEachOrdered(
                  row -> add(batch, table, space.qualify(row.key().bytes()), row.value()));
      case Packed(PackedRows rows) ->
          rows.forEachInKeyOrder((key, value) -> batch.put(table, space.qualify(key), value));
      case DeletedRange(Key from, Key to) ->
          batch.deleteRange(table, space.qualify(from.bytes()), space.qualify(to.bytes()));
    }
  }

  private static void add(AtomicWrite batch, Table table, byte[] key, byte @Nullable [] value) {
    if (value == null) {
      batch.delete(table, key);
    } else {
      batch.put(table, key, value);
    }
  }
}

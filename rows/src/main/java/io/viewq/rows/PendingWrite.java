package io.viewq.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One write, which answers look-ups until the database has it. The group's thread fills it and
 * looks up. Once it is full, another thread may {@linkplain #repeatOn repeat} it.
 */
public final class PendingWrite implements Changes {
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
      return key.isIn(from, to);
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

  public long sizeBytes() {
    return sizeBytes;
  }

  /** Returns the part of the size that is results. */
  public long resultBytes() {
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

  /** Gives the keys in {@code [from, to)} that it puts or deletes singly, in no order. */
  void forEachKeyIn(Table table, Key from, Key to, Consumer<Key> action) {
    for (Step step : steps.getOrDefault(table, List.of())) {
      switch (step) {
        case Rows(Map<Key, Row> byKey) ->
            byKey.keySet().stream().filter(key -> key.isIn(from, to)).forEach(action);
        case Packed(PackedRows rows) -> rows.forEachKeyIn(from, to, action);
        case DeletedRange _ -> {}
      }
    }
  }

  /** Gives at least the keys that have a row after this write because of it, in no order. */
  public void forEachKeyPut(Table table, Consumer<Key> action) {
    for (Step step : steps.getOrDefault(table, List.of())) {
      switch (step) {
        case Rows(Map<Key, Row> byKey) ->
            byKey.forEach(
                (key, row) -> {
                  if (row.value() != null) {
                    action.accept(key);
                  }
                });
        case Packed(PackedRows rows) -> rows.forEachKey(action);
        case DeletedRange _ -> {}
      }
    }
  }

  /** Gives each step's rows in key order, in which RocksDB's memtable takes them fastest. */
  public void repeatOn(Changes target) {
    steps.forEach((table, all) -> all.forEach(step -> repeat(table, step, target)));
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

  private static void repeat(Table table, Step step, Changes target) {
    switch (step) {
      case Rows(Map<Key, Row> byKey) ->
          byKey.values().stream()
              .sorted((one, other) -> one.key().compareTo(other.key()))
              .forEachOrdered(row -> target.add(table, row));
      case Packed(PackedRows rows) -> target.putAll(table, rows);
      case DeletedRange(Key from, Key to) -> target.deleteRange(table, from.bytes(), to.bytes());
    }
  }
}

package io.viewq.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets rows go to the store ahead of their checkpoint. Each goes in one atomic write with a record
 * of what it replaces. The write that brings the checkpoint deletes the records, and a start that
 * still finds some puts the old rows back. So the state always resumes exactly at a checkpoint.
 *
 * <p>The records are numbered from 1, and one more row has their count.
 */
public final class UndoLog {
  /** The most that it holds on the heap, give or take a row. */
  private static final int WRITE_BYTES = 1 << 20;

  private static final int ROW_OVERHEAD_BYTES = 96;

  /** What a key has, or is to have. Without a value, there is no such row. */
  private record Row(Table table, byte[] key, byte @Nullable [] value) {
    byte[] encode() {
      RowWriter out = new RowWriter().text(table.name());
      out.unsigned(key.length).raw(key, 0, key.length).flag(value != null);
      return (value == null ? out : out.raw(value, 0, value.length)).finish();
    }

    static Row decode(byte[] record) {
      RowReader in = new RowReader(record);
      return new Row(Table.valueOf(in.text()), in.part().rest(), in.flag() ? in.rest() : null);
    }
  }

  private final Store store;
  private final int tag;
  private final Key countKey;
  private final List<Row> unwritten = new ArrayList<>();
  private long unwrittenBytes;
  private long count;

  private UndoLog(Store store, int tag) {
    this.store = store;
    this.tag = tag;
    this.countKey = Key.tagged(tag).build();
  }

  /**
   * Takes the store back to its checkpoint, if rows have gone ahead of it. This must come before
   * any of those rows is read.
   *
   * @param tag begins all of its keys
   */
  public static UndoLog recover(Store store, int tag) {
    UndoLog log = new UndoLog(store, tag);
    byte[] row = store.get(Table.ROWS, log.countKey.bytes());
    log.count = row == null ? 0 : new RowReader(row).unsigned();
    while (log.count > 0) {
      log.undoNewest();
      log.writeIfFull();
    }
    log.write();
    return log;
  }

  /** Writes the changes, in any number of steps. They must not delete a range. */
  public void writeAhead(Consumer<Changes> writer) {
    writer.accept(
        new Changes() {
          @Override
          public void put(Table table, byte[] key, byte[] value) {
            replace(new UndoLog.Row(table, key, value));
          }

          @Override
          public void delete(Table table, byte[] key) {
            replace(new UndoLog.Row(table, key, null));
          }

          @Override
          public void deleteRange(Table table, byte[] from, byte[] to) {
            throw new UnsupportedOperationException("the deletion of a range cannot be undone");
          }
        });
    write();
  }

  public boolean isEmpty() {
    return count == 0;
  }

  /** Makes all that was written ahead final. The changes must bring a checkpoint that has it. */
  public void commit(Changes changes) {
    if (count > 0) {
      changes.deleteRange(Table.ROWS, countKey.bytes(), keyOf(count + 1));
      count = 0;
    }
  }

  private void replace(Row row) {
    Row former = new Row(row.table(), row.key(), store.get(row.table(), row.key()));
    add(new Row(Table.ROWS, keyOf(++count), former.encode()));
    add(row);
    writeIfFull();
  }

  /** A key may have several records, and the oldest must have the last word. */
  private void undoNewest() {
    byte[] key = keyOf(count--);
    add(Row.decode(RowReader.present(store.get(Table.ROWS, key))));
    add(new Row(Table.ROWS, key, null));
  }

  private void add(Row row) {
    unwritten.add(row);
    unwrittenBytes +=
        ROW_OVERHEAD_BYTES + row.key().length + (row.value() == null ? 0 : row.value().length);
  }

  private void writeIfFull() {
    if (unwrittenBytes >= WRITE_BYTES) {
      write();
    }
  }

  private void write() {
    if (unwritten.isEmpty()) {
      return;
    }
    byte[] counted = count == 0 ? null : new RowWriter().unsigned(count).finish();
    add(new Row(Table.ROWS, countKey.bytes(), counted));
    store.write(store.checkpoint(), changes -> unwritten.forEach(row -> addTo(changes, row)));
    unwritten.clear();
    unwrittenBytes = 0;
  }

  private static void addTo(Changes changes, Row row) {
    if (row.value() == null) {
      changes.delete(row.table(), row.key());
    } else {
      changes.put(row.table(), row.key(), row.value());
    }
  }

  private byte[] keyOf(long number) {
    return Key.tagged(tag).number(number).build().bytes();
  }
}

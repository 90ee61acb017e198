package io.viewq.state.events;

import io.viewq.protocol.wire.Event;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills one {@link Block} after another. */
final class BlockWriter {
  private final RowWriter numbers = new RowWriter();
  private final RowWriter names = new RowWriter();
  private final RowWriter texts = new RowWriter();
  private final NamePlaces places = new NamePlaces();

  // Those of the last event.
  private long lastMillis;
  private long lastPosition;

  /** See {@link EventLog#add}. */
  void add(
      long number,
      EventSubject task,
      Event.Kind kind,
      long atMillis,
      long position,
      @Nullable Name by,
      EventDetails details) {
    Name worker = task.holder();
    Name lock = task.lock();
    List<Name> locks = task.listedLocks();
    Name tag = task.tag();
    Name other = by == null || by.equals(worker) ? null : by;
    numbers
        .unsigned(
            kind.getNumber()
                | (worker != null ? Block.HAS_WORKER : 0)
                | (other != null ? Block.IS_BY_OTHER : by != null ? Block.IS_BY_WORKER : 0)
                | (lock != null ? Block.HAS_LOCK : 0)
                | (details.result() != null ? Block.HAS_RESULT : 0)
                | (details.resultPlace() != 0 ? Block.HAS_LARGE_RESULT : 0)
                | (details.reason() != null ? Block.HAS_REASON : 0)
                | (tag != null ? Block.HAS_TAG : 0)
                | (locks.isEmpty() ? 0 : Block.HAS_LOCKS))
        .signed(atMillis - lastMillis)
        .signed(position - lastPosition)
        .unsigned(task.attempt())
        .unsigned(task.lastEvent() == 0 ? 0 : number - task.lastEvent());
    lastMillis = atMillis;
    lastPosition = position;
    if (details.resultPlace() != 0) {
      numbers.unsigned(details.resultPlace());
    }
    addName(task.zone());
    addName(task.queue());
    addName(worker);
    addName(other);
    addName(tag);
    task.key().copySecondText(texts);
    if (lock != null) {
      texts.name(lock);
    }
    if (!locks.isEmpty()) {
      numbers.unsigned(locks.size() - 1L);
      locks.subList(1, locks.size()).forEach(texts::name);
    }
    if (details.reason() != null) {
      texts.text(details.reason());
    }
    if (details.result() != null) {
      texts.bytes(details.result());
    }
  }

  boolean isLarge() {
    return numbers.size() + names.size() + texts.size() >= Block.FULL_BYTES;
  }

  /** Returns the block as it is so far. */
  byte[] encode() {
    RowWriter out =
        new RowWriter(
            RowWriter.sizeOf(numbers.size())
                + numbers.size()
                + RowWriter.sizeOf(names.size())
                + names.size()
                + texts.size());
    out.unsigned(numbers.size()).raw(numbers.array(), 0, numbers.size());
    out.unsigned(names.size()).raw(names.array(), 0, names.size());
    out.raw(texts.array(), 0, texts.size());
    return out.size() == out.array().length ? out.array() : out.finish();
  }

  /** Goes on with a block that {@link #encode} has returned. It must be empty. */
  void resume(RowReader encoded) {
    copy(encoded.part(), numbers);
    copy(encoded.part(), names);
    copy(encoded, texts);
    for (RowReader in = readerOf(names); in.hasMore(); ) {
      var _ = places.findOrAdd(in.name());
    }
    for (BlockReader block = read(0); block.next(); ) {
      lastMillis = block.atMillis();
      lastPosition = block.position();
    }
  }

  /** Returns a reader that is valid until the next change. */
  BlockReader read(long block) {
    return new BlockReader(block, readerOf(numbers), readerOf(names), readerOf(texts));
  }

  void clear() {
    numbers.clear();
    names.clear();
    texts.clear();
    places.clear();
    lastMillis = 0;
    lastPosition = 0;
  }

  private void addName(@Nullable Name name) {
    if (name == null) {
      return;
    }
    int place = places.findOrAdd(name);
    numbers.unsigned(place);
    if (place == Block.NEW_NAME) {
      names.name(name);
    }
  }

  private static void copy(RowReader in, RowWriter column) {
    column.raw(in.array(), in.offset(), in.remaining());
  }

  private static RowReader readerOf(RowWriter column) {
    return new RowReader(column.array(), 0, column.size());
  }
}

package io.viewq.state.sessions;

import io.viewq.rows.Changes;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps names to numbers for one window of time. Keys start with a generation as long as the window,
 * so a look-up tries two keys, and older generations are dropped whole.
 */
final class RecentIndex {
  record Entry(long millis, long value) {}

  /** Appends an entry's name to its key. */
  interface Name extends UnaryOperator<Key.Builder> {}

  private final int tag;
  private final RetryWindow window;
  private final Rows<Entry> rows;

  RecentIndex(int tag, RetryWindow window, RowCache cache) {
    this.tag = tag;
    this.window = window;
    this.rows = cache.rows(Table.FINISHED, new Codec());
  }

  @Nullable Entry get(Name name, long nowMillis) {
    Entry entry = rows.peek(key(name, nowMillis));
    if (entry == null) {
      entry = rows.peek(key(name, window.startMillis(nowMillis)));
    }
    return entry != null && window.covers(entry.millis(), nowMillis) ? entry : null;
  }

  void put(Name name, Entry entry) {
    rows.put(key(name, entry.millis()), entry);
  }

  /** Drops the generations that have left the window since the last write-back. */
  void dropExpired(Changes changes, long lastMillis, long nowMillis) {
    Key from = generation(window.startMillis(lastMillis)).build();
    Key to = generation(window.startMillis(nowMillis)).build();
    if (!from.equals(to)) {
      changes.deleteRange(Table.FINISHED, from.bytes(), to.bytes());
    }
  }

  private Key key(Name name, long millis) {
    return name.apply(generation(millis)).build();
  }

  private Key.Builder generation(long millis) {
    return Key.tagged(tag).number(Math.floorDiv(millis, window.lengthMillis()));
  }

  private static final class Codec implements RowCodec<Entry> {
    private static final int HEAP_BYTES = 32;

    @Override
    public void write(Entry entry, RowWriter out) {
      out.unsigned(entry.millis()).unsigned(entry.value());
    }

    @Override
    public Entry read(Key key, RowReader in) {
      return new Entry(in.unsigned(), in.unsigned());
    }

    @Override
    public int heapBytes(Entry entry) {
      return HEAP_BYTES;
    }
  }
}

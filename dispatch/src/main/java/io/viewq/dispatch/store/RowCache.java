package io.viewq.dispatch.store;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of decoded rows, of several kinds, within one heap budget. A row that is
 * created and deleted between two write-backs never reaches the store.
 *
 * <p>Rows leave only in {@link #trim} and {@link #writeBack}. So between two such calls there is
 * one object for each row, which its user may change in place and then {@linkplain Rows#put put}.
 * Call {@link #trim} after each operation, and keep no row across it.
 */
public final class RowCache {
  /** A slot, its map entry and its key, without the key's bytes. */
  private static final int SLOT_BYTES = 128;

  private final Store store;
  private final long capacityBytes;

  /** Rows that equal the store's, least recently used first. */
  private final Chain clean = new Chain();

  private final Chain dirty = new Chain();

  public RowCache(Store store, long capacityBytes) {
    this.store = store;
    this.capacityBytes = capacityBytes;
  }

  /** Adds a kind of row. No key may be used with two kinds. */
  public <V> Rows<V> rows(Table table, RowCodec<V> codec) {
    return new Rows<>(table, codec);
  }

  /** Whether unwritten rows, which cannot be dropped, take over half of the budget. */
  public boolean needsWriteBack() {
    return dirty.bytes > capacityBytes / 2;
  }

  public long unwrittenBytes() {
    return dirty.bytes;
  }

  /** Drops the least recently used clean rows until the cache is within its budget. */
  public void trim() {
    while (clean.bytes + dirty.bytes > capacityBytes && clean.next instanceof Slot<?> oldest) {
      oldest.drop();
    }
  }

  /** Hands over all unwritten changes. The store must have them before the next call. */
  public void writeBack(Changes changes) {
    RowWriter out = new RowWriter();
    while (dirty.next instanceof Slot<?> slot) {
      slot.write(changes, out);
      slot.moveTo(clean);
    }
    trim();
  }

  /** The rows of one kind. */
  public final class Rows<V> {
    private final Table table;
    private final RowCodec<V> codec;
    private final Map<Key, Slot<V>> slots = new HashMap<>();

    private Rows(Table table, RowCodec<V> codec) {
      this.table = table;
      this.codec = codec;
    }

    /** Returns the row, and caches it or its absence. */
    public @Nullable V get(Key key) {
      Slot<V> slot = slots.get(key);
      if (slot == null) {
        V row = load(key);
        slot = new Slot<>(this, key, row != null);
        slots.put(key, slot);
        slot.set(row, clean);
      } else if (slot.chain == clean) {
        slot.moveTo(clean);
      }
      return slot.row;
    }

    /** Returns the row for reading only, and leaves the cache as it is. */
    public @Nullable V peek(Key key) {
      Slot<V> slot = slots.get(key);
      return slot == null ? load(key) : slot.row;
    }

    /** Sets the row, or records that it was changed in place. */
    public void put(Key key, V row) {
      slot(key, true).set(row, dirty);
    }

    /** Like {@link #put}, for a row that the caller knows not to exist. */
    public void create(Key key, V row) {
      slot(key, false).set(row, dirty);
    }

    /** Deletes the row and remembers its absence. */
    public void delete(Key key) {
      Slot<V> slot = slot(key, true);
      slot.set(null, slot.stored ? dirty : clean);
    }

    /** Like {@link #delete}, for a key that is unlikely to be asked for again. */
    public void discard(Key key) {
      Slot<V> slot = slot(key, true);
      if (slot.stored) {
        slot.set(null, dirty);
      } else {
        slot.drop();
      }
    }

    private Slot<V> slot(Key key, boolean storedIfUncached) {
      Slot<V> slot = slots.get(key);
      if (slot == null) {
        slot = new Slot<>(this, key, storedIfUncached);
        slots.put(key, slot);
      }
      return slot;
    }

    private @Nullable V load(Key key) {
      byte[] value = store.get(table, key.bytes());
      return value == null ? null : codec.read(key, new RowReader(value));
    }
  }

  /** A member of a doubly linked ring. */
  private static class Link {
    Link previous = this;
    Link next = this;
  }

  /** The anchor of a ring of slots, and their total weight. */
  private static final class Chain extends Link {
    long bytes;
  }

  private static final class Slot<V> extends Link {
    final Rows<V> rows;
    final Key key;
    @Nullable V row;
    @Nullable Chain chain;
    int bytes;

    /** Whether the store may have a row with this key. */
    boolean stored;

    Slot(Rows<V> rows, Key key, boolean stored) {
      this.rows = rows;
      this.key = key;
      this.stored = stored;
    }

    void set(@Nullable V newRow, Chain target) {
      if (chain != target) {
        moveTo(target);
      }
      row = newRow;
      target.bytes -= bytes;
      bytes = SLOT_BYTES + key.bytes().length + (newRow == null ? 0 : rows.codec.heapBytes(newRow));
      target.bytes += bytes;
    }

    void write(Changes changes, RowWriter out) {
      if (row == null) {
        changes.delete(rows.table, key.bytes());
      } else {
        rows.codec.write(row, out);
        changes.put(rows.table, key.bytes(), out.finish());
      }
      stored = row != null;
    }

    void moveTo(Chain target) {
      unlink();
      previous = target.previous;
      next = target;
      previous.next = this;
      target.previous = this;
      target.bytes += bytes;
      chain = target;
    }

    void drop() {
      unlink();
      rows.slots.remove(key);
    }

    private void unlink() {
      if (chain != null) {
        previous.next = next;
        next.previous = previous;
        chain.bytes -= bytes;
      }
    }
  }
}

package io.viewq.dispatch.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private static final int SLOT_BYTES = 160;

  /** However large the budget, encoding one write-back must not hold up the thread for long. */
  private static final long MAX_UNWRITTEN_BYTES = 32 << 20;

  private final Store store;
  private final List<ColdRows> coldRows = new ArrayList<>();
  private long capacityBytes;

  /** Rows that equal the store's, in the order in which {@link #trim} considers them. */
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

  /** Adds a kind of row that is written once and seldom read. */
  public ColdRows coldRows(Table table) {
    coldRows.add(new ColdRows(store, table));
    return coldRows.getLast();
  }

  /** Changes the budget, and {@linkplain #trim trims}. */
  public void resize(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    trim();
  }

  /** Whether unwritten rows, which cannot be dropped, take too much of the budget. */
  public boolean needsWriteBack() {
    return unwrittenBytes() > Math.min(capacityBytes / 4 * 3, MAX_UNWRITTEN_BYTES);
  }

  public long unwrittenBytes() {
    long bytes = dirty.bytes;
    for (int i = 0; i < coldRows.size(); i++) {
      bytes += coldRows.get(i).heapBytes();
    }
    return bytes;
  }

  /**
   * Drops the oldest clean rows until the cache is within its budget. One that has been read gets
   * another round: marking it is much cheaper than moving it at each read, which would touch two
   * neighbours that are not in the processor's cache.
   */
  public void trim() {
    long roomBytes = capacityBytes - unwrittenBytes();
    while (clean.bytes > roomBytes && clean.next instanceof Slot<?> oldest) {
      if (oldest.wasRead) {
        oldest.wasRead = false;
        oldest.moveTo(clean);
      } else {
        oldest.drop();
      }
    }
  }

  /** Hands over all unwritten changes. The store must have them before the next call. */
  public void writeBack(Changes changes) {
    coldRows.forEach(rows -> rows.writeBack(changes));
    RowWriter out = new RowWriter();
    while (dirty.next instanceof Slot<?> slot) {
      slot.write(changes, out);
      if (slot.isCold) {
        slot.drop();
      } else {
        slot.moveTo(clean);
      }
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
      Slot<V> slot = find(key);
      if (slot == null) {
        V row = load(key);
        slot = slot(key, row != null);
        slot.set(row, clean);
      } else {
        slot.wasRead = true;
      }
      return slot.row;
    }

    /** Returns the row for reading only, and leaves the cache as it is. */
    public @Nullable V peek(Key key) {
      Slot<V> slot = find(key);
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

    /** Like {@link #put}, for a row that is unlikely to be read: it leaves once it is written. */
    public void putAway(Key key, V row) {
      slot(key, true).setCold(row, dirty);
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
        slot.setCold(null, dirty);
      } else {
        slot.drop();
      }
    }

    private @Nullable Slot<V> find(Key key) {
      Slot<V> slot = rememberedBy(key);
      if (slot == null) {
        slot = slots.get(key);
        key.slot = slot;
      }
      return slot;
    }

    private Slot<V> slot(Key key, boolean storedIfUncached) {
      Slot<V> slot = rememberedBy(key);
      if (slot == null) {
        Slot<V> added = new Slot<>(this, key, storedIfUncached);
        slot = Objects.requireNonNullElse(slots.putIfAbsent(key, added), added);
        key.slot = slot;
      }
      return slot;
    }

    @SuppressWarnings("unchecked") // A slot of these rows has their type.
    private @Nullable Slot<V> rememberedBy(Key key) {
      Slot<?> slot = key.slot;
      return slot != null && slot.rows == this && !slot.isDropped ? (Slot<V>) slot : null;
    }

    private @Nullable V load(Key key) {
      byte[] value = store.get(table, key.bytes());
      return value == null ? null : codec.read(key, new RowReader(value));
    }
  }

  /** A member of a doubly linked ring. */
  static class Link {
    Link previous = this;
    Link next = this;
  }

  /** The anchor of a ring of slots, and their total weight. */
  static final class Chain extends Link {
    long bytes;
  }

  /** A cached row, or its absence. */
  static final class Slot<V> extends Link {
    final Rows<V> rows;
    final Key key;
    @Nullable V row;
    @Nullable Chain chain;
    int bytes;

    /** Whether the store may have a row with this key. */
    boolean stored;

    boolean wasRead;
    boolean isDropped;

    /** Whether to drop it as soon as it has been written. */
    boolean isCold;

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
      isCold = false;
      target.bytes -= bytes;
      bytes = SLOT_BYTES + key.length() + (newRow == null ? 0 : rows.codec.heapBytes(newRow));
      target.bytes += bytes;
    }

    void setCold(@Nullable V newRow, Chain target) {
      set(newRow, target);
      isCold = true;
    }

    void write(Changes changes, RowWriter out) {
      if (row == null) {
        changes.delete(rows.table, key.bytes());
      } else {
        changes.put(rows.table, key.bytes(), rows.codec.encode(row, out));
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

    /** Other keys may still remember the slot, so it must not keep anything else on the heap. */
    void drop() {
      unlink();
      rows.slots.remove(key);
      isDropped = true;
      key.slot = null;
      row = null;
      previous = this;
      next = this;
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

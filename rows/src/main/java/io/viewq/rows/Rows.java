package io.viewq.rows;

import io.viewq.group.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one kind in a {@link RowCache}. A row is looked for among the cached ones, then among
 * those that are {@linkplain #pack packed}, and then in the store.
 */
public final class Rows<V> {
  /** Chooses the rows that are {@linkplain RowCache#beginCarrying carried}. */
  public interface CarryRule<V> {
    /** Takes whether the row has changed since the last write-back. */
    boolean carries(V row, boolean hasChanged);
  }

  /** A slot, its cells in the table and its key, without the key's bytes. */
  private static final int SLOT_BYTES = 168;

  final Table table;

  private final RowCache cache;
  private final RowCodec<V> codec;
  private final RowCounter rowCounter;
  private final SlotTable slots = new SlotTable();
  private PackedRows packed = new PackedRows();

  /** See {@link RowCache#draft}. No look-up needs them, since their slots stay until written. */
  private Map<Key, Changes.Row> drafted = new HashMap<>();

  private long draftedBytes;

  private @Nullable CarriedRows carried;
  private CarryRule<V> carryRule = (_, _) -> false;

  Rows(RowCache cache, Table table, RowCodec<V> codec, RowCounter rowCounter) {
    this.cache = cache;
    this.table = table;
    this.codec = codec;
    this.rowCounter = rowCounter;
  }

  /** Carries each row for as long as it changes between every two write-backs. */
  public Rows<V> carriedUnder(Key name) {
    return carriedUnder(name, (_, hasChanged) -> hasChanged);
  }

  /** Lets rows be carried, and takes in those that were. It must come before any other call. */
  public Rows<V> carriedUnder(Key name, CarryRule<V> rule) {
    carryRule = rule;
    carried = new CarriedRows(name);
    carried.load(cache.store, this::resume);
    rowCounter.uncached -= rowCounter.cached;
    return this;
  }

  private void resume(Key key, CarriedRows.Kind kind, RowReader row) {
    if (kind == CarriedRows.Kind.WITHDRAWN) {
      dropIfCached(key);
    } else {
      set(key, codec.read(key, row), false, cache.dirty).stored = kind == CarriedRows.Kind.CHANGED;
    }
  }

  /** Must hear of an unchanged row that its {@link CarryRule} has ceased to choose. */
  public void stopCarrying(Key key) {
    Slot slot = find(key);
    if (slot != null && withdraw(slot) && slot.ring != cache.dirty) {
      slot.moveTo(cache.dirty);
    }
  }

  /**
   * Returns the key {@linkplain Key#of of} two texts. If the cache knows it, that is the row's own
   * key, which remembers the row, and no object is made.
   */
  public Key keyOf(int tag, Name first, byte[] second, int from, int length) {
    int keyLength = spell(tag, first, second, from, length);
    byte[] sought = cache.soughtKey;
    Slot slot = slots.get(sought, keyLength, slots.hashOf(sought, keyLength));
    return slot != null ? slot.key : Key.wrap(Arrays.copyOf(sought, keyLength));
  }

  /** Returns what {@link #touch} needs of that key. */
  public int hashOf(int tag, Name first, byte[] second, int from, int length) {
    int keyLength = spell(tag, first, second, from, length);
    return slots.hashOf(cache.soughtKey, keyLength);
  }

  /**
   * Brings the cached rows with those hashes into the processor's cache, with loads that do not
   * wait for each other. It returns a meaningless sum, which the caller must store, or the compiler
   * drops the loads.
   */
  public long touch(int[] hashes, int count) {
    return slots.touch(hashes, count);
  }

  /** Spells a key of two texts in {@link RowCache#soughtKey}, and returns its length. */
  private int spell(int tag, Name first, byte[] second, int from, int length) {
    int keyLength = Key.lengthOf(first.utf8(), length);
    byte[] sought = cache.soughtKey;
    if (sought.length < keyLength) {
      sought = cache.soughtKey = new byte[keyLength];
    }
    System.arraycopy(second, from, sought, Key.frame(sought, tag, first.utf8(), length), length);
    return keyLength;
  }

  /** Returns the row, and caches it, or its absence if that took a look-up. */
  public @Nullable V get(Key key) {
    Slot slot = find(key);
    if (slot == null) {
      return rowCounter.isAllCached() ? null : fetch(key);
    }
    slot.wasRead = true;
    return rowIn(slot);
  }

  private @Nullable V fetch(Key key) {
    V row = load(key);
    if (row != null) {
      rowCounter.uncached--;
    }
    set(key, row, row != null, cache.clean);
    return row;
  }

  /** Returns the row for reading only, and leaves the cache as it is. */
  public @Nullable V peek(Key key) {
    Slot slot = find(key);
    return slot == null ? load(key) : rowIn(slot);
  }

  /** Whether none of the keys has a row. Leaves the cache as it is. */
  public boolean lacksAll(List<Key> keys) {
    List<Key> unknown = new ArrayList<>(keys.size());
    for (Key key : keys) {
      Slot slot = find(key);
      if (slot != null
          ? slot.row() != null
          : !rowCounter.isAllCached() && packed.get(key) != null) {
        return false;
      } else if (slot == null) {
        unknown.add(key);
      }
    }
    return rowCounter.isAllCached() || cache.store.lacksAll(table, unknown);
  }

  /** Has the store {@linkplain Store#prefetch prefetch} those that are not cached. */
  public void prefetch(List<Key> keys) {
    cache.store.prefetch(table, keys.stream().filter(key -> !isCached(key)).toList());
  }

  /** Sets the row, or records that it was changed in place. */
  public void put(Key key, V row) {
    set(key, row, true, cache.dirty);
  }

  /**
   * Like {@link #put}, for a row that is its own slot and whose weight is as it was. After its
   * first change, that only tests a flag.
   */
  @SuppressWarnings("unchecked") // A slot of these rows has their type.
  public void changed(Slot row) {
    if (!row.hasChanged) {
      put(row.key, (V) row);
    }
  }

  /** The same, for one whose {@link RowCodec#heapBytes} have grown by that much. */
  @SuppressWarnings("unchecked")
  public void changed(Slot row, int moreBytes) {
    if (row.hasChanged) {
      row.weigh(row.weight + moreBytes, cache.dirty);
    } else {
      put(row.key, (V) row);
    }
  }

  /** Like {@link #put}, for a row that the caller knows not to exist. */
  public void create(Key key, V row) {
    set(key, row, false, cache.dirty);
  }

  /** Like {@link #put}, for a large row that is unlikely to be read: it leaves once written. */
  public void putAway(Key key, V row) {
    setAway(key, row, true);
  }

  /** Like {@link #putAway}, for a row that the caller knows not to exist. */
  public void createAway(Key key, V row) {
    setAway(key, row, false);
  }

  private void setAway(Key key, V row, boolean storedIfUncached) {
    long bytesBefore = cache.dirty.bytes;
    set(key, row, storedIfUncached, cache.dirty).isCold = true;
    cache.awayBytes += cache.dirty.bytes - bytesBefore;
  }

  /**
   * Like {@link #createAway}, for a row that may be {@linkplain RowCache#writeBlocks written} ahead
   * of its checkpoint with no way to undo that. So it must be one of a numbered series that nothing
   * stored refers to yet, which is deleted by range, and for which each start calls {@link
   * #dropBlocks}.
   */
  public void createBlock(Key key, V row) {
    set(key, row, false, cache.blocks).isCold = true;
  }

  /**
   * Deletes the blocks in {@code [next, end)} that went ahead of the store's checkpoint, if any.
   */
  public void dropBlocks(Key next, Key end) {
    if (cache.store.get(table, next.bytes()) != null) {
      cache.store.write(
          cache.store.checkpoint(),
          changes -> changes.deleteRange(table, next.bytes(), end.bytes()));
    }
  }

  /**
   * Like {@link #put}, for a small row that will not be read soon. Only its bytes wait for the
   * write-back, so it burdens neither the cache nor the collector. Do not use the object again.
   */
  public void pack(Key key, V row) {
    dropIfCached(key);
    Changes.Row outdated = drafted.isEmpty() ? null : drafted.remove(key);
    draftedBytes -= outdated == null ? 0 : outdated.sizeBytes();
    rowCounter.uncached++;
    codec.write(row, cache.out);
    cache.packedBytes += packed.add(key, cache.out);
  }

  /** Deletes the row, and remembers its absence if finding that out would take a look-up. */
  public void delete(Key key) {
    Slot slot = find(key);
    if (slot == null || slot.stored) {
      set(key, null, true, cache.dirty);
    } else if (rowCounter.isAllCached()) {
      drop(slot);
    } else {
      set(key, null, false, cache.clean);
    }
  }

  /** Like {@link #delete}, for a key that is unlikely to be asked for again. */
  public void discard(Key key) {
    discard(key, cache.dirty);
  }

  /**
   * Like {@link #discard}, for a row that is too large to be copied to an {@link UndoLog}. Its
   * deletion stays on the heap until the write-back, so one entry must not cause very many.
   */
  public void discardLarge(Key key) {
    discard(key, cache.doomed);
  }

  private void discard(Key key, SlotRing ring) {
    Slot slot = find(key);
    if (slot == null || slot.stored) {
      set(key, null, true, ring).isCold = true;
    } else {
      drop(slot);
    }
  }

  /** Remembers that a row does not exist, which the caller knows. */
  public void noteAbsent(Key key) {
    if (!rowCounter.isAllCached() && !isCached(key)) {
      set(key, null, false, cache.clean);
    }
  }

  /** Stops remembering that a row does not exist, as that is unlikely to be asked again. */
  public void forgetAbsence(Key key) {
    Slot slot = rowCounter.isAllCached() ? rememberedBy(key) : find(key);
    if (slot != null && slot.row() == null && !slot.stored) {
      drop(slot);
    }
  }

  /**
   * Returns the first text of each key with that tag and prefix, wherever its row is. The texts'
   * order and their repeats differ between replicas.
   *
   * @param counts whether a key has a row that counts. It also gets the keys of deleted rows
   */
  public Stream<String> firstTexts(int tag, String prefix, Predicate<Key> counts) {
    FirstTexts texts = new FirstTexts(cache.store, table, tag, counts);
    Key from = texts.startOf(prefix);
    Key to = texts.endOf(prefix);
    Set<String> cached = new LinkedHashSet<>();
    slots.keys().stream().filter(key -> key.isIn(from, to)).forEach(key -> texts.add(key, cached));
    packed.forEachKeyIn(from, to, key -> texts.add(key, cached));
    return Stream.concat(cached.stream(), texts.stored(prefix));
  }

  /** Returns the keys that the cache knows of, but for packed rows. The store has all others. */
  public List<Key> cachedKeys() {
    return slots.keys();
  }

  public boolean isCached(Key key) {
    return find(key) != null;
  }

  /** Returns how many there are, if they are {@linkplain RowCache#countedRows counted}. */
  public long count() {
    return rowCounter.cached + rowCounter.uncached;
  }

  /** Whether that many rows like this one would be more than the cache can hold. */
  public boolean wouldOverflow(long count, Key key, V row) {
    return count * weightOf(key.length(), row) > cache.capacityBytes();
  }

  /** Drafted rows override packed ones, and the slots that are written next override both. */
  void writeEncoded(Changes changes) {
    if (packed.sizeBytes() > 0) {
      changes.putAll(table, packed);
      packed = new PackedRows();
    }
    if (!drafted.isEmpty()) {
      changes.addAll(table, drafted, draftedBytes);
      drafted = new HashMap<>();
      draftedBytes = 0;
    }
    rowCounter.writeBack(changes);
  }

  void writeCarried(Changes changes) {
    if (carried != null) {
      carried.writeBack(changes);
    }
  }

  void clearCarried() {
    if (carried != null) {
      carried.clear();
    }
  }

  void write(Slot slot, Changes changes) {
    changes.add(table, encode(slot));
  }

  boolean draft(Slot slot, boolean mayCarry) {
    V kept = mayCarry ? rowIn(slot) : null;
    if (carried == null || kept == null || !carryRule.carries(kept, slot.hasChanged)) {
      withdraw(slot);
      draftUnderOwnKey(slot);
      return false;
    }
    codec.write(kept, cache.out);
    carried.add(
        slot.keyBytes, slot.stored ? CarriedRows.Kind.CHANGED : CarriedRows.Kind.NEW, cache.out);
    slot.carriedRound = carried.round;
    return true;
  }

  /** Returns whether the next write-back would have carried it. */
  private boolean withdraw(Slot slot) {
    if (slot.carriedRound == 0 || carried == null || slot.carriedRound != carried.round) {
      return false;
    }
    carried.add(slot.keyBytes, CarriedRows.Kind.WITHDRAWN, cache.out);
    slot.carriedRound = 0;
    return true;
  }

  private void draftUnderOwnKey(Slot slot) {
    Changes.Row row = encode(slot);
    Changes.Row former = drafted.put(slot.key, row);
    draftedBytes += row.sizeBytes() - (former == null ? 0 : former.sizeBytes());
    slot.stored = true; // So that a deletion before the write-back is written too.
  }

  Changes.Row encode(Slot slot) {
    V row = rowIn(slot);
    return new Changes.Row(slot.key, row == null ? null : codec.encode(row, cache.out));
  }

  void evict(Slot slot) {
    if (slot.row() != null) {
      rowCounter.uncached++;
    }
    drop(slot);
  }

  /** Returns the row's slot. */
  @SuppressWarnings("ReferenceEquality")
  private Slot set(Key key, @Nullable V row, boolean storedIfUncached, SlotRing ring) {
    Slot former = rememberedBy(key);
    int hash = former != null ? former.hash : slots.hashOf(key.bytes(), key.length());
    former = former != null ? former : slots.get(key.bytes(), key.length(), hash);
    rowCounter.cached += (row == null ? 0 : 1) - (former == null || former.row() == null ? 0 : 1);
    Slot slot = row instanceof Slot own ? own : boxFor(key, row, former);
    if (slot != former) {
      enter(slot, hash, former, storedIfUncached);
    }
    slot.beRememberedBy(key);
    if (row == null) {
      withdraw(slot);
    }
    slot.weigh(weightOf(key.length(), row), ring);
    slot.isCold = false;
    slot.hasChanged = ring == cache.dirty;
    return slot;
  }

  private static Slot boxFor(Key key, @Nullable Object row, @Nullable Slot former) {
    Slot.Box box = former instanceof Slot.Box same ? same : new Slot.Box(key);
    box.row = row;
    return box;
  }

  /** It takes over from the former slot of its key, if there is one. */
  private void enter(Slot slot, int hash, @Nullable Slot former, boolean storedIfUncached) {
    Invariant.check(!slot.isCached(), "a row is put under another row's key");
    slot.hash = hash;
    slot.stored = former == null ? storedIfUncached : former.stored;
    slot.carriedRound = former == null ? 0 : former.carriedRound;
    if (former == null) {
      slots.add(slot);
    } else {
      slots.replace(former, slot);
      former.leaveCache();
    }
    slot.rows = this;
    slot.key.slot = slot;
    slot.enteredCache();
  }

  private void dropIfCached(Key key) {
    Slot slot = find(key);
    if (slot != null) {
      drop(slot);
    }
  }

  private void drop(Slot slot) {
    if (slot.row() != null) {
      rowCounter.cached--;
      withdraw(slot);
    }
    slots.remove(slot);
    slot.leaveCache();
  }

  private int weightOf(int keyLength, @Nullable V row) {
    return SLOT_BYTES + keyLength + (row == null ? 0 : codec.heapBytes(row));
  }

  private @Nullable Slot find(Key key) {
    Slot slot = rememberedBy(key);
    return slot != null ? slot : search(key);
  }

  private @Nullable Slot search(Key key) {
    if (slots.isEmpty()) {
      return null;
    }
    Slot slot = slots.get(key.bytes(), key.length(), slots.hashOf(key.bytes(), key.length()));
    if (slot != null) {
      slot.beRememberedBy(key);
    }
    return slot;
  }

  private @Nullable Slot rememberedBy(Key key) {
    Slot slot = key.slot;
    return slot != null && slot.rows == this ? slot : null;
  }

  @SuppressWarnings("unchecked") // A slot of these rows has their type.
  private @Nullable V rowIn(Slot slot) {
    return (V) slot.row();
  }

  private @Nullable V load(Key key) {
    if (rowCounter.isAllCached()) {
      return null;
    }
    byte[] value = uncachedBytes(key);
    return value == null ? null : codec.read(key, new RowReader(value));
  }

  byte @Nullable [] uncachedBytes(Key key) {
    byte[] value = packed.get(key);
    return value != null ? value : cache.store.get(table, key.bytes());
  }
}

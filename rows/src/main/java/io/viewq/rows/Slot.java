package io.viewq.rows;

import org.jspecify.annotations.Nullable;

/**
 * A row's place in a {@link RowCache}. The rows that every operation touches extend this class, so
 * each is its own slot. Any other row, and the absence of one, gets a {@link Box}.
 */
public abstract class Slot {
  public final Key key;

  /** Spares a search the visit to the key. */
  final byte[] keyBytes;

  // These four are null unless it is cached.
  @Nullable Rows<?> rows;
  @Nullable SlotRing ring;
  @Nullable Slot previous;
  @Nullable Slot next;

  /**
   * The one key besides its own that remembers it. It must know them all, or they would keep it on
   * the heap once it has left the cache.
   */
  private @Nullable Key otherKey;

  int hash;
  int weight;

  /** The {@link CarriedRows#round} in which it last got a record there, or 0. */
  int carriedRound;

  /** Whether the store may have a row with this key, now or after the next write-back begins. */
  boolean stored;

  boolean wasRead;

  /** Whether to drop it as soon as it has been written. */
  boolean isCold;

  /** Whether it is among the dirty, and has changed since it was last written or carried. */
  boolean hasChanged;

  protected Slot(Key key) {
    this.key = key;
    this.keyBytes = key.bytes();
  }

  /** Whether this very object is in the cache. Otherwise another may stand for its row. */
  public final boolean isCached() {
    return ring != null;
  }

  /**
   * Whether its key, which is {@linkplain Key#of of} two texts, has those in these parts of an
   * array.
   */
  public final boolean hasTexts(
      byte[] texts, int firstAt, int firstLength, int secondAt, int secondLength) {
    return Key.hasTexts(keyBytes, texts, firstAt, firstLength, secondAt, secondLength);
  }

  /** Is called as it enters the cache, and must not call that. */
  protected void enteredCache() {}

  /** The same as it leaves, whether it was evicted, deleted or replaced. */
  protected void leftCache() {}

  /** Reads a field in each line of memory that using the row will need: see {@link Rows#touch}. */
  protected long touch() {
    return (long) hash + keyBytes[keyBytes.length - 1];
  }

  /**
   * Takes a key that equals its own. Most such keys serve one look-up, and would only be kept from
   * the collector, so each must come twice.
   */
  @SuppressWarnings("ReferenceEquality")
  final void beRememberedBy(Key equal) {
    if (equal == key || equal == otherKey) {
      equal.slot = this;
    } else if (equal.slot != Box.SOUGHT_ONCE) {
      equal.slot = Box.SOUGHT_ONCE;
    } else {
      forget(otherKey);
      otherKey = equal;
      equal.slot = this;
    }
  }

  final void leaveCache() {
    leaveRing();
    forget(key);
    if (otherKey != null) {
      forget(otherKey);
      otherKey = null;
    }
    rows = null;
    leftCache();
  }

  /** Gives it a new weight, in that ring. If it is there already, it keeps its place. */
  final void weigh(int bytes, SlotRing target) {
    if (ring != target) {
      moveTo(target);
    }
    target.bytes += bytes - weight;
    weight = bytes;
  }

  final void moveTo(SlotRing target) {
    leaveRing();
    target.add(this);
  }

  private void leaveRing() {
    hasChanged = false;
    if (ring != null) {
      ring.remove(this);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void forget(@Nullable Key holder) {
    if (holder != null && holder.slot == this) {
      holder.slot = null;
    }
  }

  /** The slot of a row that is not its own, or of the absence of a row. */
  static final class Box extends Slot {
    /** What a key remembers that has found a row once. It is in no cache. */
    private static final Box SOUGHT_ONCE = new Box(Key.wrap(new byte[0]));

    @Nullable Object row;

    Box(Key key) {
      super(key);
    }
  }

  final @Nullable Object row() {
    return this instanceof Box box ? box.row : this;
  }
}

package io.viewq.rows;

import org.jspecify.annotations.Nullable;

/** A cached row, or its absence. */
final class Slot<V> extends SlotRing.Link {
  final Rows<V> rows;
  final Key key;

  // These spare a visit to the key.
  final byte[] keyBytes;
  final int keyLength;
  final int hash;

  @Nullable V row;

  /** Whether the store may have a row with this key, now or after the next write-back begins. */
  boolean stored;

  boolean wasRead;

  /** Whether to drop it as soon as it has been written. */
  boolean isCold;

  /** Whether its row has changed since the last write-back. */
  boolean hasChanged;

  /** The {@link CarriedRows#round} in which it last got a record there, or 0. */
  int carriedRound;

  private @Nullable SlotRing ring;
  private int bytes;

  Slot(Rows<V> rows, Key key, int hash, boolean stored) {
    this.rows = rows;
    this.key = key;
    this.keyBytes = key.bytes();
    this.keyLength = key.length();
    this.hash = hash;
    this.stored = stored;
  }

  boolean isCached() {
    return ring != null;
  }

  /** Gives it a new weight, in that ring. If it is there already, it keeps its place. */
  void weigh(int newBytes, SlotRing target) {
    if (ring != target) {
      moveTo(target);
    }
    target.bytes += newBytes - bytes;
    bytes = newBytes;
  }

  void moveTo(SlotRing target) {
    leaveRing();
    target.add(this);
    target.bytes += bytes;
    ring = target;
  }

  void leaveRing() {
    if (ring != null) {
      SlotRing.remove(this);
      ring.bytes -= bytes;
      ring = null;
    }
  }

  void write(Changes changes) {
    rows.write(this, changes);
  }

  /** Returns whether it is carried. */
  boolean draft(boolean mayCarry) {
    return rows.draft(this, mayCarry);
  }

  void evict() {
    rows.evict(this);
  }
}

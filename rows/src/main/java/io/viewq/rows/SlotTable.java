package io.viewq.rows;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds slots by their keys. A {@link java.util.HashMap} would put its node and the key's object on
 * the way, each a miss in the processor's cache. Here an absent key costs one miss in all.
 */
final class SlotTable {
  private static final int LEAST_CELLS = 8;
  private static final int FREE = 0;

  /** Unknown to clients, who could otherwise choose keys that collide. It changes no answer. */
  private final int seed = System.identityHashCode(this);

  // By cell. At most half are in use, and a slot is in the first free one from its hash on.
  private int[] hashes = new int[LEAST_CELLS];
  private @Nullable Slot[] slots = new Slot[LEAST_CELLS];

  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  /** Like the next, takes a key in the first bytes of an array. */
  int hashOf(byte[] key, int length) {
    return Key.hash(seed, key, 0, length) | Integer.MIN_VALUE;
  }

  @Nullable Slot get(byte[] key, int length, int hash) {
    int mask = hashes.length - 1;
    for (int cell = hash & mask; hashes[cell] != FREE; cell = (cell + 1) & mask) {
      Slot slot = hashes[cell] == hash ? slots[cell] : null;
      if (slot != null && Arrays.equals(slot.keyBytes, 0, slot.keyBytes.length, key, 0, length)) {
        return slot;
      }
    }
    return null;
  }

  /** See {@link Rows#touch}. */
  long touch(int[] sought, int count) {
    long sum = 0;
    int mask = hashes.length - 1;
    for (int i = 0; i < count; i++) {
      sum += hashes[sought[i] & mask] + (slots[sought[i] & mask] == null ? 0 : 1);
    }
    for (int i = 0; i < count; i++) {
      int cell = sought[i] & mask;
      while (hashes[cell] != sought[i] && hashes[cell] != FREE) {
        cell = (cell + 1) & mask;
      }
      Slot slot = slots[cell];
      sum += slot == null ? 0 : slot.touch() + hashOf(slot.previous) + hashOf(slot.next);
    }
    return sum;
  }

  private static int hashOf(@Nullable Slot slot) {
    return slot == null ? 0 : slot.hash;
  }

  /** Puts a slot in the place of one that it has, with the same key. */
  void replace(Slot former, Slot slot) {
    slots[cellOf(former)] = slot;
  }

  /** Takes a slot whose key it lacks. */
  void add(Slot slot) {
    if (2 * ++size > hashes.length) {
      resize(2 * hashes.length);
    }
    place(slot.hash, slot);
  }

  /** Takes a slot that it has, and moves up those that had to pass its cell. */
  void remove(Slot slot) {
    int mask = hashes.length - 1;
    int gap = cellOf(slot);
    for (int cell = (gap + 1) & mask; hashes[cell] != FREE; cell = (cell + 1) & mask) {
      if (((cell - hashes[cell]) & mask) >= ((cell - gap) & mask)) {
        hashes[gap] = hashes[cell];
        slots[gap] = slots[cell];
        gap = cell;
      }
    }
    hashes[gap] = FREE;
    slots[gap] = null;
    if (16 * (--size + LEAST_CELLS) < hashes.length) {
      resize(hashes.length / 2);
    }
  }

  /** Returns them in an order that differs between replicas. */
  List<Key> keys() {
    return Arrays.stream(slots).filter(Objects::nonNull).map(slot -> slot.key).toList();
  }

  @SuppressWarnings("ReferenceEquality")
  private int cellOf(Slot slot) {
    int mask = hashes.length - 1;
    int cell = slot.hash & mask;
    while (Objects.requireNonNull(slots[cell]) != slot) {
      cell = (cell + 1) & mask;
    }
    return cell;
  }

  private void place(int hash, @Nullable Slot slot) {
    int mask = hashes.length - 1;
    int cell = hash & mask;
    while (hashes[cell] != FREE) {
      cell = (cell + 1) & mask;
    }
    hashes[cell] = hash;
    slots[cell] = slot;
  }

  private void resize(int cells) {
    int[] oldHashes = hashes;
    @Nullable Slot[] oldSlots = slots;
    hashes = new int[cells];
    slots = new Slot[cells];
    for (int cell = 0; cell < oldHashes.length; cell++) {
      if (oldHashes[cell] != FREE) {
        place(oldHashes[cell], oldSlots[cell]);
      }
    }
  }
}

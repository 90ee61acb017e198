package io.viewq.rows;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds slots by their keys. A {@link java.util.HashMap} would put its node and the key's object on
 * the way, each a miss in the processor's cache. Here an absent key costs one miss in all.
 */
final class SlotTable<V> {
  private static final int LEAST_CELLS = 8;
  private static final int FREE = 0;

  /** Unknown to clients, who could otherwise choose keys that collide. It changes no answer. */
  private final int seed = System.identityHashCode(this);

  // By cell. At most half are in use, and a slot is in the first free one from its hash on.
  private int[] hashes = new int[LEAST_CELLS];
  private @Nullable Slot<?>[] slots = new Slot<?>[LEAST_CELLS];

  private int size;

  int hashOf(Key key) {
    return Key.hash(seed, key.bytes(), 0, key.length()) | Integer.MIN_VALUE;
  }

  @SuppressWarnings("unchecked") // It has only what was added.
  @Nullable Slot<V> get(Key key, int hash) {
    int mask = hashes.length - 1;
    for (int cell = hash & mask; hashes[cell] != FREE; cell = (cell + 1) & mask) {
      Slot<?> slot = hashes[cell] == hash ? slots[cell] : null;
      if (slot != null && Arrays.equals(slot.keyBytes, key.bytes())) {
        return (Slot<V>) slot;
      }
    }
    return null;
  }

  /** Takes a slot whose key it lacks. */
  void add(Slot<V> slot) {
    if (2 * ++size > hashes.length) {
      resize(2 * hashes.length);
    }
    place(slot.hash, slot);
  }

  /** Takes a slot that it has, and moves up those that had to pass its cell. */
  void remove(Slot<V> slot) {
    int mask = hashes.length - 1;
    int gap = slot.hash & mask;
    while (!Objects.requireNonNull(slots[gap]).equals(slot)) {
      gap = (gap + 1) & mask;
    }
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

  private void place(int hash, @Nullable Slot<?> slot) {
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
    @Nullable Slot<?>[] oldSlots = slots;
    hashes = new int[cells];
    slots = new Slot<?>[cells];
    for (int cell = 0; cell < oldHashes.length; cell++) {
      if (oldHashes[cell] != FREE) {
        place(oldHashes[cell], oldSlots[cell]);
      }
    }
  }
}

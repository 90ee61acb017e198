package io.viewq.rows;

import org.jspecify.annotations.Nullable;

/** Slots in the order of their arrival, and their total weight. */
final class SlotRing {
  private @Nullable Slot oldest;
  private @Nullable Slot newest;
  long bytes;

  @Nullable Slot oldest() {
    return oldest;
  }

  /** Takes a slot that is in no ring. */
  void add(Slot slot) {
    Slot last = newest;
    if (last == null) {
      oldest = slot;
    } else {
      last.next = slot;
    }
    slot.previous = last;
    slot.ring = this;
    newest = slot;
    bytes += slot.weight;
  }

  void remove(Slot slot) {
    Slot previous = slot.previous;
    Slot next = slot.next;
    if (previous == null) {
      oldest = next;
    } else {
      previous.next = next;
    }
    if (next == null) {
      newest = previous;
    } else {
      next.previous = previous;
    }
    slot.previous = null;
    slot.next = null;
    slot.ring = null;
    bytes -= slot.weight;
  }
}

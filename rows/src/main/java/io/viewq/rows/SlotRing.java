package io.viewq.rows;

import org.jspecify.annotations.Nullable;

/** Slots in the order of their arrival, and their total weight. */
final class SlotRing {
  /** A member of a ring. On its own, it is linked to itself. */
  static class Link {
    private Link previous = this;
    private Link next = this;
  }

  private final Link anchor = new Link();
  long bytes;

  @Nullable Slot<?> oldest() {
    return anchor.next instanceof Slot<?> slot ? slot : null;
  }

  void add(Link link) {
    link.previous = anchor.previous;
    link.next = anchor;
    anchor.previous.next = link;
    anchor.previous = link;
  }

  static void remove(Link link) {
    link.previous.next = link.next;
    link.next.previous = link.previous;
    link.previous = link;
    link.next = link;
  }
}

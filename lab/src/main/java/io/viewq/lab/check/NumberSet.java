package io.viewq.lab.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A set of numbers that fills from zero, roughly in order. A full page shrinks to one bit. */
final class NumberSet {
  private static final int PAGE_SIZE = 4_096;

  private final BitSet fullPages = new BitSet();
  private final Map<Integer, BitSet> partialPages = new HashMap<>();

  /** Returns false if the set had it already. */
  boolean add(long number) {
    if (contains(number)) {
      return false;
    }
    int index = pageOf(number);
    BitSet page = partialPages.computeIfAbsent(index, _ -> new BitSet());
    page.set((int) (number % PAGE_SIZE));
    if (page.nextClearBit(0) == PAGE_SIZE) {
      partialPages.remove(index);
      fullPages.set(index);
    }
    return true;
  }

  /** Returns the lowest number from this one up that the set lacks. */
  long nextAbsent(long from) {
    for (int index = pageOf(from); ; index++) {
      index = fullPages.nextClearBit(index);
      long start = (long) index * PAGE_SIZE;
      int offset = (int) Math.max(0, from - start);
      BitSet page = partialPages.get(index);
      int absent = page == null ? offset : page.nextClearBit(offset);
      if (absent < PAGE_SIZE) {
        return start + absent;
      }
    }
  }

  boolean contains(long number) {
    int index = pageOf(number);
    BitSet page = partialPages.get(index);
    return fullPages.get(index) || (page != null && page.get((int) (number % PAGE_SIZE)));
  }

  private static int pageOf(long number) {
    return Math.toIntExact(number / PAGE_SIZE);
  }
}

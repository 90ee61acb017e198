package io.viewq.lab.check;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A set of numbers that fills from zero, roughly in order, and that any thread may add to. A full
 * page gives up its bits.
 */
final class NumberSet {
  private static final int WORDS_PER_PAGE = 64;
  private static final int PAGE_SIZE = WORDS_PER_PAGE * Long.SIZE;
  private static final long ALL_SET = -1L;
  private static final AtomicLongArray FULL = fullPage();

  private final Map<Integer, AtomicLongArray> pages = new ConcurrentHashMap<>();
  // Spares each search from zero the walk over them.
  private final AtomicInteger leadingFullPages = new AtomicInteger();

  /** Returns false if the set had it already. */
  boolean add(long number) {
    int index = pageOf(number);
    AtomicLongArray page = pages.get(index);
    if (page == null) {
      page = pages.computeIfAbsent(index, _ -> new AtomicLongArray(WORDS_PER_PAGE));
    }
    long bit = bitOf(number);
    long before = page.getAndAccumulate(wordOf(number), bit, (word, added) -> word | added);
    if ((before | bit) == ALL_SET && nextClearBit(page, 0) == PAGE_SIZE) {
      pages.put(index, FULL);
    }
    return (before & bit) == 0;
  }

  /** Returns the lowest number from this one up that the set lacks. */
  @SuppressWarnings("ReferenceEquality") // One object stands for all full pages.
  long nextAbsent(long from) {
    for (int index = Math.max(pageOf(from), leadingFullPages.get()); ; index++) {
      long start = (long) index * PAGE_SIZE;
      int offset = (int) Math.max(0, from - start);
      AtomicLongArray page = pages.get(index);
      if (page == FULL) {
        leadingFullPages.compareAndSet(index, index + 1);
        continue;
      }
      int absent = page == null ? offset : nextClearBit(page, offset);
      if (absent < PAGE_SIZE) {
        return start + absent;
      }
    }
  }

  boolean contains(long number) {
    AtomicLongArray page = pages.get(pageOf(number));
    return page != null && (page.get(wordOf(number)) & bitOf(number)) != 0;
  }

  private static int nextClearBit(AtomicLongArray page, int from) {
    long skipped = bitOf(from) - 1;
    for (int word = wordOf(from); word < WORDS_PER_PAGE; word++) {
      long bits = page.get(word) | skipped;
      if (bits != ALL_SET) {
        return word * Long.SIZE + Long.numberOfTrailingZeros(~bits);
      }
      skipped = 0;
    }
    return PAGE_SIZE;
  }

  private static int pageOf(long number) {
    return Math.toIntExact(number / PAGE_SIZE);
  }

  private static int wordOf(long number) {
    return (int) (number % PAGE_SIZE) / Long.SIZE;
  }

  private static long bitOf(long number) {
    return 1L << (number % Long.SIZE);
  }

  private static AtomicLongArray fullPage() {
    AtomicLongArray page = new AtomicLongArray(WORDS_PER_PAGE);
    for (int word = 0; word < WORDS_PER_PAGE; word++) {
      page.set(word, ALL_SET);
    }
    return page;
  }
}

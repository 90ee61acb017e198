package io.viewq.group.log;

import io.viewq.group.Invariant;
import io.viewq.group.MemoryPool;
import java.util.ArrayList;
import java.util.List;

/** The newest entries of a log, in memory: a ring that is addressed by index. */
final class LogTail {
  private record Slot(Entry entry, long bytesBefore) {}

  private final MemoryPool.Account memory;
  private Slot[] ring = new Slot[16];
  private long first;
  private long next;
  private long totalBytes;

  LogTail(long nextIndex, MemoryPool.Account memory) {
    this.memory = memory;
    first = nextIndex;
    next = nextIndex;
  }

  long first() {
    return first;
  }

  long last() {
    return next - 1;
  }

  Entry get(long index) {
    return slot(index).entry;
  }

  /** Returns entries from the index on until they reach that size; at least one. */
  List<Entry> from(long index, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    for (long bytes = 0; index < next && bytes < maxBytes; index++) {
      Entry entry = get(index);
      entries.add(entry);
      bytes += entry.size();
    }
    return entries;
  }

  /** Returns the size of the entries after the index, or the largest long if some have left. */
  long bytesAfter(long index) {
    if (index >= last()) {
      return 0;
    }
    return index + 1 < first ? Long.MAX_VALUE : totalBytes - slot(index + 1).bytesBefore;
  }

  void add(Entry entry) {
    if (next - first == ring.length) {
      Slot[] larger = new Slot[2 * ring.length];
      for (long index = first; index < next; index++) {
        larger[(int) (index & (larger.length - 1))] = slot(index);
      }
      ring = larger;
    }
    ring[offset(next++)] = new Slot(entry, totalBytes);
    totalBytes += entry.size();
    memory.take(entry.heapBytes());
  }

  void removeFirst() {
    clear(first);
    first++;
  }

  void removeAll() {
    while (first < next) {
      removeFirst();
    }
  }

  Entry removeLast() {
    Slot removed = slot(last());
    totalBytes = removed.bytesBefore;
    clear(last());
    next--;
    return removed.entry;
  }

  @SuppressWarnings("NullAway") // Slots outside [first, next) are never read.
  private void clear(long index) {
    memory.giveBack(get(index).heapBytes());
    ring[offset(index)] = null;
  }

  private Slot slot(long index) {
    Invariant.check(index >= first && index < next, "an entry is not in memory");
    return ring[offset(index)];
  }

  private int offset(long index) {
    return (int) (index & (ring.length - 1));
  }
}

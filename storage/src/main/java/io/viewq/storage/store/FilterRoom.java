package io.viewq.storage.store;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * What all of a node's {@link KeyFilter}s share: some of the heap, and a thread for their scans.
 */
record FilterRoom(Executor thread, Semaphore words) {
  /** For 16 million keys, whose scan takes some seconds. */
  static final int MOST_WORDS = 1 << 22;

  FilterRoom(Executor thread, long bytes) {
    this(thread, new Semaphore(Math.toIntExact(bytes / Long.BYTES)));
  }

  /** Returns an empty filter, or null if there is no room for it. */
  long @Nullable [] take(int count) {
    return words.tryAcquire(count) ? new long[count] : null;
  }

  void giveBack(long @Nullable [] filter) {
    if (filter != null) {
      words.release(filter.length);
    }
  }
}

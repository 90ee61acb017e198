package io.viewq.storage.store;

/**
 * Tells whether reads have lately waited for the disk. Reading ahead on another thread doubles a
 * read's CPU time, and gains nothing while the kernel has the files cached. See
 * journal/decisions/reading-ahead.md.
 */
final class ReadTimes {
  /** A read from the page cache takes about a third of this, and one from an SSD twice as long. */
  private static final long SLOW_NANOS = 150_000;

  /** A thread that loses its core in one read must not make all reads seem slow. */
  private static final long MOST_NANOS = 2_000_000;

  private static final int READS_AVERAGED = 64;

  /** Threads may overwrite each other's updates, which only leaves out a read. */
  private volatile long averageNanos = MOST_NANOS;

  /** Takes the time of a read that found its row. Filters answer the others from memory. */
  void note(long nanos) {
    long average = averageNanos;
    averageNanos = average + (Math.min(nanos, MOST_NANOS) - average) / READS_AVERAGED;
  }

  boolean areSlow() {
    return averageNanos > SLOW_NANOS;
  }
}

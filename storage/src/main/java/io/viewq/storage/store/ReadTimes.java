package io.viewq.storage.store;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Tells whether reads have lately waited for the disk. Reading ahead on another thread doubles a
 * read's CPU time, and gains nothing while the kernel has the files cached. See
 * journal/decisions/reading-ahead.md.
 */
final class ReadTimes {
  /** A read from an SSD waits for twice as long. */
  private static final long SLOW_NANOS = 100_000;

  /** A thread that loses its core in one read must not make all reads seem slow. */
  private static final long MOST_NANOS = 1_000_000;

  private static final int READS_AVERAGED = 64;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Threads may overwrite each other's updates, which only leaves out a read. */
  private volatile long averageNanos = MOST_NANOS;

  /**
   * Returns a clock that runs only while this thread does not. On a saturated machine, a read from
   * the page cache computes for as long as an idle one would wait for an SSD.
   */
  static long waitedNanos() {
    return System.nanoTime() - THREADS.getCurrentThreadCpuTime();
  }

  /** Takes for how long a read waited that found its row. Filters answer the others from memory. */
  void note(long nanos) {
    long average = averageNanos;
    averageNanos = average + (Math.min(nanos, MOST_NANOS) - average) / READS_AVERAGED;
  }

  boolean areSlow() {
    return averageNanos > SLOW_NANOS;
  }
}

package io.viewq.lab.check;

/**
 * A task's place among all that were ever enqueued in its queue. The backlog is one series, and the
 * tasks of each run's devices are another, so a run need not know where the last one broke off.
 */
record TaskNumber(int series, long index) {
  static final int BACKLOG = 0;
  static final int SERIES_LIMIT = 1 << 26;

  private static final int INDEX_BITS = 36;

  TaskNumber {
    if (series < 0 || series >= SERIES_LIMIT || index >>> INDEX_BITS != 0) {
      throw new IllegalArgumentException("no task has the number " + series + "-" + index);
    }
  }

  static TaskNumber unpack(long packed) {
    return new TaskNumber((int) (packed >>> INDEX_BITS), packed & ((1L << INDEX_BITS) - 1));
  }

  /** Returns the number in 62 bits. */
  long packed() {
    return ((long) series << INDEX_BITS) | index;
  }

  TaskNumber plus(long count) {
    return new TaskNumber(series, index + count);
  }
}

package io.viewq.service;

/**
 * Gives one kind of entry half of a replica's time. Their messages are tiny and their work is not,
 * so no window of bytes holds them back. Sent one after another, they would go at this replica's
 * full speed, and any slower replica would fall behind for as long as they lasted, with all its
 * clients.
 */
final class TimeShare {
  /** A stall of this replica must not keep the work waiting as long again. */
  static final long LONGEST_MILLIS = 250;

  private final long burstMillis;
  private long endMillis = Long.MIN_VALUE;

  /** After a quiet time, that much work may go at full speed. */
  TimeShare(long burstMillis) {
    this.burstMillis = burstMillis;
  }

  void noteEntry(long beganMillis, long endedMillis) {
    long fromMillis = Math.max(endMillis, beganMillis - burstMillis);
    endMillis =
        Math.min(fromMillis + 2 * (endedMillis - beganMillis), endedMillis + LONGEST_MILLIS);
  }

  long endMillis() {
    return endMillis;
  }
}

package io.viewq.service;

/**
 * Gives one kind of entry a part of a replica's time. Their messages are tiny and their work is
 * not, so no window of bytes holds them back. Sent one after another, they would go at this
 * replica's full speed, and any slower replica would fall behind for as long as they lasted, with
 * all its clients.
 */
final class TimeShare {
  /** A stall of this replica must not keep the work waiting as long again. */
  static final long LONGEST_MILLIS = 250;

  private final long burstMillis;
  private final int parts;
  private final long longestMillis;
  private long endMillis = Long.MIN_VALUE;

  /** Gives half. After a quiet time, that much work may go at full speed. */
  TimeShare(long burstMillis) {
    this(burstMillis, 2, LONGEST_MILLIS);
  }

  /** Gives one of that many equal parts, but with no longer pause than that. */
  TimeShare(long burstMillis, int parts, long longestMillis) {
    this.longestMillis = longestMillis;
    this.parts = parts;
    this.burstMillis = burstMillis;
  }

  void noteEntry(long beganMillis, long endedMillis) {
    long fromMillis = Math.max(endMillis, beganMillis - burstMillis);
    endMillis =
        Math.min(fromMillis + parts * (endedMillis - beganMillis), endedMillis + longestMillis);
  }

  long endMillis() {
    return endMillis;
  }
}

package io.viewq.rows;

/** The store's key spaces, which differ in how they are used and so in how they are best kept. */
public enum Table {
  /** Rows that change, read by key: tasks, queues, locks, sessions. Many look-ups miss. */
  ROWS,
  /** Often rewritten, soon deleted, read by key and often missed: pages of ordered indexes. */
  INDEXES,
  /**
   * Written once, looked up by key and mostly missed, dropped by range: what is kept for a time.
   */
  FINISHED,
  /** Large blocks written once in key order, rarely read, dropped by range: results. */
  RESULTS,
  /** Large values written once in key order, read once, and deleted in any order: runs of tasks. */
  RUNS,
  /** Pages of hash indexes: written once, read at random, and deleted within seconds or hours. */
  HASHES,
  /** Large blocks written once in key order, rarely read, dropped by range: finished tasks. */
  ARCHIVE,
  /** Like {@link #RUNS}, but up to 256 KiB each, so compressing must be quick: large payloads. */
  PAYLOADS
}

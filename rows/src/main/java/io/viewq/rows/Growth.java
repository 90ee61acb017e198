package io.viewq.rows;

/** What an operation adds to the disk, which decides how soon a shortage of space stops it. */
public enum Growth {
  /**
   * What outlasts the retry window, and has no room kept for it: tasks, large results, and the
   * events of updates.
   */
  LASTING,
  /** A session, which is small but stays for a day. No work can be done without one. */
  SESSION,
  /** The payloads of claimed tasks, which the claim's result holds for the retry window. */
  PAYLOADS,
  /** The index pages of one task, which take the disk twice until they are merged. */
  PAGES,
  /** A few names and numbers. */
  SLIGHT
}

package io.viewq.dispatch;

/** What an operation adds to the disk, which decides how soon a shortage of space stops it. */
public enum Growth {
  /** Bytes that the client supplies, and that outlast the retry window: tasks and their results. */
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

package io.viewq.service;

/**
 * Counts a replica's calls by their deadlines, roughly, so that a tick need not look through all
 * the places where calls wait unless one of them is nearly due.
 */
final class DueCalls {
  private static final int STEP_MILLIS = 512;

  /** Covers the longest wait. Deadlines that share a slot only cause a needless look. */
  private static final int SLOTS = 256;

  private final int[] counts = new int[SLOTS];
  private int total;

  /** No call is due in an earlier step. */
  private long firstStep = Long.MAX_VALUE;

  void add(long deadlineMillis) {
    long step = Math.floorDiv(deadlineMillis, STEP_MILLIS);
    counts[Math.floorMod(step, SLOTS)]++;
    total++;
    firstStep = Math.min(firstStep, step);
  }

  void remove(long deadlineMillis) {
    counts[Math.floorMod(Math.floorDiv(deadlineMillis, STEP_MILLIS), SLOTS)]--;
    if (--total == 0) {
      firstStep = Long.MAX_VALUE;
    }
  }

  boolean mayHaveAnyBy(long millis) {
    long lastStep = Math.floorDiv(millis, STEP_MILLIS);
    while (firstStep <= lastStep && counts[Math.floorMod(firstStep, SLOTS)] == 0) {
      firstStep++;
    }
    return firstStep <= lastStep;
  }
}

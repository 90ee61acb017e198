package io.viewq.group.detector;

import java.util.Arrays;

/**
 * The stall that keeps recurring, as it does on machines that are short of processor time. Such
 * stalls vary so much that the longest of the last few seconds is soon exceeded. A single event,
 * such as a node's start, makes no habit.
 */
final class StallHabit {
  private static final long PERIOD_MILLIS = 2_500;
  private static final int PERIODS = 24;

  /** A stall is a habit once so many of the periods have had one as long. */
  private static final int RECURRENCES = 5;

  /** Rare stalls are so many times as long as the habitual one. */
  private static final int SPREAD = 4;

  private static final long LONGEST_ALLOWANCE_MILLIS = 1_000;

  private final long harmlessMillis;
  private final long[] longest = new long[PERIODS];
  private long period;
  private long habitMillis;

  /** Takes the longest stall that is no sign of anything. */
  StallHabit(long harmlessMillis) {
    this.harmlessMillis = harmlessMillis;
  }

  void add(long millis, long now) {
    advanceTo(now);
    int slot = (int) (period % PERIODS);
    if (millis > Math.max(harmlessMillis, longest[slot])) {
      longest[slot] = millis;
      findHabit();
    }
  }

  /** Returns the stall that is to be expected now and then, or 0 if there is no habit. */
  long allowanceMillis(long now) {
    advanceTo(now);
    return Math.min(SPREAD * habitMillis, LONGEST_ALLOWANCE_MILLIS);
  }

  private void advanceTo(long now) {
    while (period < now / PERIOD_MILLIS) {
      longest[(int) (++period % PERIODS)] = 0;
      findHabit();
    }
  }

  private void findHabit() {
    long[] sorted = longest.clone();
    Arrays.sort(sorted);
    habitMillis = sorted[PERIODS - RECURRENCES];
  }
}

package io.viewq.group.detector;

/** The largest of the values of the last five to ten seconds. */
final class RecentMaximum {
  private static final long PERIOD_MILLIS = 5_000;

  private final long least;
  private long period;
  private long current;
  private long previous;

  /** Takes what it gives while there are no values. */
  RecentMaximum(long least) {
    this.least = least;
    current = least;
    previous = least;
  }

  void add(long value, long now) {
    advanceTo(now);
    current = Math.max(current, value);
  }

  long get(long now) {
    advanceTo(now);
    return Math.max(current, previous);
  }

  private void advanceTo(long now) {
    long next = now / PERIOD_MILLIS;
    if (next != period) {
      previous = next == period + 1 ? current : least;
      current = least;
      period = next;
    }
  }
}

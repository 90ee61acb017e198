package io.viewq.group.detector;

/** A time that grows fourfold whenever it has proved too short, until that is long past. */
final class BackOff {
  private static final int GROWTH = 4;
  private static final long MEMORY_MILLIS = 300_000;

  private final long firstMillis;
  private final long longestMillis;
  private long millis;
  private long prolongedAt;

  BackOff(long firstMillis, long longestMillis) {
    this.firstMillis = firstMillis;
    this.longestMillis = longestMillis;
    millis = firstMillis;
  }

  long millis(long now) {
    return now - prolongedAt > millis + MEMORY_MILLIS ? firstMillis : millis;
  }

  void reset() {
    millis = firstMillis;
  }

  void prolong(long now) {
    millis = Math.min(GROWTH * millis(now), longestMillis);
    prolongedAt = now;
  }
}

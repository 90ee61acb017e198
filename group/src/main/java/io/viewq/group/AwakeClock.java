package io.viewq.group;

/**
 * Counts the time in which a node was running and could listen. Timeouts use it, so that a node
 * that wakes from a pause does not blame the silence on others.
 */
public final class AwakeClock {
  /** A longer gap between ticks is taken for a pause, and only this much of it counts. */
  private static final long LONGEST_STEP_MILLIS = 50;

  private final Clock clock;
  private long lastTickMillis;
  private long awakeMillis;

  public AwakeClock(Clock clock) {
    this.clock = clock;
    lastTickMillis = clock.monotonicMillis();
  }

  /** Advances, and returns whether the node was paused since the last tick. */
  public boolean tick() {
    long gapMillis = clock.monotonicMillis() - lastTickMillis;
    lastTickMillis += gapMillis;
    awakeMillis += Math.min(gapMillis, LONGEST_STEP_MILLIS);
    return gapMillis > LONGEST_STEP_MILLIS;
  }

  /** Returns the time awake, as of the last tick. */
  public long now() {
    return awakeMillis;
  }

  public long since(long thenMillis) {
    return awakeMillis - thenMillis;
  }
}

package io.viewq.loop;

import io.viewq.group.Clock;

/**
 * Notices when a loop has stood still, as all do while their process is stopped. What is read from
 * a socket just afterwards looks new, but may have arrived at any time since the pause began.
 */
public final class Pauses {
  /** A longer gap between ticks is a pause. */
  public static final long LONGEST_STEP_MILLIS = 250;

  /** What gathered in a pause is read in as long again, and in this time at most. */
  private static final long AFTERMATH_MILLIS = 1_000;

  private record State(long tickMillis, long pausedMillis, long caughtUpMillis) {
    State at(long nowMillis) {
      long gapMillis = nowMillis - tickMillis;
      if (gapMillis <= LONGEST_STEP_MILLIS) {
        return new State(nowMillis, pausedMillis, caughtUpMillis);
      }
      long endMillis = nowMillis + Math.min(gapMillis, AFTERMATH_MILLIS);
      // A pause may begin before the backlog of the last has been read. But a node that only
      // stutters must not take all requests for ever older, so short ones do not add up.
      return tickMillis < caughtUpMillis && tickMillis - pausedMillis > gapMillis
          ? new State(nowMillis, pausedMillis, caughtUpMillis + gapMillis)
          : new State(nowMillis, tickMillis, endMillis);
    }
  }

  private final Clock clock;

  /** Until the first tick, it sees no gap. */
  private volatile State state = new State(Long.MAX_VALUE / 2, 0, Long.MIN_VALUE);

  public Pauses(Clock clock) {
    this.clock = clock;
  }

  /** The loop calls this many times a second. */
  public void tick() {
    state = state.at(clock.monotonicMillis());
  }

  /** Returns for how long what is read now may have waited. For any thread, also before a tick. */
  public long waitedMillis() {
    State last = state;
    long nowMillis = clock.monotonicMillis();
    State now = last.at(nowMillis);
    return nowMillis < now.caughtUpMillis ? nowMillis - now.pausedMillis : 0;
  }
}

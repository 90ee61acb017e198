package io.viewq.group.detector;

import org.jspecify.annotations.Nullable;

/**
 * Tells for how long the heartbeats that go one way have brought no news. Each names the syncs of
 * both nodes' logs, so any write on either node is news. Sender and receiver work this out from the
 * same heartbeats, by the sender's clock, and so agree without a word on when fewer will do.
 */
final class Repetition {
  /** One short gap may only make up for a late heartbeat. */
  private static final int TELLING_GAPS = 3;

  private @Nullable Heartbeat last;
  private long millis;
  private int shortGaps;

  void add(Heartbeat next) {
    long gapMillis = last == null ? 0 : next.sentMillis() - last.sentMillis();
    millis = isNews(next) ? 0 : millis + gapMillis;
    boolean isShort = gapMillis < FailureDetector.IDLE_BEAT_MILLIS / 2;
    shortGaps = isShort ? Math.min(shortGaps + 1, TELLING_GAPS) : 0;
    last = next;
  }

  /** That the sender does not hear the receiver is always news. */
  boolean isNews(Heartbeat next) {
    return last == null
        || !last.hearsYou()
        || !next.hearsYou()
        || !next.own().equals(last.own())
        || !next.yours().equals(last.yours())
        || !next.health().equals(last.health())
        || next.findsYouSlow() != last.findsYouSlow();
  }

  /** Returns the time from the last news to the last heartbeat. */
  long millis() {
    return millis;
  }

  /** Whether the last few heartbeats were sent at each tick. */
  boolean isAtFullRate() {
    return shortGaps == TELLING_GAPS;
  }
}

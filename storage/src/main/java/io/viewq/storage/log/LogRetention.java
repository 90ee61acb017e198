package io.viewq.storage.log;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Buys time for a replica that needs the log's oldest entries, as one does while it copies a
 * snapshot. Were they trimmed at the hard cap it would start again, and under a heavy enough load
 * for ever.
 *
 * <p>Half of the room between the soft budget and the hard cap may be used at once. The other half
 * is handed out evenly as the oldest segment ages. So bulk work is slowed and never stopped,
 * however slow the replica is. Each time that this was not enough the time doubles, so a copy of
 * any length ends at some try.
 */
final class LogRetention {
  /** Ten minutes then become ten hours, and the log may still grow a little. */
  private static final int MOST_DOUBLINGS = 6;

  /** After so many reprieves in which nothing wanted was trimmed, the usual one holds again. */
  private static final int CALM_REPRIEVES = 4;

  private final SegmentChain chain;
  private final LogLimits limits;

  /** When each segment was first seen to be the newest, by number. */
  private final NavigableMap<Long, Long> begunMillis = new TreeMap<>();

  private int doublings;
  private long doubledAtMillis;
  private long fellShortAtMillis;

  LogRetention(SegmentChain chain, LogLimits limits) {
    this.chain = chain;
    this.limits = limits;
  }

  /** Notes that wanted entries were trimmed. Copies that are spoiled together count once. */
  void fellShort(long nowMillis) {
    fellShortAtMillis = nowMillis;
    if (doublings == 0 || nowMillis - doubledAtMillis > millis()) {
      doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
      doubledAtMillis = nowMillis;
    }
  }

  private long millis() {
    return (long) limits.reprieveMillis() << doublings;
  }

  /** Returns whether the log is larger than it may yet be. Call it often, as it notes the time. */
  boolean isOverdrawn(long nowMillis) {
    if (nowMillis - fellShortAtMillis > CALM_REPRIEVES * millis()) {
      doublings = 0;
    }
    begunMillis.putIfAbsent(chain.newest().number(), nowMillis);
    long oldest = chain.oldestSealed().orElse(chain.newest()).number();
    begunMillis.headMap(oldest, true).clear();
    long ageMillis = begunMillis.isEmpty() ? 0 : nowMillis - begunMillis.firstEntry().getValue();
    double share = (1 + (double) ageMillis / (double) millis()) / 2;
    long roomBytes = limits.hardBytes() - limits.softBytes();
    return share < 1 && chain.sizeBytes() > limits.softBytes() + share * roomBytes;
  }
}

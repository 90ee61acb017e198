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
 * however slow the replica is.
 */
final class Reprieve {
  private final SegmentChain chain;
  private final LogLimits limits;

  /** When each segment was first seen to be the newest, by number. */
  private final NavigableMap<Long, Long> begunMillis = new TreeMap<>();

  Reprieve(SegmentChain chain, LogLimits limits) {
    this.chain = chain;
    this.limits = limits;
  }

  /** Returns whether the log is larger than it may yet be. Call it often, as it notes the time. */
  boolean isOverdrawn(long nowMillis) {
    begunMillis.putIfAbsent(chain.newest().number(), nowMillis);
    long oldest = chain.oldestSealed().orElse(chain.newest()).number();
    begunMillis.headMap(oldest, true).clear();
    long ageMillis = begunMillis.isEmpty() ? 0 : nowMillis - begunMillis.firstEntry().getValue();
    double share = (1 + (double) ageMillis / limits.reprieveMillis()) / 2;
    long roomBytes = limits.hardBytes() - limits.softBytes();
    return share < 1 && chain.sizeBytes() > limits.softBytes() + share * roomBytes;
  }
}

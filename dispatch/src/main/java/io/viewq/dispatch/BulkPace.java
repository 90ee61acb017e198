package io.viewq.dispatch;

import io.viewq.group.MemoryPool;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How fast one node's groups together may send batches of tasks. A loader that waits for its
 * answers fills whatever is slowest, and from the multicast on every queue is also a claim's. So a
 * node has only a few batches in flight, and pauses between them while any replica is behind. All
 * methods are for any thread.
 */
public final class BulkPace {
  /** Four full batches, so that some are replicated while others are checked or applied. */
  static final int WORK_IN_FLIGHT = 4_000;

  /** So a replica that stays behind slows a load, but does not make it fail. */
  static final long LONGEST_PAUSE_MILLIS = 250;

  /** A replica is behind if it applies a large entry later than this after it was ordered. */
  static final long TOLERATED_LAG_MILLIS = 25;

  /** Counts {@linkplain Call#work work}, not bytes. */
  final MemoryPool inFlight = new MemoryPool(WORK_IN_FLIGHT);

  private final AtomicLong behindUntilMillis = new AtomicLong(Long.MIN_VALUE);
  private volatile boolean isNeighbourBehind;

  /** Whether this node asks its neighbours to pause. */
  public boolean isBehind(long nowMillis) {
    return nowMillis < behindUntilMillis.get();
  }

  public void setNeighbourBehind(boolean isNeighbourBehind) {
    this.isNeighbourBehind = isNeighbourBehind;
  }

  /** Notes a large entry that a replica here has applied, and asks for the time to catch up. */
  void noteApplied(long lagMillis, boolean isStoreBehind, long nowMillis) {
    long pauseMillis =
        isStoreBehind
            ? 2 * LONGEST_PAUSE_MILLIS // This must last until the entries after the pause renew it.
            : Math.min(lagMillis - TOLERATED_LAG_MILLIS, LONGEST_PAUSE_MILLIS);
    if (pauseMillis > 0) {
      behindUntilMillis.accumulateAndGet(nowMillis + pauseMillis, Math::max);
    }
  }

  boolean mustPause(long nowMillis) {
    return isNeighbourBehind || isBehind(nowMillis);
  }
}

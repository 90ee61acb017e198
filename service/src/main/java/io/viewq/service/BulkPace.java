package io.viewq.service;

import io.viewq.group.MemoryPool;
import io.viewq.rows.Store;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * How fast one node's groups together may send batches of tasks. A loader that waits for its
 * answers fills whatever is slowest, and from the multicast on every queue is also a claim's. So a
 * node has only a few batches in flight, and pauses between them while any replica is behind. All
 * methods are for any thread.
 */
public final class BulkPace {
  /**
   * Six full batches, so that some are replicated while others are checked or applied. More would
   * load little faster, and make claims wait. See journal/decisions/bulk-load.md.
   */
  private static final int WORK_IN_FLIGHT = 6_000;

  /** So a replica that stays behind slows a load, but does not make it fail. */
  static final long LONGEST_PAUSE_MILLIS = 250;

  /** A follower that waits for no entry may hear this late that one is stable, queue or not. */
  static final long NOTICE_MILLIS = 10;

  /** The node's groups share one database, and asking whether it is behind takes its main lock. */
  private static final long STORE_CHECK_MILLIS = 10;

  /** The room of a delivered batch, which is kept from the next. */
  private record Pause(int work, boolean isShared, long endMillis) {}

  /** Counts {@linkplain Call#work work}, not bytes. It is the lock of its accounts. */
  final MemoryPool inFlight = new MemoryPool(WORK_IN_FLIGHT);

  private final MemoryPool.Account paused = inFlight.open(() -> {});
  private final Queue<Pause> pauses = new ConcurrentLinkedQueue<>();
  private final DelayTarget target = new DelayTarget();
  private volatile long behindUntilMillis = Long.MIN_VALUE;
  private volatile boolean isNeighbourBehind;
  private volatile boolean isOtherSiteBehind;
  private volatile long nextStoreCheckMillis = Long.MIN_VALUE;

  /** Whether this node asks its neighbours to pause. */
  public boolean isBehind(long nowMillis) {
    return nowMillis < behindUntilMillis;
  }

  /** Takes whether any neighbour in this node's own site is behind. */
  public void setNeighbourBehind(boolean isNeighbourBehind) {
    this.isNeighbourBehind = isNeighbourBehind;
  }

  /** Takes the same of those in other sites, which have replicas of the shared groups only. */
  public void setOtherSiteBehind(boolean isOtherSiteBehind) {
    this.isOtherSiteBehind = isOtherSiteBehind;
  }

  /** Notes that a replica here has come to a large entry, that long after it was ordered. */
  void noteLag(long lagMillis, Store store, long nowMillis) {
    boolean isCheckDue = nowMillis >= nextStoreCheckMillis;
    if (isCheckDue) {
      nextStoreCheckMillis = nowMillis + STORE_CHECK_MILLIS;
    }
    pauseFor(lagMillis, isCheckDue && store.isBehind(), nowMillis);
  }

  private synchronized void pauseFor(long lagMillis, boolean isStoreBehind, long nowMillis) {
    long excessMillis =
        lagMillis - NOTICE_MILLIS - target.millisWith(Math.max(0, lagMillis), nowMillis);
    long pauseMillis =
        isStoreBehind
            ? 2 * LONGEST_PAUSE_MILLIS // This must last until the entries after the pause renew it.
            : Math.min(excessMillis, LONGEST_PAUSE_MILLIS);
    behindUntilMillis = Math.max(behindUntilMillis, nowMillis + pauseMillis);
  }

  /** Notes that one of this node's batches has been delivered, before it gives back its room. */
  void delivered(int work, boolean isShared, long nowMillis) {
    if (mustPause(isShared, nowMillis)) {
      synchronized (inFlight) {
        paused.take(work);
        pauses.add(new Pause(work, isShared, nowMillis + LONGEST_PAUSE_MILLIS));
      }
    }
  }

  void endPauses(long nowMillis) {
    if (pauses.isEmpty()) {
      return;
    }
    synchronized (inFlight) {
      while (!pauses.isEmpty()
          && (pauses.element().endMillis() <= nowMillis
              || !mustPause(pauses.element().isShared(), nowMillis))) {
        paused.giveBack(pauses.remove().work());
      }
    }
  }

  private boolean mustPause(boolean isShared, long nowMillis) {
    return isNeighbourBehind || (isShared && isOtherSiteBehind) || isBehind(nowMillis);
  }
}

package io.viewq.service;

/**
 * The time that all of a node's groups together may spend on work for which nobody waits: purging
 * the zones that were split off, and counting anew. It is a fifth of one thread. Paced group by
 * group, a few moves would fill the threads, and a node that had fallen behind could not catch up.
 * All methods are for any thread.
 */
final class BackgroundTime {
  private static final int PARTS = 5;

  /** A turn that took longer than a quarter of this has probably met a pause of the process. */
  private static final long LONGEST_PAUSE_MILLIS = 4_000;

  /** The groups tick together, and all would send a turn before the first had been charged. */
  private static final long BETWEEN_TURNS_MILLIS = 5;

  private final TimeShare share =
      new TimeShare(Dispatcher.TICK_MILLIS, PARTS, LONGEST_PAUSE_MILLIS);
  private long nextTurnMillis = Long.MIN_VALUE;

  synchronized boolean isLeft(long nowMillis) {
    return share.endMillis() <= nowMillis;
  }

  /** Whether a group may log a turn of its purge, which is charged only once it is delivered. */
  synchronized boolean hasTurn(long nowMillis) {
    return isLeft(nowMillis) && nextTurnMillis <= nowMillis;
  }

  synchronized boolean takeTurn(long nowMillis) {
    boolean hasTurn = hasTurn(nowMillis);
    if (hasTurn) {
      nextTurnMillis = nowMillis + BETWEEN_TURNS_MILLIS;
    }
    return hasTurn;
  }

  synchronized void spend(long beganMillis, long endedMillis) {
    share.noteEntry(beganMillis, endedMillis);
  }
}

package io.viewq.group.sequencer;

/**
 * Spreads the replay of what a replica has missed over a few seconds. A node returns to all its
 * groups at once, and if each sent its share at full speed, the clients of all would wait.
 *
 * <p>It counts entries, since each costs a read of its own, whatever its size.
 */
final class ReplayPace {
  private static final int SPREAD_TICKS = 300;
  private static final int LEAST_ENTRIES_PER_TICK = 4;

  /** After a short absence, a busy group need not be slower than this multiple of its own rate. */
  private static final int RATE_MULTIPLE = 4;

  /** That multiple adds no more than this, since a very busy group has little time to spare. */
  private static final int MOST_ENTRIES_BY_RATE = 150;

  private long lastIndex;
  private long entriesPerTick;
  private long credit;
  private boolean isUrgent = true;

  ReplayPace(long lastIndex) {
    this.lastIndex = lastIndex;
  }

  /**
   * Allows for as much as the log has grown, and for a share of the longest lag on top. So the
   * replica catches up under any load.
   *
   * @param lag the entries that are still to be sent
   * @param urgent whether the group has no majority without this replica
   */
  void tick(long newLastIndex, long lag, boolean urgent) {
    long share = Math.max(LEAST_ENTRIES_PER_TICK, lag / SPREAD_TICKS);
    entriesPerTick = lag == 0 ? share : Math.max(entriesPerTick, share);
    long growth = newLastIndex - lastIndex;
    long byRate = Math.min(RATE_MULTIPLE * growth, MOST_ENTRIES_BY_RATE);
    credit = Math.min(0, credit) + Math.max(entriesPerTick, byRate) + growth;
    lastIndex = newLastIndex;
    isUrgent = urgent;
  }

  boolean allowsRead() {
    return isUrgent || credit > 0;
  }

  void read(int entries) {
    credit -= isUrgent ? 0 : entries;
  }
}

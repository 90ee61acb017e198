package io.viewq.group.detector;

import io.viewq.group.detector.LinkMeter.Bulk;
import io.viewq.group.detector.LinkMeter.Reading;

/** How far one peer's data link lags, and how often it has lately lost packets. */
final class DataPath {
  /** A tick is lossy if TCP has repaired one in so many of its packets. */
  private static final int LOSSY_ONE_IN = 50;

  private static final double LOSS_MEMORY_MILLIS = 250;

  /** A quiet link needs this long to show a small rate of loss. */
  private static final double USUAL_LOSS_MEMORY_MILLIS = 5_000;

  /** A longer lag is a failure, and no measure of what is usual. */
  private static final long LONGEST_LAG_MILLIS = 1_000;

  /** Holds the round trips negated, so that it gives the least. */
  private final RecentMaximum roundTrips = new RecentMaximum(-LONGEST_LAG_MILLIS);

  /** Slices keep the queue far shorter, but not from the first moment. */
  private static final long SLICE_DELAY_MILLIS = 200;

  /** A peer that pauses lags by as much as it is silent, and by this much more at most. */
  private static final long PAUSE_MARGIN_MILLIS = 30;

  /** As it wakes, its heartbeats may be so many ticks ahead of its echoes. */
  private static final int WAKING_TICKS = 2;

  private Reading last = Reading.NONE;
  private long lagMillis;
  private long peakMillis;
  private long bulkLagMillis;
  private boolean isBehindBulk;

  /** The ticks of the present lag that silence does not explain. */
  private int heardTicks;

  private long slicesAt = Integer.MIN_VALUE;
  private double lossyTicks;
  private double recentPackets;
  private double usualLossyTicks;
  private double usualPackets;
  private long laggedAt = Integer.MIN_VALUE;

  /** Takes a heartbeat's round trip. The least recent one is distance, and not lag. */
  void noteRoundTrip(long millis, long now) {
    roundTrips.add(-millis, now);
  }

  long distanceMillis(long now) {
    return -roundTrips.get(now);
  }

  /** Takes a tick's reading, and returns the peak of a lag that has just ended, or else 0. */
  long sample(Reading reading, long silenceMillis, long now, long stepMillis) {
    int packets = reading.packets() - last.packets();
    int repairs = reading.repairs() - last.repairs();
    boolean isLossy = repairs > 0 && packets > 0 && repairs >= packets / LOSSY_ONE_IN;
    double kept = 1 - stepMillis / LOSS_MEMORY_MILLIS;
    lossyTicks = lossyTicks * kept + (isLossy ? 1 : 0);
    // A link that was closed or unread has no last count.
    int carried = last.packets() == 0 ? 0 : Math.max(0, packets);
    recentPackets = recentPackets * kept + carried;
    double keptLong = 1 - stepMillis / USUAL_LOSS_MEMORY_MILLIS;
    usualLossyTicks = usualLossyTicks * keptLong + (isLossy && carried > 0 ? 1 : 0);
    usualPackets = usualPackets * keptLong + carried;
    last = reading;

    long waitedMillis = (long) reading.unansweredProbes() * FailureDetector.TICK_MILLIS;
    long formerMillis = lagMillis;
    lagMillis = Math.max(0, waitedMillis - distanceMillis(now));
    // What has queued behind a large message has yet to pass when that has.
    isBehindBulk = reading.bulk() != Bulk.NONE || (isBehindBulk && lagMillis > formerMillis);
    bulkLagMillis = isBehindBulk ? lagMillis : Math.min(lagMillis, bulkLagMillis);
    slicesAt = reading.bulk() == Bulk.SLICES ? now : slicesAt;
    peakMillis = Math.max(peakMillis, lagMillis);
    if (lagMillis > FailureDetector.TICK_MILLIS) {
      laggedAt = now;
      heardTicks += lagMillis - silenceMillis > PAUSE_MARGIN_MILLIS ? 1 : 0;
      return 0;
    }
    long endedMillis = peakMillis > LONGEST_LAG_MILLIS ? 0 : peakMillis;
    peakMillis = 0;
    heardTicks = 0;
    return endedMillis;
  }

  /** Returns for how long a probe has waited, in the peer's threads or on the way. */
  long lagMillis() {
    return lagMillis;
  }

  /**
   * Returns the part that counts against the peer. That leaves out a pause, from which it may be
   * catching up, and what arose behind large messages, as it would with any sequencer.
   */
  long unexcusedLagMillis() {
    return heardTicks > WAKING_TICKS && lagMillis == peakMillis ? lagMillis - bulkLagMillis : 0;
  }

  /** Returns how much slices may lately have delayed the heartbeats, which share their way. */
  long sliceDelayMillis(long now) {
    return now - slicesAt < LONGEST_LAG_MILLIS ? SLICE_DELAY_MILLIS : 0;
  }

  /** Counts ticks and not packets, since one burst that TCP repairs at once harms nobody. */
  double lossyTicks() {
    return lossyTicks;
  }

  /**
   * Returns this link's lossy ticks, or those that it would have if it were as busy as that one.
   */
  double lossyTicksBeside(DataPath busier) {
    return Math.max(lossyTicks, usualLossyTicks * busier.recentPackets / Math.max(1, usualPackets));
  }

  /** Says that the loss so far was a fault of this link's own, and excuses no other. */
  void forgetUsualLoss() {
    usualLossyTicks = 0;
    usualPackets = 0;
  }

  /** Packets that merely change places count as repairs too, but keep no probe waiting. */
  boolean hasLatelyLagged(long now) {
    return now - laggedAt < LOSS_MEMORY_MILLIS;
  }
}

package io.viewq.group.detector;

import io.viewq.group.detector.LinkMeter.Reading;

/** How far one peer's data link lags, and how often it has lately lost packets. */
final class DataPath {
  /** A tick is lossy if TCP has repaired one in so many of its packets. */
  private static final int LOSSY_ONE_IN = 50;

  private static final double LOSS_MEMORY_MILLIS = 250;

  /** A longer lag is a failure, and no measure of what is usual. */
  private static final long LONGEST_LAG_MILLIS = 1_000;

  /** Holds the round trips negated, so that it gives the least. */
  private final RecentMaximum roundTrips = new RecentMaximum(-LONGEST_LAG_MILLIS);

  private Reading last = Reading.NONE;
  private long lagMillis;
  private long peakMillis;
  private long bulkLagMillis;
  private double lossyTicks;

  /** Takes a heartbeat's round trip. The least recent one is distance, and not lag. */
  void noteRoundTrip(long millis, long now) {
    roundTrips.add(-millis, now);
  }

  /** Takes a tick's reading, and returns the peak of a lag that has just ended, or else 0. */
  long sample(Reading reading, long now, long stepMillis) {
    int packets = reading.packets() - last.packets();
    int repairs = reading.repairs() - last.repairs();
    boolean isLossy = repairs > 0 && packets > 0 && repairs >= packets / LOSSY_ONE_IN;
    lossyTicks = lossyTicks * (1 - stepMillis / LOSS_MEMORY_MILLIS) + (isLossy ? 1 : 0);
    last = reading;

    long waitedMillis = (long) reading.unansweredProbes() * FailureDetector.TICK_MILLIS;
    lagMillis = Math.max(0, waitedMillis + roundTrips.get(now));
    bulkLagMillis = reading.isAmidBulk() ? lagMillis : Math.min(bulkLagMillis, lagMillis);
    peakMillis = Math.max(peakMillis, lagMillis);
    if (lagMillis > FailureDetector.TICK_MILLIS) {
      return 0;
    }
    long endedMillis = peakMillis > LONGEST_LAG_MILLIS ? 0 : peakMillis;
    peakMillis = 0;
    return endedMillis;
  }

  /** Returns for how long a probe has waited, in the peer's threads or on the way. */
  long lagMillis() {
    return lagMillis;
  }

  /** Returns the part of it that arose behind large messages, as it would with any sequencer. */
  long bulkLagMillis() {
    return bulkLagMillis;
  }

  /** Counts ticks and not packets, since one burst that TCP repairs at once harms nobody. */
  double lossyTicks() {
    return lossyTicks;
  }
}

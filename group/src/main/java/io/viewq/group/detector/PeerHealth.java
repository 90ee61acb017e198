package io.viewq.group.detector;

import org.jspecify.annotations.Nullable;

/**
 * What one node has measured of one peer, and the {@link Pace} that it concludes. Times are in
 * {@linkplain Paces listened} milliseconds.
 */
final class PeerHealth {
  private static final long SUSPICION_MILLIS = 200;
  private static final long LONGEST_ROUND_TRIP_MILLIS = 1_000;

  /** The delay is an average over about this long. */
  private static final double DELAY_SPAN_MILLIS = 500;

  /** A node that has just started or woken stutters for this long, and leads no group yet. */
  private static final long SETTLING_MILLIS = 5_000;

  /** A slow peer must keep up for this long to be good again, or longer if leading slows it. */
  private static final long FIRST_RECOVERY_MILLIS = 10_000;

  private static final long LONGEST_RECOVERY_MILLIS = 640_000;

  /** A slowness that outlasts its verdict by this much did not come from leading groups. */
  private static final long OWN_FAULT_MILLIS = 5_000;

  /** Data is late if it takes this much longer than heartbeats. A node may pause for 200 ms. */
  private static final long LATE_DATA_MILLIS = 250;

  private final Direction inbound = new Direction();
  private final Direction outbound = new Direction();
  private LinkReport report = LinkReport.NONE;

  /** Whether the data link has caught up since it was opened, or was left unread. */
  private boolean hasDataCaughtUp;

  private long askedPaddingBytes;
  private long owedPaddingBytes;

  private double roundTripMillis;
  private double deviationMillis;

  private @Nullable String otherSite;
  private boolean isTrusted;
  private long trustedAt;
  private long heardAt;
  private long silenceMillis;
  private final RecentMaximum silences = new RecentMaximum();
  private boolean isLate;

  private double delayMillis;

  /** Time in which the delay was excessive, less the time since in which it was not. */
  private long excessMillis;

  private long patienceMillis;
  private long excessiveAt;
  private long slowAt;
  private boolean isSlow;
  private final BackOff recovery = new BackOff(FIRST_RECOVERY_MILLIS, LONGEST_RECOVERY_MILLIS);
  private long recoveryMillis;

  /** Smooths as TCP does. A sample that spans a restart or a long pause is not about the link. */
  void sampleRoundTrip(long millis) {
    if (millis >= 0 && millis <= LONGEST_ROUND_TRIP_MILLIS) {
      deviationMillis += (Math.abs(millis - roundTripMillis) - deviationMillis) / 4;
      roundTripMillis += (millis - roundTripMillis) / 8;
    }
  }

  /** Returns the silence after which the peer is suspected. */
  long suspicionMillis() {
    long allowanceMillis = Math.round(roundTripMillis + 4 * deviationMillis);
    return SUSPICION_MILLIS + Math.min(allowanceMillis, LONGEST_ROUND_TRIP_MILLIS);
  }

  /** A silence that ends in a suspicion was a failure, and nothing is learned from it. */
  void setTrusted(boolean trusted, long now) {
    if (trusted != isTrusted) {
      isTrusted = trusted;
      trustedAt = now;
      silenceMillis = 0;
      isLate = false;
    }
  }

  boolean isTrusted() {
    return isTrusted;
  }

  void setOtherSite(@Nullable String site) {
    otherSite = site;
  }

  /** Returns the peer's site, or null if it is this node's. */
  @Nullable String otherSite() {
    return otherSite;
  }

  boolean isAtAnotherSite() {
    return otherSite != null;
  }

  boolean isSettled(long now) {
    return isTrusted && now - trustedAt >= SETTLING_MILLIS;
  }

  /** Takes the time of a sign of life, on any link. */
  void heard(long at) {
    heardAt = Math.max(heardAt, at);
  }

  /**
   * Measures, at each tick in which the peer is trusted.
   *
   * @param answerAgeMillis how long ago this node sent the last heartbeat that has been answered.
   *     Unlike a round trip, it also grows while the peer waits for a processor or a lost packet
   * @return the length of a silence that made the peer late and has now ended, or else 0
   */
  long sample(long now, long stepMillis, long answerAgeMillis) {
    long ageMillis = Math.clamp(answerAgeMillis, 0, LONGEST_ROUND_TRIP_MILLIS);
    delayMillis += (ageMillis - delayMillis) * stepMillis / DELAY_SPAN_MILLIS;
    long lastMillis = silenceMillis;
    silenceMillis = now - heardAt;
    if (silenceMillis >= lastMillis) {
      return 0;
    }
    if (isSettled(now)) {
      silences.add(lastMillis, now);
    }
    boolean wasLate = isLate;
    isLate = false;
    return wasLate ? lastMillis : 0;
  }

  /** Takes what the peer's newest heartbeat says. */
  void setReport(LinkReport newer) {
    if (isTrusted) {
      owedPaddingBytes += Math.max(0, newer.paddingBytes() - report.paddingBytes());
    }
    report = newer;
  }

  LinkReport report() {
    return report;
  }

  /**
   * Measures the other links, at each tick in which the peer is trusted.
   *
   * @param stampMillis see {@link LinkMeter#stampMillis}
   * @param heartbeatMillis when the peer sent its newest heartbeat, by the same clock
   */
  void sampleData(long now, long receivedBytes, long stampMillis, long heartbeatMillis) {
    boolean hasStamp = stampMillis != LinkMeter.NO_STAMP;
    boolean isLate = hasStamp && heartbeatMillis - stampMillis > LATE_DATA_MILLIS;
    hasDataCaughtUp = hasStamp && (hasDataCaughtUp || !isLate);
    inbound.sample(receivedBytes, isLate && hasDataCaughtUp, now);
    outbound.sample(report.receivedBytes(), report.isYourDataLate(), now);
  }

  Direction inbound() {
    return inbound;
  }

  Direction outbound() {
    return outbound;
  }

  /** Has this node and the peer send each other that much. */
  void exchangePadding(int bytes) {
    askedPaddingBytes += bytes;
    owedPaddingBytes += bytes;
  }

  long askedPaddingBytes() {
    return askedPaddingBytes;
  }

  /** Returns how much padding is to be sent now. */
  int takeOwedPadding() {
    int bytes = Math.clamp(owedPaddingBytes, 0, SpeedTrial.MOST_BYTES);
    owedPaddingBytes = 0;
    return bytes;
  }

  long silenceMillis() {
    return silenceMillis;
  }

  /** Returns the longest silence that has lately ended. */
  long longestSilenceMillis(long now) {
    return silences.get(now);
  }

  double delayMillis() {
    return delayMillis;
  }

  /** It stays late until it is heard, or suspected. */
  void markLate() {
    isLate = true;
  }

  /** Takes whether the delay is excessive at this tick, and returns whether that made it slow. */
  boolean noteExcess(boolean isExcessive, long now, long stepMillis, long nextPatienceMillis) {
    // Fixed as an excess begins, so that the first of two slow nodes does not shelter the second.
    patienceMillis = excessMillis == 0 ? nextPatienceMillis : patienceMillis;
    excessMillis =
        Math.clamp(excessMillis + (isExcessive ? stepMillis : -stepMillis), 0, patienceMillis);
    excessiveAt = isExcessive ? now : excessiveAt;
    if (isSlow && now - excessiveAt >= recoveryMillis) {
      isSlow = false;
      excessMillis = 0;
      if (excessiveAt - slowAt < OWN_FAULT_MILLIS) {
        recovery.prolong(now);
      }
    } else if (!isSlow && excessMillis == patienceMillis) {
      isSlow = true;
      slowAt = now;
      recoveryMillis = recovery.millis(now);
      return true;
    }
    return false;
  }

  Pace pace() {
    if (report.areSlow()) {
      return Pace.SLOW_LINKS;
    }
    return isSlow ? Pace.SLOW : isLate ? Pace.LATE : Pace.GOOD;
  }
}

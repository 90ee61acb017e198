package io.viewq.group.detector;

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

  /** A slow peer must keep up for this long to be good again, and longer after each relapse. */
  private static final long FIRST_RECOVERY_MILLIS = 10_000;

  private static final long LONGEST_RECOVERY_MILLIS = 640_000;

  private double roundTripMillis;
  private double deviationMillis;

  private boolean isTrusted;
  private long trustedAt;
  private long heardAt;
  private long silenceMillis;
  private final RecentMaximum silences = new RecentMaximum();
  private boolean isLate;

  private double delayMillis;

  /** Time in which the delay was excessive, less the time since in which it was not. */
  private long excessMillis;

  private long excessiveAt;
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
  boolean noteExcess(boolean isExcessive, long now, long stepMillis, long patienceMillis) {
    excessMillis =
        Math.clamp(excessMillis + (isExcessive ? stepMillis : -stepMillis), 0, patienceMillis);
    excessiveAt = isExcessive ? now : excessiveAt;
    if (isSlow && now - excessiveAt >= recoveryMillis) {
      isSlow = false;
      excessMillis = 0;
      recovery.prolong(now);
    } else if (!isSlow && excessMillis == patienceMillis) {
      isSlow = true;
      recoveryMillis = recovery.millis(now);
      return true;
    }
    return false;
  }

  Pace pace() {
    return isSlow ? Pace.SLOW : isLate ? Pace.LATE : Pace.GOOD;
  }
}

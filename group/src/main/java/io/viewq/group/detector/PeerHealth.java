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

  /** A peer gets its groups back within this time of its recovery. */
  private static final long HAND_BACK_MILLIS = 25_000;

  /** A stall that comes this soon after one that cost a peer its roles is no accident. */
  private static final long PROBATION_MILLIS = 20_000;

  /** Stalls that begin again this soon after a recovery have only paused. */
  private static final long SPELLS_APART_MILLIS = 60_000;

  /** A fault that lasts shows itself at least this often. */
  private static final long LATELY_MILLIS = 100;

  private final DataPath path = new DataPath();
  private final RecentMaximum lags = new RecentMaximum(0);
  private LinkReport report = LinkReport.NONE;
  private Leeway leeway = Leeway.USUAL;

  private double roundTripMillis;
  private double deviationMillis;

  private @Nullable String otherSite;
  private boolean isTrusted;
  private long trustedAt;
  private long heardAt;
  private long silenceMillis;
  private final RecentMaximum silences = new RecentMaximum(0);
  private boolean isLate;
  private boolean isSuspectedOfSilence;
  private long probationEndsAt;
  private long repeatedStallMillis;

  private double delayMillis;

  /** Time in which the delay was excessive, less the time since in which it was not. */
  private long excessMillis;

  private long patienceMillis;
  private long excessiveAt;
  private long slowAt;
  private boolean isSlow;
  private boolean hasBadLink;
  private final BackOff recovery = new BackOff(FIRST_RECOVERY_MILLIS, LONGEST_RECOVERY_MILLIS);
  private long recoveryMillis;
  private long recoveredAt;

  /** Whether the last slowness ended as soon as the peer led no group. */
  private boolean didLeadingSlowIt;

  /** Smooths as TCP does. A sample that spans a restart or a long pause is not about the link. */
  void sampleRoundTrip(long millis, long now) {
    if (millis >= 0 && millis <= LONGEST_ROUND_TRIP_MILLIS) {
      path.noteRoundTrip(millis, now);
      deviationMillis += (Math.abs(millis - roundTripMillis) - deviationMillis) / 4;
      roundTripMillis += (millis - roundTripMillis) / 8;
    }
  }

  /** Returns the silence after which the peer is suspected. */
  long suspicionMillis() {
    long allowanceMillis = Math.round(roundTripMillis + 4 * deviationMillis);
    return SUSPICION_MILLIS + Math.min(allowanceMillis, LONGEST_ROUND_TRIP_MILLIS);
  }

  /** Says that the coming suspicion is for silence, and not for a death or a stuck thread. */
  void noteLongSilence() {
    isSuspectedOfSilence = true;
  }

  /** A silence that ends in a suspicion was a failure, and no limit is learned from it. */
  void setTrusted(boolean trusted, long now) {
    if (trusted != isTrusted) {
      if (trusted && isSuspectedOfSilence) {
        isSuspectedOfSilence = false;
        noteStall(SUSPICION_MILLIS, /* hasCostRoles= */ true, now);
      }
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
   * @return the length of a silence that has now ended, or else 0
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
      noteStall(lastMillis, isLate, now);
    }
    isLate = false;
    return lastMillis;
  }

  private void noteStall(long millis, boolean hasCostRoles, long now) {
    if (isSlow || now < probationEndsAt) {
      repeatedStallMillis = Math.max(repeatedStallMillis, millis);
    }
    if (hasCostRoles) {
      probationEndsAt = now + PROBATION_MILLIS;
    }
  }

  /** Returns, once, the length of a stall that has ended while it was slow or on probation. */
  long takeRepeatedStallMillis() {
    long millis = repeatedStallMillis;
    repeatedStallMillis = 0;
    return millis;
  }

  /** Makes it slow at once, or keeps it so. */
  void markStalling(long now) {
    excessiveAt = now;
    if (!isSlow) {
      becomeSlow(recoveredAt > 0 && now - recoveredAt < SPELLS_APART_MILLIS, now);
    }
  }

  /** Takes a tick's reading, and returns the peak of a lag that has just ended, or else 0. */
  long samplePath(LinkMeter.Reading reading, long now, long stepMillis) {
    long endedMillis = path.sample(reading, silenceMillis, now, stepMillis);
    if (isSettled(now) && !isSlow) {
      lags.add(endedMillis, now);
    }
    return endedMillis;
  }

  DataPath path() {
    return path;
  }

  /** Returns the longest lag that has lately ended. */
  long longestLagMillis(long now) {
    return lags.get(now);
  }

  /** Takes what the peer's newest heartbeat says. */
  void setReport(LinkReport newer, Leeway due) {
    report = newer;
    leeway = due;
  }

  Leeway leeway(long now) {
    return leeway.atDistance(path.distanceMillis(now));
  }

  LinkReport report() {
    return report;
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

  boolean isLate() {
    return isLate;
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
      hasBadLink = false;
      path.forgetUsualLoss();
      excessMillis = 0;
      recoveredAt = now;
      didLeadingSlowIt = excessiveAt - slowAt < OWN_FAULT_MILLIS;
    } else if (!isSlow && excessMillis == patienceMillis) {
      becomeSlow(didLeadingSlowIt, now);
      return true;
    }
    return false;
  }

  /**
   * Makes it slow at once, or keeps it so. A narrow link looks well while it leads nothing, so only
   * a verdict during the hand-back shows that the last fault has lasted.
   */
  void markBadLink(long now) {
    hasBadLink = true;
    excessiveAt = now;
    if (!isSlow) {
      becomeSlow(didLeadingSlowIt && now - recoveredAt < HAND_BACK_MILLIS, now);
    }
  }

  private void becomeSlow(boolean isRelapse, long now) {
    isSlow = true;
    slowAt = now;
    if (isRelapse) {
      recovery.prolong(now);
    }
    recoveryMillis = recovery.millis(now);
  }

  boolean wasLatelyExcessive(long now) {
    return now - excessiveAt <= LATELY_MILLIS;
  }

  boolean isSlow() {
    return isSlow;
  }

  Pace pace() {
    if (hasBadLink) {
      return Pace.BAD_LINK;
    }
    return isSlow ? Pace.SLOW : isLate ? Pace.LATE : Pace.GOOD;
  }
}

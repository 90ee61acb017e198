package io.viewq.group.detector;

import io.viewq.group.Clock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges each peer's {@link Pace} by comparing it with the other peers, so a cluster that is slow
 * or distant everywhere, or a fault of this node's own, makes nobody late or slow. It goes by
 * heartbeats and {@linkplain PathJudge probes}, and never by answers to requests, which an overload
 * delays.
 *
 * <p>Its clock counts only the time in which this node listened. That allows for far shorter pauses
 * than an {@link io.viewq.group.AwakeClock}, which would have a waking node find everybody late.
 */
final class Paces {
  /** A longer gap between ticks is a pause of this node's own. */
  private static final long LONGEST_STEP_MILLIS = FailureDetector.TICK_MILLIS + 2;

  private static final long LEAST_LIMIT_MILLIS = Leeway.USUAL.silenceMillis();

  /** A longer pause of this node's own was a failure, and shows nothing of the peers' machines. */
  private static final long LONGEST_HICCUP_MILLIS = 200;

  /** So many other peers must have spoken during a silence, if there are that many. */
  private static final int WITNESSES = 2;

  private final Clock clock;
  private final RecentMaximum ownPauses = new RecentMaximum(0);
  private final StallHabit ownHabit = new StallHabit(LEAST_LIMIT_MILLIS);
  private final StallHabit anyHabit = new StallHabit(LEAST_LIMIT_MILLIS);
  private final PathJudge paths = new PathJudge();

  /** For how long a silence that was wrongly taken for lateness is tolerated from then on. */
  private final BackOff tolerance = new BackOff(30_000, 1_920_000);

  /** For how long a delay must be excessive. If slowness follows the role, moves become rare. */
  private final BackOff patience = new BackOff(2_000, 512_000);

  /** Stands for this node in {@link #lastSlow}. */
  private final PeerHealth self = new PeerHealth();

  private @Nullable PeerHealth lastSlow;
  private double nearestMillis;
  private long tickMillis;
  private long listenedMillis;
  private long stepMillis;
  private long toleratedMillis;
  private long toleratedUntil;

  Paces(Clock clock) {
    this.clock = clock;
    tickMillis = clock.monotonicMillis();
  }

  long now() {
    return listenedMillis + Math.min(clock.monotonicMillis() - tickMillis, LONGEST_STEP_MILLIS);
  }

  /** Returns how long this node tends to stand still. Its peers may be no better off. */
  long ownStallMillis() {
    return ownHabit.allowanceMillis(listenedMillis);
  }

  /** See {@link LinkReport#nearestMillis}. */
  short nearestMillis() {
    return (short) nearestMillis;
  }

  /** Begins a tick, in which each trusted peer is sampled, and then all are judged. */
  void tick() {
    long gapMillis = clock.monotonicMillis() - tickMillis;
    tickMillis += gapMillis;
    stepMillis = Math.min(gapMillis, LONGEST_STEP_MILLIS);
    listenedMillis += stepMillis;
    if (gapMillis <= LONGEST_HICCUP_MILLIS) {
      ownPauses.add(gapMillis, listenedMillis);
    }
    ownHabit.add(gapMillis, listenedMillis);
    anyHabit.add(gapMillis, listenedMillis);
  }

  /** Takes the monotonic times of the peer's last data, and of what it last answered. */
  void sample(PeerHealth peer, long dataMillis, long answeredMillis, LinkMeter.Reading link) {
    peer.heard(listenedMillis - Math.max(0, tickMillis - dataMillis));
    boolean wasLate = peer.isLate();
    long silenceMillis = peer.sample(listenedMillis, stepMillis, tickMillis - answeredMillis);
    long lagMillis = peer.samplePath(link, listenedMillis, stepMillis);
    if (peer.isSettled(listenedMillis) && !peer.isSlow()) {
      anyHabit.add(silenceMillis, listenedMillis);
      paths.noteLag(lagMillis, listenedMillis);
    }
    if (wasLate && silenceMillis > 0 && !peer.isSlow()) {
      toleratedMillis = Math.max(toleratedMillis(), silenceMillis + 2 * LONGEST_STEP_MILLIS);
      toleratedUntil = listenedMillis + tolerance.millis(listenedMillis);
      tolerance.prolong(listenedMillis);
    }
  }

  void judge(List<PeerHealth> trusted) {
    long limitMillis = limitMillis(trusted);
    paths.judge(trusted, listenedMillis);
    if (StallJudge.judge(trusted, ownPauses.get(listenedMillis), listenedMillis)) {
      // Those silences were one node's, and no reason to wait longer for the others.
      toleratedUntil = 0;
      tolerance.reset();
    }
    nearestMillis = trusted.isEmpty() ? 0 : Double.MAX_VALUE;
    for (PeerHealth peer : trusted) {
      nearestMillis = Math.min(nearestMillis, peer.delayMillis());
    }
    for (PeerHealth peer : trusted) {
      if (peer.isSettled(listenedMillis)
          && peer.silenceMillis()
              > Math.max(limitMillis, peer.leeway(listenedMillis).silenceMillis())
          && hasWitnesses(peer, trusted)) {
        peer.markLate();
      }
      long patienceMillis = patience.millis(listenedMillis);
      if (peer.noteExcess(isExcessive(peer, trusted), listenedMillis, stepMillis, patienceMillis)) {
        noteVerdictOn(peer);
      }
    }
  }

  /** Notes that the peers have found this node slow, so that all nodes grow patient together. */
  void noteOwnVerdict() {
    noteVerdictOn(self);
  }

  private void noteVerdictOn(PeerHealth node) {
    if (lastSlow != null && !node.equals(lastSlow)) {
      patience.prolong(listenedMillis);
    }
    lastSlow = node;
  }

  /**
   * Learns from all links, and from this node's own pauses: machines that share a host, a switch or
   * a load tend to stutter alike. One that is known to stutter by itself is left out.
   */
  private long limitMillis(List<PeerHealth> trusted) {
    long longestMillis = ownPauses.get(listenedMillis);
    for (PeerHealth peer : trusted) {
      if (peer.isSettled(listenedMillis) && !peer.isSlow()) {
        longestMillis = Math.max(longestMillis, peer.longestSilenceMillis(listenedMillis));
      }
    }
    // Silences are sampled at ticks, and so were on average half a tick longer.
    long learnedMillis = 2 * longestMillis + FailureDetector.TICK_MILLIS / 2;
    long leastMillis = Math.max(LEAST_LIMIT_MILLIS, anyHabit.allowanceMillis(listenedMillis));
    return Math.max(leastMillis, Math.max(learnedMillis, toleratedMillis()));
  }

  private long toleratedMillis() {
    return listenedMillis < toleratedUntil ? toleratedMillis : 0;
  }

  private static boolean hasWitnesses(PeerHealth silent, List<PeerHealth> trusted) {
    int witnesses = 0;
    for (PeerHealth other : trusted) {
      witnesses += other.silenceMillis() < silent.silenceMillis() / 2 ? 1 : 0;
    }
    return witnesses >= Math.clamp(trusted.size() - 1L, 1, WITNESSES);
  }

  /**
   * Another peer that is as slow excuses this one, as in a distant room. It does not if neither has
   * any node near it, and half of the peers are quick.
   *
   * <p>Other sites are distant by nature. So a peer there is slow only if it is also far from its
   * own site's nodes, and it excuses no peer of this site.
   */
  private boolean isExcessive(PeerHealth peer, List<PeerHealth> trusted) {
    if (peer.isAtAnotherSite() && !isFarFromAll(peer)) {
      return false;
    }
    double delayMillis = peer.delayMillis() - peer.path().sliceDelayMillis(listenedMillis);
    long excessMillis = peer.leeway(listenedMillis).delayMillis();
    int compared = 0;
    int quicker = 0;
    for (PeerHealth other : trusted) {
      if (other.isAtAnotherSite() && !peer.isAtAnotherSite()) {
        continue;
      }
      compared++;
      if (delayMillis > 2 * other.delayMillis() + excessMillis) {
        quicker++;
      } else if (!other.equals(peer) && !(isFarFromAll(peer) && isFarFromAll(other))) {
        return false;
      }
    }
    return 2 * quicker >= compared;
  }

  private boolean isFarFromAll(PeerHealth peer) {
    return peer.report().nearestMillis() > 2 * nearestMillis + Leeway.USUAL.delayMillis();
  }
}

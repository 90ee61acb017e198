package io.viewq.group.detector;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a peer slow at once if its {@link DataPath} lags, or loses packets, far more than that of
 * every peer that it can be compared with. So trouble of this node's own, or of all nodes, blames
 * nobody. See journal/decisions/judging-paths.md.
 */
final class PathJudge {
  /**
   * Trouble that follows the roles shows itself within this time. Later it may be another fault.
   */
  private static final long FOLLOWS_WITHIN_MILLIS = 2_000;

  private final StallHabit lagHabit = new StallHabit(Leeway.USUAL.lagMillis());

  /**
   * After a verdict, no other peer is found slow here for this long. The time grows if the trouble
   * has meanwhile followed the roles to another node, since the load is then to blame.
   */
  private final BackOff pause = new BackOff(10_000, 640_000);

  private @Nullable PeerHealth lastSlow;
  private long blamedAt;
  private long pausedUntil;
  private boolean hasProlongedPause;

  /** Takes the peak of a lag that has ended by itself. */
  void noteLag(long millis, long now) {
    lagHabit.add(millis, now);
  }

  void judge(List<PeerHealth> trusted, long now) {
    long limitMillis = lagHabit.allowanceMillis(now);
    for (PeerHealth peer : trusted) {
      if (peer.isSettled(now) && !peer.isSlow()) {
        limitMillis = Math.max(limitMillis, 2 * peer.longestLagMillis(now));
      }
    }
    for (PeerHealth peer : trusted) {
      if (peer.isSettled(now) && isWorstByFar(peer, trusted, limitMillis, now)) {
        blame(peer, now);
      }
    }
  }

  private static boolean isWorstByFar(
      PeerHealth peer, List<PeerHealth> trusted, long limitMillis, long now) {
    boolean hasWitness = false;
    long othersLagMillis = 0;
    double othersLossyTicks = 0;
    for (PeerHealth other : trusted) {
      if (isComparable(peer, other) && !other.isSlow()) {
        hasWitness = true;
        othersLagMillis = Math.max(othersLagMillis, other.path().lagMillis());
        othersLossyTicks = Math.max(othersLossyTicks, other.path().lossyTicksBeside(peer.path()));
      }
    }
    Leeway leeway = peer.leeway(now);
    boolean lags =
        peer.path().unexcusedLagMillis()
            > Math.max(limitMillis, leeway.lagMillis() + 2 * othersLagMillis);
    boolean isLossy =
        peer.path().lossyTicks() > leeway.lossyTicks() + 3 * othersLossyTicks
            && peer.path().hasLatelyLagged(now);
    return hasWitness && (lags || isLossy);
  }

  /**
   * Peers at this site are compared with each other. One at another site is compared with those at
   * third sites: they share this site's uplink, and not that peer's.
   */
  private static boolean isComparable(PeerHealth peer, PeerHealth other) {
    return peer.isAtAnotherSite()
        ? other.isAtAnotherSite() && !Objects.equals(peer.otherSite(), other.otherSite())
        : !other.isAtAnotherSite() && !other.equals(peer);
  }

  private void blame(PeerHealth peer, long now) {
    if (peer.isSlow()) {
      peer.markBadLink(now);
    } else if (now >= pausedUntil || lastSlow == null || sharesPath(peer, lastSlow)) {
      peer.markBadLink(now);
      lastSlow = peer;
      blamedAt = now;
      pausedUntil = now + pause.millis(now);
      hasProlongedPause = false;
    } else if (!hasProlongedPause && !lastSlow.wasLatelyExcessive(now)) {
      if (now - blamedAt > FOLLOWS_WITHIN_MILLIS) {
        peer.markBadLink(now);
      }
      hasProlongedPause = true;
      pause.prolong(now);
      pausedUntil = now + pause.millis(now);
    }
  }

  private static boolean sharesPath(PeerHealth one, PeerHealth other) {
    return one.equals(other)
        || (one.isAtAnotherSite() && Objects.equals(one.otherSite(), other.otherSite()));
  }
}

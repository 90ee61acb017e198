package io.viewq.group.detector;

import java.util.List;

/**
 * Finds a peer slow if it has lost its roles to a stall and goes on stalling, while most nodes do
 * not. It would otherwise get them back only to lose them again. See
 * journal/decisions/starved-nodes.md.
 */
final class StallJudge {
  private StallJudge() {}

  /**
   * Returns whether it has found a peer slow that was not.
   *
   * @param ownMillis the longest recent pause of this node's own
   */
  static boolean judge(List<PeerHealth> trusted, long ownMillis, long now) {
    boolean hasFound = false;
    for (PeerHealth peer : trusted) {
      long millis = peer.takeRepeatedStallMillis();
      long harmlessMillis =
          Leeway.USUAL.atDistance(peer.path().distanceMillis(now)).silenceMillis();
      if (millis > harmlessMillis && areMostSteadier(trusted, peer, ownMillis, millis / 2, now)) {
        hasFound |= !peer.isSlow();
        peer.markStalling(now);
      }
    }
    return hasFound;
  }

  /** A slow node does not count as steady, so roles never gather on a minority. */
  private static boolean areMostSteadier(
      List<PeerHealth> trusted, PeerHealth peer, long ownMillis, long limitMillis, long now) {
    int steady = ownMillis < limitMillis ? 1 : 0;
    for (PeerHealth other : trusted) {
      if (!other.equals(peer)
          && other.isSettled(now)
          && !other.isSlow()
          && other.longestSilenceMillis(now) < limitMillis) {
        steady++;
      }
    }
    return 2 * steady > trusted.size();
  }
}

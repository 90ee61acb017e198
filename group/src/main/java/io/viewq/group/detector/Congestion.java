package io.viewq.group.detector;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Notices that this node's links are full in one direction, and measures what they then carry. */
final class Congestion {

  private static final long FULL_AFTER_MILLIS = 1_000;

  private final Function<PeerHealth, Direction> direction;

  /** Time in which the links were late, less the time since in which they were not. */
  private long excessMillis;

  private long measuredMillis;
  private long measuredBytes;
  private int rate;

  Congestion(Function<PeerHealth, Direction> direction) {
    this.direction = direction;
  }

  /**
   * Takes a tick. Fewer late links than {@code leastLate} are laid to the peers. Those to one other
   * site count as one, since they share its uplink.
   */
  void sample(List<PeerHealth> trusted, int leastLate, long now, long stepMillis) {
    int lately = 0;
    Set<String> lateSites = new HashSet<>();
    boolean isAnyLate = false;
    long bytes = 0;
    for (PeerHealth peer : trusted) {
      Direction way = direction.apply(peer);
      String site = peer.otherSite();
      if (way.wasLatelyLate(now) && (site == null || lateSites.add(site))) {
        lately++;
      }
      isAnyLate |= way.isLate();
      bytes += way.newBytes();
    }
    if (isAnyLate && lately >= leastLate) {
      excessMillis = Math.min(excessMillis + stepMillis, FULL_AFTER_MILLIS);
      measuredMillis += stepMillis;
      measuredBytes += bytes;
      if (excessMillis == FULL_AFTER_MILLIS && rate == 0) {
        rate = Math.clamp(1_000 * measuredBytes / measuredMillis, 1, Integer.MAX_VALUE);
      }
    } else if (excessMillis > stepMillis) {
      excessMillis -= stepMillis;
    } else {
      forget();
    }
  }

  void forget() {
    excessMillis = 0;
    measuredMillis = 0;
    measuredBytes = 0;
    rate = 0;
  }

  /** Returns the bytes a second with which the links became full, or 0 if they are not. */
  int rate() {
    return rate;
  }
}

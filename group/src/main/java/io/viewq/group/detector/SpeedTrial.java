package io.viewq.group.detector;

import java.util.List;

/** Finds out with padding whether this node's links carry twice some rate, in both directions. */
final class SpeedTrial {

  private static final long LEAST_MILLIS = 150;

  /** TCP needs some round trips to get up to speed. */
  private static final int ROUND_TRIPS = 4;

  static final int MOST_BYTES = 8 << 20;

  private record Goal(PeerHealth peer, long inboundBytes, long outboundBytes) {
    boolean isReached() {
      return peer.inbound().bytes() >= inboundBytes && peer.outbound().bytes() >= outboundBytes;
    }
  }

  private final int rate;
  private final int needed;
  private final long endsAt;
  private final List<Goal> goals;

  /** Begins. Half of the partners must suffice, since the others may be slow themselves. */
  SpeedTrial(int rate, int leastBytes, List<PeerHealth> partners, long now) {
    double delayMillis = partners.stream().mapToDouble(PeerHealth::delayMillis).min().orElse(0);
    long millis = LEAST_MILLIS + Math.round(ROUND_TRIPS * delayMillis);
    this.rate = rate;
    needed = Math.ceilDiv(partners.size(), 2);
    endsAt = now + millis;
    int bytes = Math.clamp(2L * rate * millis / 1_000 / needed, leastBytes, MOST_BYTES);
    partners.forEach(peer -> peer.exchangePadding(bytes));
    goals =
        partners.stream()
            .map(it -> new Goal(it, it.inbound().bytes() + bytes, it.outbound().bytes() + bytes))
            .toList();
  }

  int rate() {
    return rate;
  }

  boolean hasPassed() {
    return goals.stream().filter(Goal::isReached).count() >= needed;
  }

  boolean isOver(long now) {
    return now > endsAt;
  }
}

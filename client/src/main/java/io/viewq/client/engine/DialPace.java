package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import java.util.List;

/**
 * Says when a route may open another connection. Nodes that return together meet their whole fleet
 * at once, and each handshake beyond a client's first then delays another client's first.
 */
final class DialPace {
  /** If most of five nodes work, one of these does. */
  private static final int MOST_HANDSHAKES = 3;

  /** How long the nodes count as returning after the first of them was heard again. */
  private static final long RETURN_MILLIS = 20_000;

  /** Meanwhile each open connection gets this long, since a node listens before it serves. */
  private static final long PAUSE_MILLIS = 5_000;

  private final List<Link> seeds;
  private long returningUntil = Long.MIN_VALUE;
  private boolean awaitsFirstAnswer;

  DialPace(List<Link> seeds) {
    this.seeds = seeds;
  }

  /** Whether all the replicas were down together a moment ago. */
  boolean areReturning(List<Link> replicas) {
    long heardAt = Long.MIN_VALUE;
    long refusedAt = replicas.isEmpty() ? Long.MIN_VALUE : Long.MAX_VALUE;
    for (Link replica : replicas) {
      heardAt = Math.max(heardAt, replica.heardAt());
      refusedAt = Math.min(refusedAt, replica.refusedAt());
    }
    // A client that is served through a balancer or another node may never hear the replicas.
    if (refusedAt > heardAt
        && replicas.stream().anyMatch(Link::wasReached)
        && seeds.stream().noneMatch(Link::isEstablished)) {
      returningUntil = EventLoop.now() + RETURN_MILLIS;
      awaitsFirstAnswer = true;
    }
    return EventLoop.now() < returningUntil;
  }

  /** Takes the connections that a node may be working on as {@code open}. */
  boolean allowsAnother(List<Link> replicas, List<Link> open) {
    // Seeds do not count, since any number of them may be frozen while the group serves.
    long handshakes =
        replicas.stream().filter(it -> it.isConnected() && !it.isEstablished()).count();
    if (replicas.size() > MOST_HANDSHAKES
        && handshakes >= Math.max(MOST_HANDSHAKES, replicas.size() / 2 + 1)) {
      return false;
    }
    long openedBy = EventLoop.now() - PAUSE_MILLIS;
    return !areReturning(replicas) || open.stream().allMatch(link -> link.openedAt() <= openedBy);
  }

  /** A node spends nothing on a waiting handshake whose client has hung up. */
  void onServed(List<Link> replicas) {
    if (awaitsFirstAnswer) {
      awaitsFirstAnswer = false;
      replicas.stream().filter(it -> !it.isEstablished() && it.isSilent()).forEach(Link::close);
    }
  }
}

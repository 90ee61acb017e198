package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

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

  /** A fleet's handshakes all begin within a second, and must not all be repeated together. */
  private static final long PAUSE_SPREAD_MILLIS = 4_000;

  /** Between rounds of dials while all nodes refuse. It grows to a third of the outage so far. */
  private static final long LEAST_GAP_MILLIS = 400;

  private static final long LONGEST_GAP_MILLIS = 1_000;

  private final List<Link> seeds;
  private long returningUntil = Long.MIN_VALUE;
  private boolean awaitsFirstAnswer;
  private long downSince;
  private long handshakePauseMillis;
  private long nextDialAt;
  private boolean isSequencersTurn;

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
      if (!awaitsFirstAnswer) {
        awaitsFirstAnswer = true;
        downSince = EventLoop.now();
        handshakePauseMillis =
            PAUSE_MILLIS + ThreadLocalRandom.current().nextLong(PAUSE_SPREAD_MILLIS);
      }
    }
    return EventLoop.now() < returningUntil;
  }

  /** Takes the connections that a node may be working on as {@code open}. */
  boolean allowsAnother(List<Link> replicas, List<Link> open) {
    // Seeds do not count, since any number of them may be frozen while the group serves.
    long handshakes =
        replicas.stream()
            .filter(it -> it.isOpen() && !it.isUnreachable() && !it.isEstablished())
            .count();
    if (replicas.size() > MOST_HANDSHAKES
        && handshakes >= Math.max(MOST_HANDSHAKES, replicas.size() / 2 + 1)) {
      return false;
    }
    long openedBy = EventLoop.now() - PAUSE_MILLIS;
    return !areReturning(replicas)
        || (millisUntilDial() == 0 && open.stream().allMatch(link -> link.openedAt() <= openedBy));
  }

  /** Like {@link #areReturning}, as far as that has already been found. */
  boolean wereReturning() {
    return EventLoop.now() < returningUntil;
  }

  /**
   * Returns until when a returning node's silence is put down to the crowd, given that it has the
   * client's only connection. How long it took to greet the client shows how large that crowd is.
   */
  long patientUntil(Link only) {
    long now = EventLoop.now();
    long silentSince = now - Math.max(0, only.owedMillis());
    return only.isEstablished()
        ? silentSince + Math.min(PAUSE_MILLIS, only.greetingMillis())
        : silentSince + handshakePauseMillis;
  }

  long millisUntilDial() {
    return awaitsFirstAnswer ? Math.max(0, nextDialAt - EventLoop.now()) : 0;
  }

  /**
   * Returns the node to dial now. Until one has answered after all were down, each round tries the
   * sequencer, and one other node only if that refuses. A client that begins at its sequencer can
   * resume its TLS session there, and needs no second handshake.
   */
  @Nullable Link choose(@Nullable Link sequencer, @Nullable Link nextInTurn) {
    if (!awaitsFirstAnswer) {
      return nextInTurn;
    }
    isSequencersTurn = !isSequencersTurn && sequencer != null && sequencer.isDown();
    if (isSequencersTurn) {
      return sequencer;
    }
    long now = EventLoop.now();
    long gapMillis =
        Math.max(LEAST_GAP_MILLIS, Math.min(LONGEST_GAP_MILLIS, (now - downSince) / 3));
    nextDialAt = now + ThreadLocalRandom.current().nextLong(gapMillis / 2, gapMillis);
    return nextInTurn;
  }

  /** A node spends nothing on a waiting handshake whose client has hung up. */
  void onServed(List<Link> replicas) {
    if (awaitsFirstAnswer) {
      awaitsFirstAnswer = false;
      replicas.stream().filter(it -> !it.isEstablished() && it.isSilent()).forEach(Link::close);
    }
  }
}

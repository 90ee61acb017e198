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

  /** Between dials while all nodes refuse, so that a client finds their return in half a second. */
  private static final long LEAST_GAP_MILLIS = 250;

  private static final long LONGEST_GAP_MILLIS = 400;

  private final List<Link> seeds;
  private long returningUntil = Long.MIN_VALUE;
  private boolean awaitsFirstAnswer;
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
    return !areReturning(replicas)
        || (millisUntilDial() == 0 && open.stream().allMatch(link -> link.openedAt() <= openedBy));
  }

  /** Whether all were down, and none has served this client since. */
  boolean awaitsFirstAnswer() {
    return awaitsFirstAnswer;
  }

  long millisUntilDial() {
    return awaitsFirstAnswer ? Math.max(0, nextDialAt - EventLoop.now()) : 0;
  }

  /**
   * Returns the node to dial now. Until one has answered after all were down, that is the sequencer
   * every second time, since a client that begins there needs no second handshake to reach it.
   */
  @Nullable Link choose(@Nullable Link sequencer, @Nullable Link nextInTurn) {
    if (!awaitsFirstAnswer) {
      return nextInTurn;
    }
    nextDialAt =
        EventLoop.now()
            + ThreadLocalRandom.current().nextLong(LEAST_GAP_MILLIS, LONGEST_GAP_MILLIS);
    isSequencersTurn = !isSequencersTurn;
    return isSequencersTurn && sequencer != null && sequencer.isDown() ? sequencer : nextInTurn;
  }

  /** A node spends nothing on a waiting handshake whose client has hung up. */
  void onServed(List<Link> replicas) {
    if (awaitsFirstAnswer) {
      awaitsFirstAnswer = false;
      replicas.stream().filter(it -> !it.isEstablished() && it.isSilent()).forEach(Link::close);
    }
  }
}

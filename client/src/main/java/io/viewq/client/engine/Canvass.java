package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import io.viewq.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks other nodes for a page of a search that has passed over some groups. A node that is cut off
 * from its peers passes over all of them, though they serve.
 */
final class Canvass {
  private static final int NODES_ASKED = 5;
  // A node gives a group four seconds.
  private static final long LONGEST_MILLIS = 5_000;
  private static final long SILENCE_MILLIS = 2_000;
  private static final long QUIET_MILLIS = 250;

  private final Route route;
  private final Link firstNode;
  private final List<Copy> awaited = new ArrayList<>();
  private final long endsAt;
  private Reply best;
  private Link bestNode;
  private boolean hasSecondOpinion;

  Canvass(Exchange exchange, Route route, Link from, Reply page) {
    this.route = route;
    this.firstNode = from;
    this.best = page;
    this.bestNode = from;
    this.endsAt = Math.min(exchange.deadline, EventLoop.now() + LONGEST_MILLIS);
    for (Link other : route.seedsBesides(from, NODES_ASKED)) {
      awaited.add(Copy.send(exchange.nextCopy(), route, other));
    }
  }

  static boolean isCalledFor(Reply reply) {
    return reply.getFound().getUnavailableGroupsCount() > 0;
  }

  void onReply(Link from, Reply reply) {
    awaited.removeIf(copy -> copy.id == reply.getId());
    if (reply.hasFound()) {
      hasSecondOpinion |= !from.equals(firstNode);
      if (isBetter(reply)) {
        best = reply;
        bestNode = from;
      }
    }
  }

  /** Whether no better page is to be hoped for. Ask again and again, since it pings the nodes. */
  boolean isOver(long now) {
    awaited.removeIf(copy -> copy.isLost() || copy.link.owedMillis() >= SILENCE_MILLIS);
    awaited.forEach(copy -> copy.link.watch(QUIET_MILLIS));
    return !isCalledFor(best) || awaited.isEmpty() || now >= endsAt;
  }

  /** Returns the best page, and steers the next one away from a node that may be cut off. */
  Reply conclude() {
    if (!bestNode.equals(firstNode)) {
      route.avoid(firstNode);
    } else if (!hasSecondOpinion) {
      route.turnFrom(firstNode);
    }
    return best;
  }

  /** Pages end at different groups, so what counts is which gets further without a gap. */
  private boolean isBetter(Reply page) {
    List<Integer> gaps = page.getFound().getUnavailableGroupsList();
    List<Integer> bestGaps = best.getFound().getUnavailableGroupsList();
    for (int i = 0; i < Math.min(gaps.size(), bestGaps.size()); i++) {
      if (!gaps.get(i).equals(bestGaps.get(i))) {
        return gaps.get(i) > bestGaps.get(i);
      }
    }
    return gaps.size() < bestGaps.size();
  }
}

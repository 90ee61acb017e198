package io.viewq.node.relay;

import java.util.ArrayList;
import java.util.List;

/**
 * The requests that a node finds in its sockets after a pause. Nearly all have long been answered
 * elsewhere, which the node cannot tell. Let in at once, seconds' worth of them would keep every
 * other client of their groups waiting. The router's budgets bound them.
 */
final class StaleRequests {

  /** At fifty turns a second, this is a small part of what a cluster can order. */
  private static final int LEAST_PER_TURN = 60;

  /** However many there are, the last has its turn well before it is overdue. */
  private static final int MOST_TURNS = 150;

  private final List<RelayedRequest> waiting = new ArrayList<>();

  /**
   * Reads cost little. A claim that waits has been abandoned if its client has left, and otherwise
   * that client relies on it, and sends no other copy.
   */
  private final List<RelayedRequest> unpaced = new ArrayList<>();

  private int perTurn = LEAST_PER_TURN;

  void add(RelayedRequest relayed) {
    if (relayed.waits() || relayed.isRead()) {
      unpaced.add(relayed);
      return;
    }
    waiting.add(relayed);
    perTurn = Math.max(waiting.size() == 1 ? LEAST_PER_TURN : perTurn, waiting.size() / MOST_TURNS);
  }

  boolean isEmpty() {
    return waiting.isEmpty() && unpaced.isEmpty();
  }

  /** Takes those that were read last, since they may have come after the pause. */
  List<RelayedRequest> takeTurn() {
    List<RelayedRequest> last =
        waiting.subList(Math.max(0, waiting.size() - perTurn), waiting.size());
    List<RelayedRequest> taken = new ArrayList<>(unpaced);
    taken.addAll(last);
    unpaced.clear();
    last.clear();
    return taken;
  }
}

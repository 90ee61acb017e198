package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Finds the moment at which a network that was gone is back. The kernel repeats what is unanswered
 * at doubling intervals, on old connections and new, and so can be as late as the gap was long. A
 * probe is a fresh attempt to connect. It costs one packet, and a node nothing unless it succeeds.
 */
final class Prober {
  /** With one node of the route down, a client is still answered within half a second. */
  static final long INTERVAL_MILLIS = 150;

  /** In hedge delays. A probe may close a connection, so it waits longer than a dial does. */
  private static final int SILENT_PATIENCE = 9;

  private final EventLoop loop;
  private final HedgeDelay hedgeDelay;
  private final BooleanSupplier hasCalls;
  private final Set<Route> routes = new HashSet<>();

  Prober(EventLoop loop, HedgeDelay hedgeDelay, BooleanSupplier hasCalls) {
    this.loop = loop;
    this.hedgeDelay = hedgeDelay;
    this.hasCalls = hasCalls;
  }

  /** Takes a route on which a call has nowhere to go, and probes until a node is heard there. */
  void watch(Route route) {
    if (routes.isEmpty()) {
      scheduleRound();
    }
    routes.add(route);
  }

  /** Notes that a node's machine has taken a connection, after it had seemed out of reach. */
  void onReached(Link link) {
    routes.forEach(route -> route.settleFor(link));
  }

  private void round() {
    routes.removeIf(route -> !hasCalls.getAsBoolean() || route.isHeard());
    for (Route route : routes) {
      route.probe(SILENT_PATIENCE * hedgeDelay.millis());
    }
    if (!routes.isEmpty()) {
      scheduleRound();
    }
  }

  private void scheduleRound() {
    loop.schedule(EventLoop.now() + INTERVAL_MILLIS, this::round);
  }
}

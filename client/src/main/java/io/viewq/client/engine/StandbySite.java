package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The nodes at which a route's groups would serve if their site were lost. While none of its own
 * nodes serves, one of these is asked for the map now and then. They get no other request, since a
 * whole fleet's retries would fill the site's uplink.
 */
final class StandbySite {
  private static final long EARLIEST_MILLIS = 2_000;
  private static final long LATEST_MILLIS = 10_000;

  /** After an answer, the next question takes this long at least, and twice as long at most. */
  private static final long INTERVAL_MILLIS = 30_000;

  /** A node that has not answered by then is passed over. Dialling one costs it nothing. */
  private static final long PATIENCE_MILLIS = 5_000;

  private List<Link> nodes = Collections.emptyList();
  private int turn = ThreadLocalRandom.current().nextInt(1 << 16);
  private @Nullable Link asked;
  private long askedAt;
  private long dueAt = EventLoop.NEVER;

  void setNodes(List<Link> nodes) {
    this.nodes = nodes;
  }

  /** Call it again and again while the route's own nodes are silent, or cannot serve. */
  void onFailure() {
    long now = EventLoop.now();
    boolean isUnanswered =
        asked != null && asked.heardAt() < askedAt && now - askedAt >= PATIENCE_MILLIS;
    if (dueAt == EventLoop.NEVER) {
      dueAt = now + ThreadLocalRandom.current().nextLong(EARLIEST_MILLIS, LATEST_MILLIS);
    } else if (!nodes.isEmpty() && (now >= dueAt || isUnanswered)) {
      asked = nodes.get(Math.floorMod(turn++, nodes.size()));
      askedAt = now;
      dueAt = now + ThreadLocalRandom.current().nextLong(INTERVAL_MILLIS, 2 * INTERVAL_MILLIS);
      asked.want();
      asked.ping();
    }
  }

  /** Without the map a call can never follow the site, and no node there can say why. */
  @Nullable String tokenRefusalDuring(Exchange call) {
    return nodes.stream()
        .filter(link -> link.wasRejectedDuring(call) && link.isTokenRefused())
        .findFirst()
        .map(Link::lastFailure)
        .orElse(null);
  }

  void onServed() {
    asked = null;
    dueAt = EventLoop.NEVER;
  }
}

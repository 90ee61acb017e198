package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a route's groups when they have gone elsewhere. While its calls get no whole answer, one of
 * the nodes that keep its site's standby is asked for the map now and then, and so is one of all
 * the others that the client has heard of. They get no other request, since a whole fleet's retries
 * would fill the site's uplink.
 */
final class StandbySite {
  private static final long EARLIEST_MILLIS = 2_000;
  private static final long LATEST_MILLIS = 10_000;

  /** After an answer, the next question takes this long at least, and twice as long at most. */
  private static final long INTERVAL_MILLIS = 30_000;

  /** A node that has not answered by then is passed over. Dialling one costs it nothing. */
  private static final long PATIENCE_MILLIS = 5_000;

  /** Asks some nodes in turn. */
  private static final class Rota {
    private final Supplier<@Nullable Link> next;
    private @Nullable Link asked;
    private long askedAt;
    private long dueAt = EventLoop.NEVER;

    Rota(Supplier<@Nullable Link> next) {
      this.next = next;
    }

    void askIfDue(long now) {
      boolean isUnanswered =
          asked != null && !hasAnswered(asked) && now - askedAt >= PATIENCE_MILLIS;
      if (dueAt == EventLoop.NEVER) {
        dueAt = now + ThreadLocalRandom.current().nextLong(EARLIEST_MILLIS, LATEST_MILLIS);
      } else if (now >= dueAt || isUnanswered) {
        asked = next.get();
        askedAt = now;
        dueAt = now + ThreadLocalRandom.current().nextLong(INTERVAL_MILLIS, 2 * INTERVAL_MILLIS);
        if (asked != null) {
          asked.want();
          asked.ping();
        }
      }
    }

    /** A refusal of the token counts only for the calls under way, and there may have been none. */
    private boolean hasAnswered(Link node) {
      return node.heardAt() >= askedAt && node.rejections() == 0;
    }

    void stop() {
      asked = null;
      dueAt = EventLoop.NEVER;
    }
  }

  private final Rota standby = new Rota(this::nextKeeper);
  private final Rota others;
  private List<Link> nodes = Collections.emptyList();
  private int turn = ThreadLocalRandom.current().nextInt(1 << 16);

  /** {@code nextOther} gives the other nodes in turn, or null if there is none. */
  StandbySite(Supplier<@Nullable Link> nextOther) {
    this.others = new Rota(nextOther);
  }

  void setNodes(List<Link> nodes) {
    this.nodes = nodes;
  }

  boolean hasNode(Link link) {
    return nodes.contains(link);
  }

  /**
   * Call it again and again while a call lacks its answer, and when one ends without a whole one.
   */
  void onUnserved() {
    long now = EventLoop.now();
    standby.askIfDue(now);
    others.askIfDue(now);
  }

  void onWholeAnswer() {
    standby.stop();
    others.stop();
  }

  /** Without the map a call can never follow the site, and no node there can say why. */
  @Nullable String tokenRefusalDuring(Exchange call) {
    return refusingDuring(call).findFirst().map(Link::lastFailure).orElse(null);
  }

  /** One node's clock or key may be wrong, but not its word on a revocation. */
  boolean isTokenSurelyRefusedDuring(Exchange call) {
    return 2 * refusingDuring(call).count() > nodes.size()
        || refusingDuring(call).anyMatch(Link::isTokenRevoked);
  }

  private Stream<Link> refusingDuring(Exchange call) {
    return nodes.stream().filter(link -> link.wasRejectedDuring(call) && link.isTokenRefused());
  }

  private @Nullable Link nextKeeper() {
    return nodes.isEmpty() ? null : nodes.get(Math.floorMod(turn++, nodes.size()));
  }
}

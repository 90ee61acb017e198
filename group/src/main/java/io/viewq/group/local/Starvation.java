package io.viewq.group.local;

import io.viewq.group.AwakeClock;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Notices that a sequencer's links compete for too little. TCP shares a bottleneck unevenly, so one
 * link may wait for seconds while the others are only a little late. A follower's own bad link
 * makes none of the others late.
 */
final class Starvation {
  private static final long LATELY_MILLIS = 1_000;

  /**
   * A node may stand still for this long without being suspected, and its link is then late too.
   */
  private static final long HICCUP_MILLIS = 200;

  private static final class Link {
    long timelyAt;
    long lateUntil;
  }

  private final AwakeClock awake;
  private final Map<NodeId, Link> links = new TreeMap<>();

  Starvation(AwakeClock awake) {
    this.awake = awake;
  }

  void forget() {
    links.clear();
  }

  /**
   * Looks at the links, so call it at each tick. Returns since when the slowest has been late if
   * every majority needs one that lately was, and otherwise the present time.
   */
  long beganAt(Lineup lineup, Predicate<NodeId> isLate) {
    long now = awake.now();
    long oldest = now;
    int timely = 0;
    links.keySet().retainAll(lineup.replicas());
    for (NodeId replica : lineup.replicas()) {
      Link link = links.computeIfAbsent(replica, _ -> timelyLink());
      if (!isLate.test(replica)) {
        link.timelyAt = now;
      } else if (now - link.timelyAt >= HICCUP_MILLIS) {
        link.lateUntil = now + LATELY_MILLIS;
      }
      oldest = Math.min(oldest, link.timelyAt);
      timely += now >= link.lateUntil ? 1 : 0;
    }
    return timely >= lineup.majority() ? now : oldest;
  }

  private Link timelyLink() {
    Link link = new Link();
    link.timelyAt = awake.now();
    link.lateUntil = awake.now();
    return link;
  }
}

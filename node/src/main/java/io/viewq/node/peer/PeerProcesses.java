package io.viewq.node.peer;

import io.viewq.group.NodeId;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Which process is each neighbour, for links of every purpose: the one whose heartbeat link lives.
 * That link ends within a second of its process, so a rival that calls meanwhile is a copy of the
 * node, not its restart. For any thread.
 */
public final class PeerProcesses {
  private record Incumbent(long process, SocketAddress place) {}

  private final Map<NodeId, Incumbent> seated = new ConcurrentHashMap<>();

  void seat(Hello hello, SocketAddress place) {
    seated.put(hello.from(), new Incumbent(hello.process(), place));
  }

  void unseat(NodeId node) {
    seated.remove(node);
  }

  boolean isRival(Hello hello) {
    Incumbent incumbent = seated.get(hello.from());
    return incumbent != null && incumbent.process != hello.process();
  }

  /**
   * Whether a rival is to have the seat. A copy can be the first to call a node that has just
   * started, but only the original is at home, where the node's name leads.
   */
  boolean yieldsTo(Hello hello, SocketAddress place, Predicate<SocketAddress> isHome) {
    Incumbent incumbent = seated.get(hello.from());
    return hello.purpose() == Purpose.HEARTBEAT
        && isHome.test(place)
        && (incumbent == null || !isHome.test(incumbent.place));
  }
}

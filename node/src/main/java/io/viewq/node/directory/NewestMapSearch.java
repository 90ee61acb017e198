package io.viewq.node.directory;

import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The search for the newest map after the directory has been recovered, when any node may have a
 * newer one than its replicas. It is over once all have been heard, or those that run have had
 * time.
 */
final class NewestMapSearch {
  private static final int PATIENCE_MILLIS = 4_000;

  /** At this many a tick, a thousand nodes are called within the patience. */
  private static final int CALLS_AT_ONCE = 16;

  private final Clock clock;
  private final long endMillis;
  private final Set<NodeId> heard;
  private int calls;

  NewestMapSearch(Collection<NodeId> heard, Clock clock) {
    this.clock = clock;
    this.endMillis = clock.monotonicMillis() + PATIENCE_MILLIS;
    this.heard = new HashSet<>(heard);
  }

  void heard(NodeId node) {
    heard.add(node);
  }

  boolean isOver(Topology map) {
    return clock.monotonicMillis() >= endMillis || absentFrom(map).isEmpty();
  }

  /** Returns whom to call now. The absent nodes take turns. */
  List<NodeId> nextToCall(Topology map) {
    List<NodeId> absent = new ArrayList<>(absentFrom(map));
    Collections.rotate(absent, -calls);
    calls += CALLS_AT_ONCE;
    return absent.stream().limit(CALLS_AT_ONCE).toList();
  }

  List<NodeId> absentFrom(Topology map) {
    return map.nodes().stream().map(Member::node).filter(node -> !heard.contains(node)).toList();
  }
}

package io.viewq.node.directory;

import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Whom a founder of the directory asks before it takes the cluster for a new one: the other
 * founders, and a few more nodes. Their own empty disks show little, since the directory may have
 * only one replica, and may have moved. One thread changes it, and any may read it.
 */
final class FoundingPeers {
  /** Not all nodes, so that one dead machine in a thousand rarely holds up the first start. */
  static final int OUTSIDERS = 5;

  private volatile List<NodeId> absent;

  FoundingPeers(NodeId self, Topology map) {
    List<NodeId> founders = map.directoryReplicas();
    absent =
        Stream.concat(founders.stream(), outsiders(map, founders))
            .filter(node -> !node.equals(self) && !map.isPublished() && founders.contains(self))
            .sorted()
            .toList();
  }

  /** Returns those whose map has yet to be compared with this node's. */
  List<NodeId> absent() {
    return absent;
  }

  void heard(NodeId node) {
    absent = absent.stream().filter(other -> !other.equals(node)).toList();
  }

  /** They are spread out, since nodes that are listed together tend to be retired together. */
  private static Stream<NodeId> outsiders(Topology map, List<NodeId> founders) {
    List<NodeId> others =
        map.nodes().stream().map(Member::node).filter(node -> !founders.contains(node)).toList();
    int count = Math.min(OUTSIDERS, others.size());
    return IntStream.rangeClosed(1, count).mapToObj(i -> others.get(i * others.size() / count - 1));
  }
}

package io.viewq.node.directory;

import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who gets the map from whom. The directory's replicas are the roots, and each node passes it on to
 * a few more. So no node's share of the work grows with the cluster, even when all start at once.
 *
 * @param order the roots, and then all other nodes, each after its parent
 */
record MapTree(List<NodeId> order, int roots) {
  static final int FAN_OUT = 8;

  /** After so many failures in a row, a node tries any other, in case its map is far behind. */
  private static final int TRIES_UPWARDS = 6;

  static MapTree of(Topology map, int directory) {
    List<NodeId> roots = map.replicasOf(directory).stream().sorted().toList();
    Stream<NodeId> all = Stream.concat(roots.stream(), map.nodes().stream().map(Member::node));
    return new MapTree(all.distinct().toList(), Math.max(1, roots.size()));
  }

  /** Returns whom a node should ask. A root asks the next, for when its own replica is behind. */
  Optional<NodeId> parentOf(NodeId node) {
    int place = order.indexOf(node);
    if (place < 0 || order.size() == 1) {
      return Optional.empty();
    }
    return Optional.of(order.get(parentPlace(place)));
  }

  /**
   * Returns whom to try after that many failures: at first the parent, then one nearer the roots.
   */
  Optional<NodeId> sourceFor(NodeId node, int failures, RandomGenerator random) {
    if (failures == 0 || parentOf(node).isEmpty()) {
      return parentOf(node);
    }
    int place = order.indexOf(node);
    int reach = failures < TRIES_UPWARDS ? Math.max(2, Math.max(roots, place + 1)) : order.size();
    int drawn = random.nextInt(reach - 1);
    return Optional.of(order.get(drawn < place ? drawn : drawn + 1));
  }

  List<NodeId> childrenOf(NodeId node) {
    return IntStream.range(0, order.size())
        .filter(place -> order.size() > 1 && order.get(parentPlace(place)).equals(node))
        .mapToObj(order::get)
        .toList();
  }

  private int parentPlace(int place) {
    return place < roots ? (place + 1) % Math.max(2, roots) : (place - roots) / FAN_OUT;
  }
}

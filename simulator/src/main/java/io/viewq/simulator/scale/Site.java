package io.viewq.simulator.scale;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The size of a cluster whose nodes are dealt over its racks. */
record Site(int nodes, int groups, int racks) {
  static final int REPLICAS = 5;

  /** Places the groups as {@code viewq init} does. */
  Setup setup() {
    Duration any = Duration.ofMinutes(10);
    Topology map =
        Topology.of(
            new ClusterConfig(
                1,
                names().stream().map(node -> new Address(node.toString(), 7400)).toList(),
                groups,
                REPLICAS,
                any,
                any,
                Protection.INSECURE,
                new Origin.Founding(names().stream().map(this::rackOf).toList())));
    return Setup.plain(REPLICAS)
        .placing(nodes, IntStream.range(0, groups).mapToObj(map::replicasOf).toList());
  }

  List<NodeId> rackWith(NodeId node) {
    return names().stream().filter(other -> rackOf(other).equals(rackOf(node))).toList();
  }

  private List<NodeId> names() {
    return IntStream.rangeClosed(1, nodes).mapToObj(NodeId::new).toList();
  }

  private String rackOf(NodeId node) {
    return "rack" + node.number() % racks;
  }
}

package io.viewq.node.directory;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.Optional;

/** Finds the first node that added nodes keep calling. The map forgets it once it is removed. */
public final class Founders {
  private Founders() {}

  /** Returns the one that a node's settings name or imply, unless those could found nothing. */
  public static Optional<Origin.Founder> of(ClusterConfig cluster) {
    if (cluster.origin() instanceof Origin.Added added) {
      return added.founder();
    }
    if (cluster.mayHaveServed()) {
      return Optional.empty();
    }
    NodeId first = Topology.of(cluster).directoryReplicas().getFirst();
    return Optional.of(new Origin.Founder(first, cluster.addressOf(first)));
  }
}

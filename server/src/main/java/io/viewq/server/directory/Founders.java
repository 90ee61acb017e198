package io.viewq.server.directory;

import io.viewq.group.NodeId;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.ClusterDirectory;
import io.viewq.server.config.ConfigException;
import io.viewq.server.config.NodeFile;
import io.viewq.server.config.Origin;
import io.viewq.server.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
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

  /** Returns the one that any node's files in the cluster's directory give. */
  public static Optional<Origin.Founder> in(Path directory) throws IOException {
    for (NodeId node : ClusterDirectory.nodesIn(directory)) {
      try {
        Optional<Origin.Founder> found =
            of(NodeFile.read(directory.resolve(node.toString())).cluster());
        if (found.isPresent()) {
          return found;
        }
      } catch (ConfigException _) {
        // That directory is unfinished or has been emptied, and the next serves as well.
      }
    }
    return Optional.empty();
  }
}

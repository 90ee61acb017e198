package io.viewq.cluster.config;

import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.net.InetSocketAddress;

/** All that one node is told, and the release that it runs. */
public record NodeConfig(NodeId self, ClusterConfig cluster, Program program) {
  public NodeConfig(NodeId self, ClusterConfig cluster) {
    this(self, cluster, Program.CURRENT);
  }

  public NodeConfig {
    if (!cluster.names().contains(self)) {
      throw new ConfigException(
          "node is %d, but must be %s"
              .formatted(
                  self.number(),
                  cluster.origin() instanceof Origin.Founding
                      ? "1 to " + cluster.nodes().size()
                      : "one of numbers"));
    }
  }

  public Address address() {
    return cluster.addressOf(self);
  }

  /** Returns the port on this node's IP address, or on every interface if it has only a name. */
  public InetSocketAddress local(int port) {
    return address()
        .ip()
        .map(ip -> new InetSocketAddress(ip, port))
        .orElseGet(() -> new InetSocketAddress(port));
  }
}

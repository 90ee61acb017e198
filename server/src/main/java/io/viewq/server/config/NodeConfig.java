package io.viewq.server.config;

import io.viewq.group.NodeId;
import java.net.InetSocketAddress;

/** All that one node is told. */
public record NodeConfig(NodeId self, ClusterConfig cluster) {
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

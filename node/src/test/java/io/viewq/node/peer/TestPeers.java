package io.viewq.node.peer;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.security.SecureRandom;

/** Helps tests that play a node towards its peers. */
public final class TestPeers {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** The length of a hello from a node whose map no directory has made. */
  static final int HELLO_BYTES = Hello.BYTES + Long.BYTES + Short.BYTES;

  private TestPeers() {}

  /** Returns the identity of a process that has just started. */
  public static PeerIdentity identity(ClusterConfig cluster, int node) {
    Topology map = Topology.of(cluster);
    return new PeerIdentity(
        new NodeConfig(new NodeId(node), cluster), RANDOM.nextLong(), null, () -> map);
  }
}

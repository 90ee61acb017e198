package io.viewq.fleet.stage;

import io.viewq.fleet.cluster.LocalCluster;
import io.viewq.fleet.link.Credentials;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.server.config.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a scenario runs on.
 *
 * @param local its processes, if they are this one's children
 */
public record Venue(
    List<Address> nodes, Credentials credentials, int groups, @Nullable LocalCluster local) {
  public static Venue of(LocalCluster cluster) {
    return new Venue(
        cluster.config().nodes(), cluster.credentials(), cluster.config().groups(), cluster);
  }

  public static Venue of(ClusterMap map, Credentials credentials) {
    List<Address> nodes =
        map.getNodesList().stream()
            .map(node -> new Address(node.getHost(), node.getPort()))
            .toList();
    return new Venue(nodes, credentials, map.getGroupsCount(), null);
  }
}

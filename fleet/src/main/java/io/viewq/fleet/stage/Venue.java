package io.viewq.fleet.stage;

import io.viewq.fleet.cluster.LocalCluster;
import io.viewq.fleet.cluster.Meter;
import io.viewq.fleet.cluster.PrivateNetwork;
import io.viewq.fleet.driver.Order;
import io.viewq.fleet.driver.Part;
import io.viewq.fleet.link.Access;
import io.viewq.fleet.link.Credentials;
import io.viewq.fleet.load.Assignment;
import io.viewq.fleet.load.Workload;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.server.config.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a scenario runs on.
 *
 * @param part of the fleet, which this bench runs
 * @param local its processes, if they are this one's children
 * @param network theirs, if it is private
 */
public record Venue(
    List<Address> nodes,
    Credentials credentials,
    int groups,
    Duration keepFinished,
    Part part,
    @Nullable LocalCluster local,
    @Nullable PrivateNetwork network) {
  public static Venue of(LocalCluster cluster, @Nullable PrivateNetwork network) {
    return new Venue(
        cluster.config().nodes(),
        cluster.credentials(),
        cluster.config().groups(),
        cluster.config().keepFinished(),
        Part.WHOLE,
        cluster,
        network);
  }

  public static Venue of(ClusterMap map, Credentials credentials, Part part) {
    List<Address> nodes =
        map.getNodesList().stream()
            .map(node -> new Address(node.getHost(), node.getPort()))
            .toList();
    return new Venue(
        nodes,
        credentials,
        map.getGroupsCount(),
        Duration.ofMillis(map.getKeepFinishedMs()),
        part,
        null,
        null);
  }

  /**
   * Returns the order that puts a fleet on some of the nodes. Without a rate, it saturates them.
   */
  public Order order(
      List<Address> entrances, Workload workload, Access access, @Nullable Integer rate) {
    boolean finishedAreKept = keepFinished.compareTo(LocalCluster.Shape.KEEP_FINISHED) >= 0;
    return part.of(
        new Order(
            entrances.stream().map(Address::toString).toList(),
            credentials.source(),
            groups,
            new Assignment(workload, workload.shares(), finishedAreKept),
            access,
            rate == null ? null : rate.doubleValue()));
  }

  /** Begins to measure the nodes that are this process's children. */
  public List<Meter> meters() throws IOException {
    return local == null ? List.of() : local.meters();
  }
}

package io.viewq.lab.stage;

import io.viewq.admin.connect.Credentials;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cluster.config.Address;
import io.viewq.lab.cluster.Meter;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.driver.Order;
import io.viewq.lab.driver.Part;
import io.viewq.lab.link.Access;
import io.viewq.lab.load.Assignment;
import io.viewq.lab.load.Workload;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Site;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a scenario runs on.
 *
 * @param nodes those that the fleet is told of
 * @param sites the nodes of each, in the order of the sites' names
 * @param part of the fleet, which this bench runs
 * @param local its processes, if they are this one's children
 * @param network theirs, if it is private
 */
public record TargetCluster(
    List<Address> nodes,
    Map<String, List<Address>> sites,
    Credentials credentials,
    int groups,
    Duration keepFinished,
    Part part,
    @Nullable LocalCluster local,
    @Nullable PrivateNetwork network) {
  public static TargetCluster of(LocalCluster cluster, @Nullable PrivateNetwork network) {
    return new TargetCluster(
        cluster.config().nodes(),
        Map.of(),
        cluster.credentials(),
        cluster.config().groups(),
        cluster.config().keepFinished(),
        Part.WHOLE,
        cluster,
        network);
  }

  /** If the fleet's first zone is in a site, the fleet is told of that site's nodes only. */
  public static TargetCluster of(
      ClusterMap map, Workload workload, Credentials credentials, Part part) {
    Map<Integer, Address> nodes = new TreeMap<>();
    map.getNodesList()
        .forEach(node -> nodes.put(node.getNumber(), new Address(node.getHost(), node.getPort())));
    Map<String, List<Address>> sites = new TreeMap<>();
    for (Site site : map.getSitesList()) {
      sites.put(site.getName(), site.getNodesList().stream().map(nodes::get).toList());
    }
    ZoneTable zones = ZoneTable.of(map);
    return new TargetCluster(
        zones
            .siteOf(zones.groupOf(workload.shares().getFirst().zone()))
            .map(sites::get)
            .orElseGet(() -> List.copyOf(nodes.values())),
        sites,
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
    List<Meter> meters = new ArrayList<>();
    if (local != null) {
      for (LocalNode node : local.running()) {
        meters.add(new Meter(node.name(), node.pid()));
      }
    }
    return meters;
  }
}

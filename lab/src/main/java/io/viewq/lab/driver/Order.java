package io.viewq.lab.driver;

import io.viewq.admin.connect.Credentials;
import io.viewq.lab.link.Access;
import io.viewq.lab.load.Assignment;
import io.viewq.lab.load.ZoneShare;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fleet to run. It reaches a driver as a line of JSON on its standard input.
 *
 * @param nodes as {@code host:port}
 * @param groups how many the cluster has
 * @param rate operations a second in an open loop, or null to saturate
 */
public record Order(
    List<String> nodes,
    Credentials.Source credentials,
    int groups,
    Assignment assignment,
    Access access,
    @Nullable Double rate) {
  // A Java client is given this many nodes, and learns the rest.
  private static final int SEEDS = 5;
  // A group's replicas, and the seed that gave the client its map.
  private static final int NODES_PER_CLIENT = 6;

  /** Deals the zones to as few drivers as can open all the sockets that they may need. */
  List<Order> split(long socketsPerDriver) {
    // In a failover, a Java client may try every replica, and keeps those connections for minutes.
    int socketsEach = access.http() ? 1 : Math.min(nodes.size(), NODES_PER_CLIENT);
    int connections = Math.clamp(socketsPerDriver / socketsEach, 1, access.connections());
    int mostDevices = (int) ((long) assignment.devices() * connections / access.connections());
    List<ZoneShare> shares =
        assignment.shares().stream().flatMap(share -> share.slices(mostDevices)).toList();
    for (int drivers = Math.ceilDiv(access.connections(), connections); ; drivers++) {
      List<List<ZoneShare>> parts = ZoneShare.deal(shares, drivers);
      if (parts.stream().allMatch(part -> ZoneShare.devices(part) <= mostDevices)) {
        return ordersFor(parts, Math.ceilDiv(access.threads(), drivers));
      }
    }
  }

  /** Returns an order for each part, with its share of the connections and the rate. */
  List<Order> ordersFor(List<List<ZoneShare>> parts, int threadsEach) {
    List<Order> orders = new ArrayList<>();
    long devicesSoFar = 0;
    long connectionsSoFar = 0;
    for (List<ZoneShare> shares : parts) {
      Assignment part = assignment.withShares(shares);
      devicesSoFar += part.devices();
      long upToHere = devicesSoFar * access.connections() / assignment.devices();
      int connections = Math.clamp(upToHere - connectionsSoFar, 1, access.connections());
      connectionsSoFar = upToHere;
      orders.add(
          new Order(
              access.http() ? nodes : seeds(),
              credentials,
              groups,
              part,
              new Access(access.http(), connections, threadsEach),
              rate == null ? null : rate * part.workers() / assignment.workers()));
    }
    return orders;
  }

  private List<String> seeds() {
    List<String> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled);
    return shuffled.stream().limit(SEEDS).toList();
  }
}

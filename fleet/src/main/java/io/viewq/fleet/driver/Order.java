package io.viewq.fleet.driver;

import io.viewq.fleet.link.Access;
import io.viewq.fleet.link.Credentials;
import io.viewq.fleet.load.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A fleet to run in an open loop. It reaches a driver as a line of JSON on its standard input.
 *
 * @param nodes as {@code host:port}
 * @param groups how many the cluster has
 * @param rate operations a second
 */
public record Order(
    List<String> nodes,
    Credentials.Source credentials,
    int groups,
    Workload workload,
    Access access,
    double rate) {
  // A Java client is given this many nodes, and learns the rest.
  private static final int SEEDS = 5;
  // A group's replicas, and the seed that gave the client its map.
  private static final int NODES_PER_CLIENT = 6;

  /** Divides the fleet among as few drivers as can open all the sockets that it may need. */
  List<Order> split(long socketsPerDriver) {
    // In a failover, a Java client may try every replica, and keeps those connections for minutes.
    long sockets =
        (long) access.connections()
            * (access.http() ? 1 : Math.min(nodes.size(), NODES_PER_CLIENT));
    int drivers = Math.clamp(Math.ceilDiv(sockets, socketsPerDriver), 1, access.connections());
    return IntStream.range(0, drivers).mapToObj(driver -> share(driver, drivers)).toList();
  }

  private Order share(int driver, int drivers) {
    int devices = (workload.devices() + driver) / drivers;
    return new Order(
        access.http() ? nodes : seeds(),
        credentials,
        groups,
        workload.resized(devices, (workload.backlog() + driver) / drivers),
        new Access(
            access.http(),
            (access.connections() + driver) / drivers,
            Math.ceilDiv(access.threads(), drivers)),
        rate * devices / workload.devices());
  }

  private List<String> seeds() {
    List<String> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled);
    return shuffled.stream().limit(SEEDS).toList();
  }
}

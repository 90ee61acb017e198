package io.viewq.lab.stage;

import io.viewq.admin.local.Inspector;
import io.viewq.cluster.config.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How the clients are spread over some nodes, which decides how hard the loss of one is. */
record ClientSpread(Map<Address, Share> nodes) {
  private static final Duration SAMPLE = Duration.ofSeconds(1);

  /** A few clients are always on their way. */
  private static final double NEARLY_ALL_CONNECTIONS = 0.95;

  /** Requests also vary from second to second. */
  private static final double NEARLY_ALL_REQUESTS = 0.9;

  /** What one node has, and answers in a sample's time. */
  record Share(long connections, long requests) {}

  /** Takes a second. */
  static ClientSpread of(List<Address> nodes, Inspector inspector) throws InterruptedException {
    Map<Address, Long> before = new HashMap<>();
    for (Address node : nodes) {
      before.put(node, inspector.onlyAt(node).countRequests());
    }
    Thread.sleep(SAMPLE);
    Map<Address, Long> answered = new HashMap<>();
    for (Address node : nodes) {
      answered.put(node, inspector.onlyAt(node).countRequests() - before.getOrDefault(node, 0L));
    }
    Map<Address, Share> shares = new HashMap<>();
    for (Address node : nodes) {
      long connections = inspector.onlyAt(node).countConnections();
      shares.put(node, new Share(connections, answered.getOrDefault(node, 0L)));
    }
    return new ClientSpread(shares);
  }

  Share at(Address node) {
    return nodes.getOrDefault(node, new Share(0, 0));
  }

  /** Whether the node has nearly as many clients as it had then. */
  boolean hasRegained(Address node, ClientSpread earlier) {
    return at(node).connections()
            >= Math.floor(NEARLY_ALL_CONNECTIONS * earlier.at(node).connections())
        && shareOfRequests(node) >= NEARLY_ALL_REQUESTS * earlier.shareOfRequests(node);
  }

  private double shareOfRequests(Address node) {
    long all = nodes.values().stream().mapToLong(Share::requests).sum();
    return (double) at(node).requests() / Math.max(1, all);
  }
}

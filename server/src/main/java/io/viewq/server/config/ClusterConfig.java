package io.viewq.server.config;

import io.viewq.group.NodeId;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;

/**
 * The settings that all nodes of a cluster share.
 *
 * @param id drawn at random when the cluster is created
 * @param nodes the addresses of n1, n2 and so on
 * @param replicas of each group
 */
public record ClusterConfig(
    long id,
    List<Address> nodes,
    int groups,
    int replicas,
    Duration retryWindow,
    Duration keepFinished,
    Protection protection) {
  public static final int MAX_GROUPS = 4096;

  public ClusterConfig {
    nodes = List.copyOf(nodes);
    checkAddresses(nodes, protection);
    if (groups < 1 || groups > MAX_GROUPS) {
      throw new ConfigException("groups is %d, but must be 1 to %d".formatted(groups, MAX_GROUPS));
    }
    if (replicas != 1 && replicas != 3 && replicas != 5) {
      throw new ConfigException("replicas is %d, but must be 1, 3 or 5".formatted(replicas));
    }
    if (replicas > nodes.size()) {
      throw new ConfigException(
          "replicas is %d, which needs as many nodes, but there are %d"
              .formatted(replicas, nodes.size()));
    }
    if (!retryWindow.isPositive()) {
      throw new ConfigException("retry_window must be longer than 0");
    }
  }

  /** Returns the most replicas that so many nodes can hold. */
  public static int defaultReplicas(int nodes) {
    return nodes >= 5 ? 5 : nodes >= 3 ? 3 : 1;
  }

  /** Returns the id as people and clients see it. */
  public String name() {
    return HexFormat.of().toHexDigits(id);
  }

  public boolean isSecure() {
    return protection == Protection.SECURE;
  }

  public boolean contains(NodeId node) {
    return node.number() >= 1 && node.number() <= nodes.size();
  }

  public Address addressOf(NodeId node) {
    return nodes.get(node.number() - 1);
  }

  public Placement placement() {
    return new Placement(nodes.size(), groups, replicas);
  }

  /**
   * Describes the settings that decide what replicas compute and where they are. Nodes that differ
   * in them must not work together. Addresses are left out, so that a node can move.
   */
  public String replicatedSettings() {
    return "%d nodes, %d groups, %d replicas, retry window %s, keep finished %s"
        .formatted(
            nodes.size(),
            groups,
            replicas,
            Durations.format(retryWindow),
            Durations.format(keepFinished));
  }

  private static void checkAddresses(List<Address> nodes, Protection protection) {
    if (nodes.isEmpty()) {
      throw new ConfigException("a cluster needs at least one node");
    }
    for (Address node : nodes) {
      if (node.ip().filter(InetAddress::isAnyLocalAddress).isPresent()) {
        throw new ConfigException(node + " names no host; give the address that peers should dial");
      }
      if (protection == Protection.LOOPBACK && !node.isLoopback()) {
        throw new ConfigException(
            node
                + " is not a loopback address, and this cluster has no TLS or tokens. Create it"
                + " anew for that host, or with --insecure if everyone on the network is trusted");
      }
    }
    List<Address> sorted =
        nodes.stream()
            .sorted(Comparator.comparing(Address::machine).thenComparingInt(Address::port))
            .toList();
    for (int i = 1; i < sorted.size(); i++) {
      if (sorted.get(i - 1).overlaps(sorted.get(i))) {
        throw new ConfigException(
            "%s and %s overlap: a node uses its port and the next two"
                .formatted(sorted.get(i - 1), sorted.get(i)));
      }
    }
  }
}

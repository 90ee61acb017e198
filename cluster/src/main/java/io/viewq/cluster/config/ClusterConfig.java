package io.viewq.cluster.config;

import io.viewq.group.NodeId;
import io.viewq.state.DispatchConfig;
import io.viewq.state.levels.Program;
import io.viewq.state.tasks.EntryLimits;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The settings that all nodes of a cluster share.
 *
 * @param id drawn at random when the cluster is created
 * @param nodes their addresses when this was written; the cluster's map has the present ones
 * @param groups how many are shared, and have the zones of no site
 * @param siteGroups how many each site has; 0 if the cluster has no sites
 * @param replicas of each group
 * @param keepEvents changes no result, so nodes may differ in it while an operator changes it
 */
public record ClusterConfig(
    long id,
    List<Address> nodes,
    int groups,
    int siteGroups,
    int replicas,
    Duration retryWindow,
    Duration keepFinished,
    Duration keepEvents,
    Protection protection,
    Origin origin) {
  public static final int MAX_GROUPS = 4096;
  public static final int MAX_NODES = 4096;
  public static final int DEFAULT_SITE_GROUPS = 8;
  public static final String DEFAULT_RETRY_WINDOW = "10m";
  public static final String DEFAULT_KEEP_EVENTS = "24h";

  /** Far from where sums of times would overflow. */
  private static final int MOST_KEPT_DAYS = 36_525;

  /** Describes a new cluster without racks. */
  public ClusterConfig(
      long id,
      List<Address> nodes,
      int groups,
      int replicas,
      Duration retryWindow,
      Duration keepFinished,
      Protection protection) {
    this(
        id,
        nodes,
        groups,
        replicas,
        retryWindow,
        keepFinished,
        protection,
        new Origin.Founding(List.of()));
  }

  /** Describes a cluster without sites. */
  public ClusterConfig(
      long id,
      List<Address> nodes,
      int groups,
      int replicas,
      Duration retryWindow,
      Duration keepFinished,
      Protection protection,
      Origin origin) {
    this(
        id,
        nodes,
        groups,
        0,
        replicas,
        retryWindow,
        keepFinished,
        impliedKeepEvents(keepFinished),
        protection,
        origin);
  }

  public ClusterConfig {
    nodes = List.copyOf(nodes);
    checkAddresses(nodes, protection);
    checkOrigin(origin, nodes.size());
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
    if (origin instanceof Origin.Founding founding) {
      if (!founding.sites().isEmpty() || founding.past().removedSites().isEmpty()) {
        founding.sites().check(nodes.size(), groups, siteGroups, replicas);
      }
      Set<String> sites = founding.sites().sizes().keySet();
      var _ = founding.past().sitesByFirstGroup(sites, groups, siteGroups);
    }
    if (!retryWindow.isPositive()) {
      throw new ConfigException("retry_window must be longer than 0");
    }
    if (keepEvents.compareTo(Duration.ofSeconds(1)) < 0 || keepEvents.toDays() > MOST_KEPT_DAYS) {
      throw new ConfigException("keep_events must be from 1s to 100 years");
    }
  }

  /** Returns what a replica of the group is told, with a new salt. */
  public DispatchConfig dispatchOf(int group, long cacheBytes) {
    return new DispatchConfig(
        id,
        group,
        retryWindow.toMillis(),
        keepFinished.toMillis(),
        EntryLimits.DEFAULT,
        cacheBytes,
        DispatchConfig.OVERRUN_BYTES,
        new SecureRandom().nextLong(),
        keepEvents.toMillis(),
        Program.CURRENT);
  }

  /**
   * Returns the {@link #keepEvents} of a cluster from before release 0.3.0. Events keep results on
   * disk, and its disks were sized for those of its finished tasks.
   */
  public static Duration impliedKeepEvents(Duration keepFinished) {
    return Duration.ofMillis(
        Math.clamp(keepFinished.toMillis(), 1_000, DispatchConfig.KEEP_EVENTS_MILLIS));
  }

  /** Reads an id as {@link #name} writes it. */
  public static long parseId(String text) {
    if (!text.matches("[0-9a-f]{16}")) {
      throw new ConfigException("cluster_id must be 16 hexadecimal digits");
    }
    return HexFormat.fromHexDigitsToLong(text);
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

  /** Whether this is the configuration of a first node, in a cluster that begins from a backup. */
  public boolean isRestored() {
    return origin instanceof Origin.Founding founding && founding.restored();
  }

  /** Only a first node knows this. An added one is not told whether the cluster is restored. */
  public boolean isKnownToBeginEmpty() {
    return origin instanceof Origin.Founding founding && !founding.restored();
  }

  /** See {@link Origin.Founding#createdSecond}. */
  public long createdSecond() {
    return origin instanceof Origin.Founding founding ? founding.createdSecond() : 0;
  }

  /** See {@link Origin.Founding#mayHaveServed}. */
  public boolean mayHaveServed() {
    return origin instanceof Origin.Founding founding && founding.mayHaveServed();
  }

  /** Returns the number of the directory group, which follows those of the shared groups. */
  public int directory() {
    return groups;
  }

  /** Returns the name of each of the {@link #nodes}. */
  public List<NodeId> names() {
    return origin instanceof Origin.Added(List<NodeId> names, _)
        ? names
        : IntStream.rangeClosed(1, nodes.size()).mapToObj(NodeId::new).toList();
  }

  public Address addressOf(NodeId node) {
    return nodes.get(
        origin instanceof Origin.Added(List<NodeId> names, _)
            ? names.indexOf(node)
            : node.number() - 1);
  }

  /** Returns the node's rack, or nothing if it has none or that is not known here. */
  public String rackOf(NodeId node) {
    return origin instanceof Origin.Founding(List<String> racks, _, _, _, _, _, _)
            && !racks.isEmpty()
        ? racks.get(node.number() - 1)
        : "";
  }

  /** Returns the sites of the first nodes, or none if this node was added. */
  public FirstSites firstSites() {
    return origin instanceof Origin.Founding founding ? founding.sites() : FirstSites.NONE;
  }

  /** Returns those with which a restored cluster began, or none if this node was added. */
  public PastGroups pastGroups() {
    return origin instanceof Origin.Founding founding ? founding.past() : PastGroups.NONE;
  }

  /** Returns how many groups a site gets, also if the cluster was created without any. */
  public int groupsOfASite() {
    return siteGroups == 0 ? DEFAULT_SITE_GROUPS : siteGroups;
  }

  /** Returns of how many groups one node can have replicas: the shared ones, and its site's. */
  public int mostGroupsOnANode() {
    return groups + siteGroups;
  }

  /** Describes the settings that decide what replicas compute. Nodes must agree in them. */
  public String replicatedSettings() {
    return String.format(
        Locale.ROOT,
        "%s, %d replicas, retry window %s, keep finished %s",
        siteGroups == 0
            ? groups + " groups"
            : groups + " shared groups and " + siteGroups + " for each site",
        replicas,
        Durations.format(retryWindow),
        Durations.format(keepFinished));
  }

  private static void checkOrigin(Origin origin, int nodes) {
    switch (origin) {
      case Origin.Founding(List<String> racks, _, _, _, _, _, _) -> {
        if (!racks.isEmpty() && racks.size() != nodes) {
          throw new ConfigException(
              "racks has %d entries, but needs one for each of the %d nodes"
                  .formatted(racks.size(), nodes));
        }
      }
      case Origin.Added(List<NodeId> names, _) -> {
        if (names.size() != nodes || Set.copyOf(names).size() != nodes) {
          throw new ConfigException(
              "numbers needs a different entry for each of the %d nodes".formatted(nodes));
        }
      }
    }
  }

  private static void checkAddresses(List<Address> nodes, Protection protection) {
    if (nodes.isEmpty() || nodes.size() > MAX_NODES) {
      throw new ConfigException("a cluster needs at least one node, and has at most " + MAX_NODES);
    }
    nodes.forEach(node -> node.requireUsable(protection));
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

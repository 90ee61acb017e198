package io.viewq.cluster.config;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.viewq.group.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The sites with which a cluster is created.
 *
 * @param ofNodes the site of each first node; empty if the cluster has none
 */
public record FirstSites(List<String> ofNodes) {
  public static final FirstSites NONE = new FirstSites(List.of());

  /** Stands for a node without a site, such as a cluster had before it gained its first. */
  public static final String NO_SITE = "-";

  /** Zones follow the name after a dash, so one that ended in a dash would get none of its own. */
  private static final Pattern NAME =
      Pattern.compile("[\\p{L}\\p{N}]([\\p{L}\\p{N}._-]{0,46}[\\p{L}\\p{N}])?");

  public FirstSites {
    ofNodes = List.copyOf(ofNodes);
    ofNodes.stream().filter(name -> !name.equals(NO_SITE)).forEach(FirstSites::requireName);
  }

  public static void requireName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new ConfigException(
          "'%s' cannot name a site; use up to 48 letters and digits, with any '.', '_' and '-' between them"
              .formatted(name));
    }
  }

  public boolean isEmpty() {
    return ofNodes.isEmpty();
  }

  /** Returns the node's site, which is empty if it has none. */
  public String of(NodeId node) {
    String name = isEmpty() ? NO_SITE : ofNodes.get(node.number() - 1);
    return name.equals(NO_SITE) ? "" : name;
  }

  /**
   * Counts each site's nodes. The groups are numbered in this order, that of the names, so that a
   * backup fits a cluster whose nodes are listed in another.
   */
  public SortedMap<String, Long> sizes() {
    return ofNodes.stream()
        .filter(name -> !name.equals(NO_SITE))
        .collect(groupingBy(name -> name, TreeMap::new, counting()));
  }

  /** Throws unless a cluster with these settings can have these sites. */
  void check(int nodes, int sharedGroups, int siteGroups, int replicas) {
    if (isEmpty()) {
      if (siteGroups != 0) {
        throw new ConfigException("site_groups needs sites, with one for each node");
      }
      return;
    }
    if (ofNodes.size() != nodes) {
      throw new ConfigException(
          "sites has %d entries, but needs one for each of the %d nodes"
              .formatted(ofNodes.size(), nodes));
    }
    int without = Collections.frequency(ofNodes, NO_SITE);
    if (without == nodes || (without > 0 && without < replicas)) {
      throw new ConfigException(
          "sites has '-' for %d of %d nodes. Nodes without a site get all shared groups, so there must be none or at least %d, beside some site"
              .formatted(without, nodes, replicas));
    }
    int most = (ClusterConfig.MAX_GROUPS - sharedGroups) / sizes().size();
    if (siteGroups < 1 || siteGroups > most) {
      throw new ConfigException(
          "site_groups is %d, but must be 1 to %d, since a cluster has at most %d groups in all"
              .formatted(siteGroups, most, ClusterConfig.MAX_GROUPS));
    }
    sizes()
        .forEach(
            (name, size) -> {
              if (size < replicas) {
                throw new ConfigException(
                    "sites gives %s %d %s, but each site needs %d, one for each replica of its groups. Check its spelling, give it more nodes, or keep fewer replicas"
                        .formatted(name, size, size == 1 ? "node" : "nodes", replicas));
              }
            });
  }
}

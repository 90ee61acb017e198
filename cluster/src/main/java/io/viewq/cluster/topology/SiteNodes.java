package io.viewq.cluster.topology;

import static java.util.stream.Collectors.toSet;

import io.viewq.group.NodeId;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Tells the nodes of one site from all others, by the newest map. It is for one thread. */
public final class SiteNodes implements Predicate<NodeId> {
  private final String site;
  private final Supplier<Topology> map;
  private long version = -1;
  private Set<NodeId> elsewhere = Set.of();

  public SiteNodes(String site, Supplier<Topology> map) {
    this.site = site;
    this.map = map;
  }

  /** A node that the map does not list may be the site's. */
  @Override
  public boolean test(NodeId node) {
    Topology newest = map.get();
    if (newest.version() != version) {
      version = newest.version();
      elsewhere =
          newest.nodes().stream()
              .filter(member -> !member.site().equals(site))
              .map(Member::node)
              .collect(toSet());
    }
    return !elsewhere.contains(node);
  }
}

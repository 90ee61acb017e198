package io.viewq.api.backend;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Site;
import io.viewq.protocol.wire.SplitGroup;
import java.util.List;
import java.util.stream.IntStream;

/** A site as pages and commands list it: with its nodes' names and its groups' numbers. */
public record SiteSummary(String site, List<String> nodes, List<Integer> groups) {
  /** Leaves out the sites that have been removed. */
  public static List<SiteSummary> allIn(ClusterMap map) {
    return withRemovedIn(map).stream().filter(site -> !site.nodes().isEmpty()).toList();
  }

  /** A removed site has no nodes. */
  public static List<SiteSummary> withRemovedIn(ClusterMap map) {
    return map.getSitesList().stream().map(site -> of(site, map)).toList();
  }

  private static SiteSummary of(Site site, ClusterMap map) {
    IntStream children =
        map.getSplitGroupsList().stream()
            .filter(child -> child.getSite().equals(site.getName()))
            .mapToInt(SplitGroup::getGroup);
    int first = site.getFirstGroup();
    return new SiteSummary(
        site.getName(),
        site.getNodesList().stream().map(number -> new NodeId(number).toString()).toList(),
        IntStream.concat(IntStream.range(first, first + site.getGroupsCount()), children)
            .boxed()
            .toList());
  }
}

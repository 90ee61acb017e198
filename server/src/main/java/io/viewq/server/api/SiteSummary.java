package io.viewq.server.api;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Site;
import java.util.List;
import java.util.stream.IntStream;

/** A site as pages and commands list it: with its nodes' names and its groups' numbers. */
public record SiteSummary(String site, List<String> nodes, List<Integer> groups) {
  public static List<SiteSummary> allIn(ClusterMap map) {
    return map.getSitesList().stream().map(SiteSummary::of).toList();
  }

  private static SiteSummary of(Site site) {
    int first = site.getFirstGroup();
    return new SiteSummary(
        site.getName(),
        site.getNodesList().stream().map(number -> new NodeId(number).toString()).toList(),
        IntStream.range(first, first + site.getGroupsCount()).boxed().toList());
  }
}

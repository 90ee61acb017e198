package io.viewq.protocol;

import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.Site;
import io.viewq.protocol.wire.SplitGroup;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Finds groups in a whole {@link ClusterMap}, which lists all others apart from the shared ones.
 */
public final class Placements {
  private Placements() {}

  /** Returns every group that has zones, by its number. */
  public static SortedMap<Integer, GroupPlacement> all(ClusterMap map) {
    SortedMap<Integer, GroupPlacement> all = new TreeMap<>();
    for (int group = 0; group < map.getGroupsCount(); group++) {
      all.put(group, map.getGroups(group));
    }
    for (Site site : map.getSitesList()) {
      for (int i = 0; i < site.getGroupsCount(); i++) {
        all.put(site.getFirstGroup() + i, site.getGroups(i));
      }
    }
    map.getSplitGroupsList().forEach(child -> all.put(child.getGroup(), child.getPlacement()));
    return all;
  }

  /** Returns the nodes that keep the standby of the groups that the map's author serves. */
  public static List<NodeAddress> standbyNodesOfAuthor(ClusterMap map) {
    return all(map).values().stream()
        .filter(group -> group.getReplicasList().contains(map.getNode()))
        .flatMap(group -> group.getStandbyNodesList().stream())
        .distinct()
        .collect(Collectors.toList());
  }

  /**
   * Returns the first group of that group's site, which stands for the site, or 0 if it has none.
   */
  public static int siteKeyOf(ClusterMap map, int group) {
    String ofSplit =
        map.getSplitGroupsList().stream()
            .filter(child -> child.getGroup() == group)
            .map(SplitGroup::getSite)
            .findFirst()
            .orElse("");
    for (Site site : map.getSitesList()) {
      int index = group - site.getFirstGroup();
      if (site.getName().equals(ofSplit) || (index >= 0 && index < site.getGroupsCount())) {
        return site.getFirstGroup();
      }
    }
    return 0;
  }

  /** Takes the number of a group that has zones. */
  public static GroupPlacement of(ClusterMap map, int group) {
    for (Site site : map.getSitesList()) {
      int index = group - site.getFirstGroup();
      if (index >= 0 && index < site.getGroupsCount()) {
        return site.getGroups(index);
      }
    }
    for (SplitGroup child : map.getSplitGroupsList()) {
      if (child.getGroup() == group) {
        return child.getPlacement();
      }
    }
    return map.getGroups(group);
  }
}

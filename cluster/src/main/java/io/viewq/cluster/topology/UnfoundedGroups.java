package io.viewq.cluster.topology;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.Assignment;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Wish;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a group other founders if one of its own is removed or replaced first. A founding needs
 * them all, and only a founded group can move, so a dead one would keep it waiting for ever.
 */
record UnfoundedGroups(ClusterConfig cluster) {
  Topology replaceLeavingFounders(Topology map) {
    List<NodeId> leaving =
        map.nodes().stream()
            .filter(it -> it.state() == Member.State.LEAVING)
            .map(Member::node)
            .toList();
    if (leaving.isEmpty()) {
      return map;
    }
    List<Placement> groups = new ArrayList<>(map.groups());
    map.dataGroups()
        .filter(group -> !map.showsFounded(group) && beginsEmpty(map, group))
        .forEach(group -> groups.set(group, without(leaving, map.group(group))));
    return map.withGroups(groups);
  }

  /** Whether the founding is from before the founders changed. Its nodes then give it up. */
  static boolean isByFormerFounders(Placement group, Lineup reported) {
    return group.hasOtherFounders() && !group.replicas().containsAll(reported.replicas());
  }

  private boolean beginsEmpty(Topology map, int group) {
    return map.splitOf(group).isEmpty()
        && (cluster.isKnownToBeginEmpty()
            || map.site(map.namedSiteOf(group)).filter(site -> site.added() > 0).isPresent());
  }

  private static Placement without(List<NodeId> leaving, Placement group) {
    List<NodeId> gone = Placement.without(group.replicas(), group.target());
    if (gone.isEmpty() || !leaving.containsAll(gone)) {
      return group;
    }
    Wish wish = new Wish(group.assignment().wish().version() + 1, group.target());
    Lineup founders = new Lineup(0, wish.replicas(), null, wish);
    return new Placement(new Assignment(wish, founders), group.target(), /* founded= */ false);
  }
}

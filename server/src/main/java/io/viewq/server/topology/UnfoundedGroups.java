package io.viewq.server.topology;

import io.viewq.group.Assignment;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Wish;
import io.viewq.server.config.ClusterConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Gives a group other founders if one of its own is removed or replaced first. A founding needs
 * them all, and only a founded group can move, so a dead one would keep it waiting for ever.
 */
record UnfoundedGroups(ClusterConfig cluster) {
  /** From this level on, no group has answered a client unless the map shows it founded. */
  private static final int LEVEL = 2;

  Topology replaceLeavingFounders(Topology map) {
    List<NodeId> leaving =
        map.nodes().stream()
            .filter(it -> it.state() == Member.State.LEAVING)
            .map(Member::node)
            .toList();
    if (leaving.isEmpty() || map.level() < LEVEL) {
      return map;
    }
    List<Placement> groups = new ArrayList<>(map.groups());
    map.dataGroups()
        .filter(group -> !map.showsFounded(group) && beginsEmpty(map, group))
        .forEach(group -> groups.set(group, without(leaving, map.group(group))));
    return map.withGroups(groups);
  }

  /** Whether the founding is that of nodes which have all been replaced since. */
  static boolean isByFormerFounders(Placement group, Lineup reported) {
    return !group.founded()
        && reported.generation() == 0
        && Collections.disjoint(reported.replicas(), group.replicas());
  }

  private boolean beginsEmpty(Topology map, int group) {
    return map.splitOf(group).isEmpty()
        && (!cluster.isRestored()
            || map.site(map.siteOf(group)).filter(site -> site.added() > 0).isPresent());
  }

  /**
   * Founders that stay may have begun under the first roster. They must remain a majority of it, so
   * this is done only once. The new wish then moves the group, as it would any other.
   */
  private static Placement without(List<NodeId> leaving, Placement group) {
    List<NodeId> gone = Placement.without(group.replicas(), group.target());
    int seats = group.replicas().size();
    boolean mayChange =
        gone.size() == seats
            || (!group.hasSetOut() && Majority.spare(seats - gone.size(), seats) >= 0);
    if (gone.isEmpty() || !leaving.containsAll(gone) || !mayChange) {
      return group;
    }
    Wish wish = new Wish(group.assignment().wish().version() + 1, group.target());
    Lineup founders = new Lineup(0, wish.replicas(), null, wish);
    return new Placement(new Assignment(wish, founders), group.target(), /* founded= */ false);
  }
}

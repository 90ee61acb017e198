package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives the seats of lost nodes to others, in groups that cannot move since they have lost their
 * majority. Such a group then waits for an operator's recovery, from the best that its new nodes
 * have: a surviving replica's log, a backup, or nothing.
 *
 * <p>The new lineup is of a new era. So no old replica is granted another, and each stops serving
 * and sets its data aside when it gets the map.
 *
 * @param heirs the nodes that may take seats
 */
record Reseating(List<NodeId> lost, List<NodeId> heirs, int replicas) {
  /** Leaves out those of the groups that still have a majority. */
  Topology apply(Topology map, List<Integer> candidates) {
    List<Integer> stranded = candidates.stream().filter(it -> isStranded(map.group(it))).toList();
    List<Placement> groups = new ArrayList<>(map.groups());
    stranded.forEach(it -> groups.set(it, map.group(it).reseated(seatsFor(map.group(it)))));
    Topology next = map.withGroups(groups);
    for (GroupSplit split : map.splits()) {
      // Its copies were on the lost nodes, and its reserved placement would keep them in the map.
      if (split.stage() == GroupSplit.Stage.COPYING && stranded.contains(split.parent())) {
        next = next.with(split.calledOff());
      }
    }
    return next;
  }

  private boolean isStranded(Placement group) {
    int left = Placement.without(group.replicas(), lost).size();
    return Majority.spare(left, group.replicas().size()) < 0;
  }

  /** Whoever may have the group's own history keeps a seat, or gets one if it is the recruit. */
  private List<NodeId> seatsFor(Placement group) {
    List<NodeId> seats =
        Stream.of(
                group.replicas().stream(),
                Stream.ofNullable(group.assignment().lineup().recruit()),
                group.target().stream().filter(heirs::contains),
                heirs.stream())
            .flatMap(nodes -> nodes)
            .filter(node -> !lost.contains(node))
            .distinct()
            .limit(replicas)
            .toList();
    return seats.containsAll(group.target()) ? group.target() : seats;
  }
}

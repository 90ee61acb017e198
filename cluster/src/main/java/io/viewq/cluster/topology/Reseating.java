package io.viewq.cluster.topology;

import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Gives the seats of lost nodes to others, in groups that cannot move since they have lost their
 * majority. Such a group then waits for an operator's recovery, from the best that its new nodes
 * have: a surviving replica's log, a standby's copy, a backup, or nothing.
 *
 * <p>The new lineup is of a new era. So no old replica is granted another, and each stops serving
 * when it gets the map. A {@link Fence} records whether they have.
 *
 * @param site that which gets the fence
 * @param place that of the lost nodes
 * @param heirs the nodes that may take seats
 */
record Reseating(String site, String place, List<NodeId> lost, List<NodeId> heirs, int replicas) {
  /** Leaves out those of the groups that still have a majority. */
  Topology apply(Topology map, List<Integer> candidates) {
    return apply(
        map,
        candidates.stream().filter(it -> isStranded(map.group(it))).toList(),
        it -> seatsFor(map.group(it), List.of(), List.of()),
        /* keepsData= */ false);
  }

  /** The same, where some nodes may have a copy of each group, and the old replicas keep theirs. */
  Topology promoting(
      Topology map,
      List<Integer> candidates,
      IntFunction<List<NodeId>> holders,
      MapChange.Promote change) {
    return apply(
        map,
        candidates.stream()
            .filter(
                it ->
                    isStranded(map.group(it))
                        || (change.waiting().contains(it) && mayBeStranded(map.group(it))))
            .toList(),
        it -> seatsFor(map.group(it), holders.apply(it), change.absent()),
        /* keepsData= */ true);
  }

  private Topology apply(
      Topology map, List<Integer> stranded, IntFunction<List<NodeId>> seats, boolean keepsData) {
    if (stranded.isEmpty()) {
      return map;
    }
    Site own = map.site(site).orElseThrow();
    List<Placement> groups = new ArrayList<>(map.groups());
    List<Fence.Group> old = new ArrayList<>();
    for (int group : stranded) {
      Lineup lineup = map.group(group).assignment().lineup();
      groups.set(
          group,
          map.group(group).reseated(seats.apply(group), SplitLineage.of(map, group).lastEra()));
      old.add(
          new Fence.Group(
              group,
              groups.get(group).era(),
              map.group(group).owesEra() ? 0 : lineup.era(),
              Stream.concat(lineup.replicas().stream(), Stream.ofNullable(lineup.recruit()))
                  .toList(),
              // Two histories that an earlier promotion has parted have had nothing in common
              // since.
              Fences.keeping(own, group)
                  .map(Fence.Group::completeAtMillis)
                  .findFirst()
                  .orElse(Fence.UNKNOWN),
              Fence.UNKNOWN));
    }
    Fence fence =
        new Fence(map.version() + 1, place, keepsData, Fence.State.UNFENCED, old, List.of());
    Topology next =
        map.withGroups(groups)
            .with(own.withFences(Stream.concat(own.fences().stream(), Stream.of(fence)).toList()));
    return withoutUndecidedSplits(next, stranded);
  }

  /** Their copies were on the lost nodes, which their reserved placements would keep in the map. */
  static Topology withoutUndecidedSplits(Topology map, List<Integer> parents) {
    Topology next = map;
    for (GroupSplit split : map.splits()) {
      if (split.stage() == GroupSplit.Stage.COPYING && parents.contains(split.parent())) {
        next = next.with(split.calledOff());
      }
    }
    return next;
  }

  private boolean isStranded(Placement group) {
    return !hasMajorityWithout(lost, group.replicas());
  }

  /**
   * Only a sequencer reports a lineup, so the group may have seated its recruit, and released
   * another seat, without the map.
   */
  private boolean mayBeStranded(Placement group) {
    long gone =
        Stream.concat(
                group.replicas().stream(), Stream.ofNullable(group.assignment().lineup().recruit()))
            .filter(lost::contains)
            .count();
    return Majority.spare(replicas - (int) gone, replicas) < 0;
  }

  /**
   * Whoever may have the group's own history keeps a seat, or gets one if it is the recruit. Absent
   * nodes are passed over only as far as a majority needs, since they may have the best copy.
   */
  private List<NodeId> seatsFor(Placement group, List<NodeId> holders, List<NodeId> absent) {
    List<NodeId> order =
        new ArrayList<>(
            Stream.of(
                    group.replicas().stream(),
                    Stream.ofNullable(group.assignment().lineup().recruit()),
                    holders.stream(),
                    group.target().stream().filter(heirs::contains),
                    heirs.stream())
                .flatMap(nodes -> nodes)
                .filter(node -> !lost.contains(node))
                .distinct()
                .toList());
    for (NodeId node : List.copyOf(order).reversed()) {
      if (absent.contains(node) && !hasMajorityWithout(absent, order.subList(0, replicas))) {
        order.remove(node);
        order.add(node);
      }
    }
    List<NodeId> seats = order.stream().limit(replicas).toList();
    return seats.containsAll(group.target()) ? group.target() : seats;
  }

  private static boolean hasMajorityWithout(List<NodeId> gone, List<NodeId> seats) {
    return Majority.spare(Placement.without(seats, gone).size(), seats.size()) >= 0;
  }
}

package io.viewq.cluster.topology;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.viewq.cluster.topology.Member.State;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes groups to their targets: one replica of a group at a time, and few at a time on a node. */
final class GroupMoves {
  /**
   * Replicas that one node is receiving. Each is a snapshot to be written, beside its usual work.
   */
  static final int ARRIVALS_PER_NODE = 2;

  /** Groups of one node that are moving. It may have to send each, and keeps each one's log. */
  static final int MOVING_GROUPS_PER_NODE = 8;

  private record Swap(NodeId from, NodeId to) {
    /** The newcomer comes last, so the sequencer stays where it is until the group has arrived. */
    List<NodeId> in(List<NodeId> replicas) {
      return Stream.concat(replicas.stream().filter(node -> !node.equals(from)), Stream.of(to))
          .toList();
    }
  }

  private final Topology map;
  private final Map<NodeId, Member> members;
  private final Set<Integer> splitting;
  private final Map<NodeId, Integer> arrivals = new HashMap<>();
  private final Map<NodeId, Integer> movingGroups = new HashMap<>();

  private GroupMoves(Topology map) {
    this.map = map;
    members = map.nodes().stream().collect(toMap(Member::node, member -> member));
    // A split whose copies do not fit may end only once its group has moved to larger disks.
    splitting =
        map.splitsUnderWay().stream()
            .filter(GroupSplit::isDecided)
            .map(GroupSplit::parent)
            .collect(toSet());
  }

  /** Begins the moves for which there is room, and forgets the nodes that have left. */
  static Topology advance(Topology map) {
    List<Placement> groups = new GroupMoves(map).begin(map.groups());
    Set<NodeId> hosts =
        Stream.of(
                groups.stream().flatMap(group -> group.assignment().nodes().stream()),
                Standbys.keepers(map),
                map.sites().stream()
                    .flatMap(it -> Fences.nodesWithOldData(map, it.name()).stream()))
            .flatMap(nodes -> nodes)
            .collect(toSet());
    return map.withGroups(groups)
        .withNodes(
            map.nodes().stream()
                .filter(member -> member.state() != State.LEAVING || hosts.contains(member.node()))
                .toList());
  }

  /**
   * A node that is being emptied may be dead, so its groups may be a replica short, and go first.
   */
  private List<Placement> begin(List<Placement> before) {
    List<Placement> groups = new ArrayList<>(before.stream().map(this::callOffIfFutile).toList());
    groups.forEach(this::count);
    List<Integer> idle =
        IntStream.range(0, groups.size())
            .filter(number -> groups.get(number).founded() && !splitting.contains(number))
            // A newcomer's copy from before a reseating would keep the backup out of the recovery.
            .filter(number -> !groups.get(number).owesEra())
            .filter(number -> groups.get(number).assignment().isSettled())
            .boxed()
            .sorted(
                comparing(number -> groups.get(number).replicas().stream().allMatch(this::stays)))
            .toList();
    for (int number : idle) {
      if (groups.get(number).movesLeft() == 0 || !Switches.awaitsTurn(map, groups, number)) {
        groups.set(number, step(groups.get(number), Fences.nodesKeeping(map, number)));
        count(groups.get(number));
      }
    }
    return groups;
  }

  /** A move to a node that has died would never end, so removing that node must end it. */
  private Placement callOffIfFutile(Placement group) {
    return group.arriving().stream().allMatch(this::stays) ? group : group.calledOff();
  }

  /** A replica would replace the old data that the {@code barred} nodes keep until a discard. */
  private Placement step(Placement group, List<NodeId> barred) {
    if (group.movesLeft() == 0) {
      return group.hasArrived() ? group : group.wishing(group.target());
    }
    if (group.replicas().stream()
        .anyMatch(node -> movingGroups.getOrDefault(node, 0) >= MOVING_GROUPS_PER_NODE)) {
      return group;
    }
    return safestSwaps(group).stream()
        .filter(swap -> hasRoom(swap.to()) && !barred.contains(swap.to()))
        .min(comparing(swap -> stays(swap.from())))
        .map(
            swap ->
                group.wishing(group.movesLeft() == 1 ? group.target() : swap.in(group.replicas())))
        .orElse(group);
  }

  /**
   * Returns the swaps that leave the fewest replicas in one rack, or in one site if the group is
   * spread over sites. The sequencer's is last.
   */
  private List<Swap> safestSwaps(Placement group) {
    boolean spansSites =
        group.target().stream().map(node -> find(node).map(Member::site)).distinct().count() > 1;
    Function<Member, String> domain = spansSites ? Member::site : Member::rack;
    NavigableMap<Long, List<Swap>> byCrowding = new TreeMap<>();
    for (NodeId from : Placement.without(group.replicas(), group.target()).reversed()) {
      for (NodeId to : Placement.without(group.target(), group.replicas())) {
        Swap swap = new Swap(from, to);
        byCrowding
            .computeIfAbsent(crowding(swap.in(group.replicas()), domain), _ -> new ArrayList<>())
            .add(swap);
      }
    }
    return byCrowding.firstEntry().getValue();
  }

  private long crowding(List<NodeId> replicas, Function<Member, String> domain) {
    return Collections.max(
        replicas.stream().collect(groupingBy(node -> find(node).map(domain), counting())).values());
  }

  private boolean hasRoom(NodeId node) {
    return find(node).filter(member -> member.state() == State.ACTIVE).isPresent()
        && arrivals.getOrDefault(node, 0) < ARRIVALS_PER_NODE;
  }

  private boolean stays(NodeId node) {
    return find(node).filter(Member::takesReplicas).isPresent();
  }

  private void count(Placement group) {
    for (NodeId newcomer : group.arriving()) {
      arrivals.merge(newcomer, 1, Integer::sum);
      group.replicas().forEach(node -> movingGroups.merge(node, 1, Integer::sum));
    }
  }

  /** A group that an operator recovered from old disks may name a node that has long gone. */
  private Optional<Member> find(NodeId node) {
    return Optional.ofNullable(members.get(node));
  }
}

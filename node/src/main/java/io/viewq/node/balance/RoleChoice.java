package io.viewq.node.balance;

import static java.util.stream.Collectors.groupingBy;

import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Picks one of a node's groups that should have another sequencer or, failing that, another
 * successor. A role only goes to a node that stays clearly less busy with it than its holder was.
 * So the same loads never send it back, and the sum of the squares of the sequencers' loads falls
 * with each step.
 */
final class RoleChoice {
  private static final double MARGIN = 1.25;

  /** A group with a smaller share of the node's load is not worth a change of view. */
  private static final double LEAST_SHARE = 0.02;

  private static final int SEQUENCER = 0;
  private static final int SUCCESSOR = 1;

  /** {@code gain} is by how much the busier of the two nodes is relieved. */
  private record Step(int group, NodeId taker, double gain) {}

  private final Topology map;
  private final NodeId self;
  private final Map<NodeId, List<Integer>> groupsBySequencer;

  RoleChoice(Topology map, NodeId self) {
    this.map = map;
    this.self = self;
    groupsBySequencer = map.dataGroups().boxed().collect(groupingBy(it -> orderOf(it).getFirst()));
  }

  /** Returns the groups that prefer the node as their sequencer. */
  List<Integer> groupsOf(NodeId node) {
    return groupsBySequencer.getOrDefault(node, List.of());
  }

  /** Returns the groups whose loads {@link #best} needs. */
  List<Integer> relevantGroups() {
    return groupsOf(self).stream()
        .flatMap(group -> orderOf(group).stream())
        .distinct()
        .filter(this::isInOwnSite)
        .flatMap(node -> groupsOf(node).stream())
        .toList();
  }

  /** Groups with about equal loads are left alone, since the ring has spread them by number. */
  Optional<MapChange.Reorder> best(IntFunction<Load> loads) {
    DoubleSummaryStatistics all =
        relevantGroups().stream()
            .mapToDouble(group -> loads.apply(group).mean())
            .summaryStatistics();
    return all.getMax() <= MARGIN * all.getMin()
        ? Optional.empty()
        : best(SEQUENCER, loads).or(() -> best(SUCCESSOR, loads));
  }

  private Optional<MapChange.Reorder> best(int role, IntFunction<Load> loads) {
    Map<NodeId, Load> burdens = new HashMap<>();
    Function<NodeId, Load> burden =
        node -> burdens.computeIfAbsent(node, _ -> burdenOf(node, role, loads));
    Load own = burdenOf(self, SEQUENCER, loads);
    List<Step> steps = new ArrayList<>();
    for (int group : groupsOf(self)) {
      Load load = loads.apply(group);
      for (NodeId taker : takersOf(group, role)) {
        Load before = burden.apply(orderOf(group).get(role));
        Load after = burden.apply(taker).plus(load);
        if (load.alwaysExceeds(LEAST_SHARE, own) && before.alwaysExceeds(MARGIN, after)) {
          steps.add(new Step(group, taker, Math.min(load.mean(), before.mean() - after.mean())));
        }
      }
    }
    return steps.stream()
        .max(
            Comparator.comparingDouble(Step::gain)
                .thenComparingDouble(it -> -burden.apply(it.taker()).mean()))
        .map(step -> changeFor(step, role));
  }

  /** Returns what a node sequences: now, or for a successor once this node has failed. */
  private Load burdenOf(NodeId node, int role, IntFunction<Load> loads) {
    Stream<Integer> inherited =
        groupsOf(self).stream()
            .filter(group -> role == SUCCESSOR && orderOf(group).indexOf(node) == SUCCESSOR);
    return Stream.concat(groupsOf(node).stream(), inherited)
        .map(loads::apply)
        .reduce(Load.NONE, Load::plus);
  }

  /** No role passes between sites, since every write would then travel further for somebody. */
  private List<NodeId> takersOf(int group, int role) {
    List<NodeId> order = orderOf(group);
    return order.stream()
        .skip(role + 1L)
        .filter(node -> isInOwnSite(node) && isInOwnSite(order.get(role)))
        .filter(node -> failTogether(order) || !failTogether(swapped(order, role, node)))
        .toList();
  }

  private MapChange.Reorder changeFor(Step step, int role) {
    List<NodeId> order = swapped(orderOf(step.group()), role, step.taker());
    long wish = map.group(step.group()).assignment().wish().version();
    return new MapChange.Reorder(step.group(), wish, order, groupsOf(order.getFirst()));
  }

  private static List<NodeId> swapped(List<NodeId> order, int role, NodeId taker) {
    List<NodeId> swapped = new ArrayList<>(order);
    Collections.swap(swapped, role, order.indexOf(taker));
    return swapped;
  }

  /** Whether the sequencer and its successor share a rack. */
  private boolean failTogether(List<NodeId> order) {
    Optional<String> rack = map.find(order.get(SEQUENCER)).map(Member::rack);
    return !rack.orElse("").isEmpty()
        && rack.equals(map.find(order.get(SUCCESSOR)).map(Member::rack));
  }

  private boolean isInOwnSite(NodeId node) {
    return map.find(node).map(Member::site).equals(map.find(self).map(Member::site));
  }

  private List<NodeId> orderOf(int group) {
    return map.group(group).target();
  }
}

package io.viewq.node.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Has the nodes of a map choose, and the directory's rules decide, until nothing changes. */
class RoleChoiceTest {
  private ClusterConfig cluster = TestClusters.cluster(5, 64, 5);
  private Topology map;
  private int steps;

  @ParameterizedTest
  @CsvSource({"3,8,3", "5,64,5", "7,64,5", "5,2,5", "40,64,3"})
  void anEvenLoadChangesNothing(int nodes, int groups, int replicas) {
    found(TestClusters.cluster(nodes, groups, replicas));

    settle(_ -> Load.steady(500));

    assertThat(steps).isZero();
  }

  @ParameterizedTest
  @CsvSource({"5,64", "20,256"})
  void aSkewedLoadIsSpreadAndNoiseThenMovesNothing(int nodes, int groups) {
    found(TestClusters.cluster(nodes, groups, 5));
    Topology first = map;
    IntFunction<Load> zipf = group -> Load.steady(10_000.0 / (group + 10));
    Random random = new Random(1);
    double before = busiest(zipf, null);
    double beforeAtFailure = busiestAtAFailure(zipf);

    settle(zipf);
    int settled = steps;
    for (int period = 0; period < 100; period++) {
      Map<Integer, Load> noisy = new HashMap<>();
      settle(
          group ->
              noisy.computeIfAbsent(
                  group,
                  _ ->
                      new Load(
                          zipf.apply(group).rates().stream()
                              .map(it -> it * random.nextDouble(0.7, 1.3))
                              .toList())));
    }

    assertThat(busiestAtAFailure(zipf)).isLessThan(0.7 * beforeAtFailure);
    assertThat(busiest(zipf, null)).isLessThan(0.7 * before);
    assertThat(steps - settled).isLessThanOrEqualTo(nodes);
    for (int group = 0; group < groups; group++) {
      assertThat(map.replicasOf(group)).hasSameElementsAs(first.replicasOf(group));
    }
  }

  @Test
  void aLoadThatWasEvenInOnePeriodMovesNothing() {
    found(cluster);

    settle(
        group -> group < 13 ? new Load(List.of(9e3, 9e3, 9e3, 500.0, 9e3, 9e3)) : Load.steady(500));

    assertThat(steps).isZero();
  }

  @Test
  void twoBusyGroupsOfOneNodeGetDifferentSuccessors() {
    found(TestClusters.cluster(3, 12, 3));
    assertThat(map.replicasOf(0)).isEqualTo(map.replicasOf(2));

    settle(group -> Load.steady(group % 2 == 0 ? 1_000 : 0));

    assertThat(map.replicasOf(0).get(0)).isEqualTo(map.replicasOf(2).get(0));
    assertThat(map.replicasOf(0).get(1)).isNotEqualTo(map.replicasOf(2).get(1));
  }

  @Test
  void twoNodesDoNotBothUnloadOntoAThird() {
    found(TestClusters.cluster(3, 6, 3));

    settle(group -> Load.steady(group < 4 ? 1_000 : 0));

    assertThat(new RoleChoice(map, new NodeId(3)).groupsOf(new NodeId(3))).hasSize(3);
  }

  @Test
  void aSequencerAndItsSuccessorNeverComeToShareARack() {
    List<String> racks = List.of("a", "b", "c", "a", "b");
    found(TestClusters.withOrigin(cluster, new Origin.Founding(racks)));
    IntPredicate shares =
        group ->
            map.replicasOf(group).stream()
                    .limit(2)
                    .map(it -> racks.get(it.number() - 1))
                    .distinct()
                    .count()
                == 1;
    List<Integer> before = map.dataGroups().filter(shares).boxed().toList();

    settle(group -> Load.steady(10_000.0 / (group + 1)));

    assertThat(steps).isPositive();
    assertThat(before).containsAll(map.dataGroups().filter(shares).boxed().toList());
  }

  @Test
  void aClusterThatHasSpreadItsLoadGrowsWithNoMoreMoves() {
    found(TestClusters.cluster(20, 64, 3));
    Proposal add =
        Proposal.of(
            new MapChange.Add(
                List.of(new MapChange.Newcomer(new Address("127.0.0.9", 17_400), ""))));
    int usual = new Editor(cluster).apply(map, add).movesLeft();

    settle(group -> Load.steady(group % 16 < 4 ? 1_000 : 10));

    assertThat(steps).isPositive();
    assertThat(new Editor(cluster).apply(map, add).movesLeft()).isLessThanOrEqualTo(usual);
  }

  private void found(ClusterConfig config) {
    cluster = config;
    map = Topology.of(config);
    for (int group = 0; group < map.groups().size(); group++) {
      apply(new MapChange.Moved(group, map.group(group).assignment().lineup()));
    }
  }

  /** All nodes choose from the same map, as they may when their periods end together. */
  private void settle(IntFunction<Load> loads) {
    for (int round = 0; round < 200; round++) {
      List<MapChange.Reorder> asked =
          map.nodes().stream()
              .flatMap(it -> new RoleChoice(map, it.node()).best(loads).stream())
              .toList();
      if (asked.isEmpty()) {
        return;
      }
      asked.forEach(this::apply);
      map = Editor.publish(map);
      for (int group : map.dataGroups().filter(it -> !map.group(it).hasArrived()).toArray()) {
        Assignment now = map.group(group).assignment();
        apply(new MapChange.Moved(group, now.lineup().heeding(now.wish())));
        steps++;
      }
    }
    throw new AssertionError("the roles never come to rest");
  }

  private void apply(MapChange change) {
    map = new Editor(cluster).apply(map, Proposal.of(change));
  }

  private double busiestAtAFailure(IntFunction<Load> loads) {
    return map.nodes().stream()
        .map(Member::node)
        .mapToDouble(dead -> busiest(loads, dead))
        .max()
        .orElseThrow();
  }

  private double busiest(IntFunction<Load> loads, NodeId dead) {
    Map<NodeId, Double> byNode = new HashMap<>();
    map.dataGroups()
        .forEach(
            group -> {
              List<NodeId> order = map.replicasOf(group);
              byNode.merge(
                  order.get(order.getFirst().equals(dead) ? 1 : 0),
                  loads.apply(group).mean(),
                  Double::sum);
            });
    return Collections.max(byNode.values());
  }
}

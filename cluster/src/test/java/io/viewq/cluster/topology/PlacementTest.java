package io.viewq.cluster.topology;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.protocol.testing.KnownIssue;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  @Test
  @KnownIssue("a restored cluster takes its era from the clock, and cannot learn of a later one")
  void aReseatingSoonAfterAnotherEraPutsTokensAheadOfThoseOfARestore() {
    long date = 1_800_000_000;
    List<NodeId> seats = List.of(new NodeId(1));

    long reseated = Placement.at(seats).reseated(seats, /* lastEra= */ date - 60).leastEra();

    assertThat(Epoch.NONE.nextEra(1_000 * (date + 60))).isLessThan(reseated);
  }

  @ParameterizedTest
  @CsvSource({"1,64,1", "3,64,3", "4,7,3", "5,64,5", "5,1,5", "7,8,5", "64,64,5", "1000,640,5"})
  void aNewClusterIsEven(int nodes, int groups, int replicas) {
    Rehearsal cluster = new Rehearsal(".".repeat(nodes), groups, replicas);

    assertEven(cluster, replicas, 1);
    assertThat(cluster.make(new MapChange.Rebalance()).settle().moved).isZero();
  }

  @Test
  void storedDataStaysWhereItWas() {
    Topology map = new Rehearsal(".......", 64, 5).map;

    assertThat(map.replicasOf(0)).hasToString("[n1, n2, n3, n4, n5]");
    assertThat(map.replicasOf(63)).hasToString("[n7, n1, n4, n2, n3]");
    assertThat(map.replicasOf(64)).hasToString("[n1, n4, n5, n2, n3]");
    assertThat(new Rehearsal("aabbcc", 6, 3).map.ring()).hasToString("[n1, n3, n5, n2, n4, n6]");
  }

  @ParameterizedTest
  @CsvSource({
    ".,5,.....,64",
    ".,5,.,64",
    ".,10,.,64",
    ".,100,.,640",
    ".,1000,.,640",
    "abcde,1,abcde,64",
    "abc,2,abc,64"
  })
  void growingStaysEvenAndMovesLittle(String pattern, int repeats, String added, int groups) {
    Rehearsal cluster = new Rehearsal(pattern.repeat(repeats), groups, 5);
    long crowding = Rehearsal.crowding(cluster.map);

    cluster.add(added).settle(map -> assertThat(Rehearsal.crowding(map)).isEqualTo(crowding));

    assertEven(cluster, 5, 3);
    int share = Math.ceilDiv(5 * (groups + 1) * added.length(), cluster.map.ring().size());
    assertThat(cluster.moved).isBetween(1, 2 * share + 5);
  }

  @ParameterizedTest
  @CsvSource({"6,64", "10,64", "100,640", "1000,640"})
  void shrinkingStaysEvenAndMovesLittle(int nodes, int groups) {
    Rehearsal cluster = new Rehearsal(".".repeat(nodes), groups, 5);
    int held = cluster.map.groupsOf(new NodeId(3)).size();

    cluster.make(new MapChange.Remove(Rehearsal.nodes(3))).settle();

    assertEven(cluster, 5, 3);
    assertThat(cluster.map.find(new NodeId(3))).isEmpty();
    assertThat(cluster.moved).isBetween(held, 2 * held + 5);
  }

  @Test
  void aReplacementTakesOverJustTheOldNodesReplicas() {
    Rehearsal cluster = new Rehearsal("abcde".repeat(4), 64, 5);
    List<Integer> held = cluster.map.groupsOf(new NodeId(3));

    cluster.make(new MapChange.Replace(new NodeId(3), cluster.newAddress())).settle();

    assertThat(cluster.map.groupsOf(new NodeId(21))).isEqualTo(held);
    assertThat(cluster.moved).isEqualTo(held.size());
    assertThat(cluster.map.member(new NodeId(21)).rack()).isEqualTo("c");
  }

  @Test
  void rebalancingEvensOutWhatACheapChangeLeft() {
    Rehearsal cluster = new Rehearsal("abcde".repeat(20), 640, 5).add("abcde").settle();
    assertThat(cluster.moved).isLessThan(200);
    assertThat(cluster.perNode(all -> all).getMax()).isBetween(32, 40);

    assertEven(cluster.make(new MapChange.Rebalance()).settle(), 5, 1);
  }

  @Test
  void aRackOfOneNodeIsNotGivenEveryGroup() {
    Rehearsal cluster = new Rehearsal("abcd".repeat(25), 640, 5).add("e").settle();

    assertThat(cluster.map.groupsOf(new NodeId(101))).hasSizeLessThan(40);
    assertThat(Rehearsal.crowding(cluster.map)).isEqualTo(2);
  }

  @Test
  void yearsOfChangesKeepRacksApartAndNeighboursFew() {
    Random dice = new Random(1);
    Rehearsal cluster = new Rehearsal("abcdef".repeat(10), 256, 5);
    for (int change = 0; change < 60; change++) {
      List<NodeId> ring = cluster.map.ring();
      if (dice.nextBoolean()) {
        cluster.add(Character.toString('a' + dice.nextInt(6)));
      } else {
        cluster.make(new MapChange.Remove(List.of(ring.get(dice.nextInt(ring.size())))));
      }
      if (dice.nextBoolean()) {
        cluster.settle();
        assertThat(Rehearsal.crowding(cluster.map)).isOne();
        assertThat(cluster.mostNeighbours()).isLessThanOrEqualTo(16);
      }
    }
    int busiest = cluster.settle().perNode(all -> all).getMax();

    assertThat(cluster.make(new MapChange.Rebalance()).settle().perNode(all -> all).getMax())
        .isLessThanOrEqualTo(busiest);
  }

  private static void assertEven(Rehearsal cluster, int replicas, int slack) {
    IntSummaryStatistics held = cluster.perNode(all -> all);
    IntSummaryStatistics sequenced = cluster.perNode(all -> all.subList(0, 1));
    assertThat(held.getSum()).isEqualTo((long) cluster.dataGroups().size() * replicas);
    assertThat(held.getMax() - held.getMin()).as("spread of replicas").isLessThanOrEqualTo(slack);
    assertThat(sequenced.getMax() - sequenced.getMin())
        .as("spread of sequencers")
        .isLessThanOrEqualTo(1);
    assertThat(cluster.mostNeighbours()).isLessThanOrEqualTo(2 * (replicas - 1));
    if (replicas > 1) {
      Map<List<NodeId>, Long> inherited =
          cluster.dataGroups().stream()
              .collect(groupingBy(group -> group.replicas().subList(0, 2), counting()));
      assertThat(Collections.max(inherited.values()))
          .isEqualTo(Math.ceilDiv(sequenced.getMax(), replicas - 1));
    }
  }
}

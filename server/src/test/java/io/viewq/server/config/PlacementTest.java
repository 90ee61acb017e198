package io.viewq.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  @ParameterizedTest
  @CsvSource({"1,64,1", "3,64,3", "4,7,3", "5,64,5", "5,1,5", "7,8,5", "64,64,5", "1000,640,5"})
  void groupsAreSpreadEvenlyOverFewNeighbours(int nodes, int groups, int replicas) {
    Placement placement = new Placement(nodes, groups, replicas);
    List<List<NodeId>> rosters =
        IntStream.range(0, groups).mapToObj(placement::replicasOf).toList();
    int[] sequenced = new int[nodes];
    int[] held = new int[nodes];
    for (List<NodeId> roster : rosters) {
      assertThat(roster).hasSize(replicas).doesNotHaveDuplicates();
      sequenced[roster.getFirst().number() - 1]++;
      roster.forEach(node -> held[node.number() - 1]++);
    }
    assertThat(spread(sequenced)).isLessThanOrEqualTo(1);
    assertThat(spread(held)).isLessThanOrEqualTo(1);

    for (int number = 1; number <= nodes; number += 1 + nodes / 20) {
      NodeId dead = new NodeId(number);
      assertThat(placement.neighboursOf(dead)).hasSizeLessThanOrEqualTo(2 * (replicas - 1));
      List<List<NodeId>> orphans = rosters.stream().filter(r -> r.getFirst().equals(dead)).toList();
      if (replicas > 1 && !orphans.isEmpty()) {
        int[] inherited = new int[nodes];
        orphans.forEach(roster -> inherited[roster.get(1).number() - 1]++);
        assertThat(Arrays.stream(inherited).max())
            .hasValue(Math.ceilDiv(orphans.size(), replicas - 1));
      }
    }
  }

  @Test
  void storedDataStaysWhereItWas() {
    Placement placement = new Placement(7, 64, 5);
    assertThat(placement.replicasOf(0)).hasToString("[n1, n2, n3, n4, n5]");
    assertThat(placement.replicasOf(63)).hasToString("[n7, n1, n4, n2, n3]");
  }

  private static int spread(int[] counts) {
    IntSummaryStatistics range = Arrays.stream(counts).summaryStatistics();
    return range.getMax() - range.getMin();
  }
}

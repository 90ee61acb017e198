package io.viewq.node.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SaveDelayTest {
  private final ClusterConfig cluster = TestClusters.cluster(8, 2, 3);
  private Topology saved = Topology.of(cluster);
  private long nowMillis;

  @BeforeEach
  void found() {
    for (int group = 0; group < saved.groups().size(); group++) {
      saved = after(saved, new MapChange.Moved(group, saved.group(group).assignment().lineup()));
    }
  }

  @Test
  void nodesSaveAMoveOfRolesAtDifferentTimesAndItsOwnReplicasFirst() {
    Topology next = reordered(saved);

    assertThat(delays(saved.replicasOf(0).getFirst(), next))
        .allMatch(millis -> millis <= SaveDelay.MOST_MILLIS_IF_CONCERNED)
        .doesNotHaveDuplicates();
    assertThat(delays(bystander(), next))
        .allMatch(millis -> millis <= SaveDelay.MOST_MILLIS)
        .anyMatch(millis -> millis > SaveDelay.MOST_MILLIS_IF_CONCERNED);
  }

  @Test
  void anyOtherChangeIsSavedAtOnce() {
    Topology reordered = reordered(saved);
    Topology drained =
        after(reordered, new MapChange.Drain(List.of(saved.replicasOf(1).getLast())));

    assertThat(delays(bystander(), drained)).containsOnly(0L);
    assertThat(delays(bystander(), reordered.withRevoked(List.of("a")))).containsOnly(0L);
    assertThat(SaveDelay.differOnlyInRoles(saved, drained)).isFalse();
  }

  @Test
  void furtherVersionsDoNotPutItOffAgain() {
    SaveDelay delay = delayOf(bystander(), 1);
    Topology next = reordered(saved);
    while (delay.holdsBack(next) && nowMillis <= SaveDelay.MOST_MILLIS) {
      nowMillis += 100;
      next = next.withVersion(next.version() + 1);
    }

    assertThat(nowMillis).isBetween(100L, (long) SaveDelay.MOST_MILLIS);
  }

  private List<Long> delays(NodeId node, Topology next) {
    return LongStream.rangeClosed(1, 5)
        .mapToObj(
            seed -> {
              SaveDelay delay = delayOf(node, seed);
              nowMillis = 0;
              while (delay.holdsBack(next)) {
                nowMillis++;
              }
              return nowMillis;
            })
        .toList();
  }

  private SaveDelay delayOf(NodeId node, long seed) {
    SaveDelay delay = new SaveDelay(node, Clock.following(() -> nowMillis), seed);
    delay.noteSaved(saved);
    return delay;
  }

  private NodeId bystander() {
    return cluster.names().stream()
        .filter(node -> !saved.replicasOf(0).contains(node))
        .findFirst()
        .orElseThrow();
  }

  private Topology reordered(Topology map) {
    Placement group = map.group(0);
    List<NodeId> order = group.target().reversed();
    List<Integer> led =
        map.dataGroups()
            .filter(it -> map.group(it).target().getFirst().equals(order.getFirst()))
            .boxed()
            .toList();
    Topology next =
        after(map, new MapChange.Reorder(0, group.assignment().wish().version(), order, led));
    assertThat(next.group(0).target()).isEqualTo(order);
    return next;
  }

  private Topology after(Topology map, MapChange change) {
    return Editor.publish(new Editor(cluster).apply(map, Proposal.of(change)));
  }
}

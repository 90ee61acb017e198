package io.viewq.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.DiskUse;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One node has the groups 0 and 1, of 60 MB each. */
class SplitRoomTest {
  private static final List<NodeId> NODES = List.of(new NodeId(1));

  @Test
  void theCopiesOfAllGroupsThatAreSplitMustFitTogether() {
    DiskUse disk = new DiskUse(100_000_000, Map.of(0, 60_000_000L, 1, 60_000_000L));
    Map<NodeId, DiskUse> disks = Map.of(NODES.getFirst(), disk);

    assertThat(roomFor(1).obstacle(disks, /* passesOverSilent= */ false)).isEmpty();
    assertThat(roomFor(2).obstacle(disks, /* passesOverSilent= */ true).orElseThrow())
        .contains("n1", "121 MB", "only 100 MB");
  }

  @Test
  void aRepeatOfASplitThatHasBegunAsksNobody() {
    assertThat(roomFor(1).nodesToAsk()).containsExactlyElementsOf(NODES);
    assertThat(new SplitRoom(splitting(1), splitting(1)).nodesToAsk()).isEmpty();
  }

  private static SplitRoom roomFor(int parents) {
    return new SplitRoom(splitting(0), splitting(parents));
  }

  private static Topology splitting(int parents) {
    return new Topology(
        2,
        List.of(
            new Member(NODES.getFirst(), new Address("host", 7400), "", "", Member.State.ACTIVE)),
        1,
        List.of(),
        NODES,
        IntStream.range(0, 3 + parents)
            .mapToObj(group -> new Placement(Assignment.founding(NODES), NODES, group < 3))
            .toList(),
        0,
        List.of(),
        List.of(),
        IntStream.range(0, parents)
            .mapToObj(
                parent ->
                    new GroupSplit(
                        2,
                        parent,
                        3 + parent,
                        List.of(),
                        1,
                        "",
                        GroupSplit.Stage.COPYING,
                        List.of()))
            .toList(),
        List.of(),
        1);
  }
}

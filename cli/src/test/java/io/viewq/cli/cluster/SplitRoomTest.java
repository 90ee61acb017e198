package io.viewq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import io.viewq.server.api.DiskUse;
import io.viewq.server.config.Address;
import io.viewq.server.topology.GroupSplit;
import io.viewq.server.topology.Member;
import io.viewq.server.topology.Placement;
import io.viewq.server.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One node has the groups 0 and 1, of 60 MB each. */
class SplitRoomTest {
  private static final List<NodeId> NODES = List.of(new NodeId(1));

  @Test
  void theCopiesOfAllGroupsThatAreSplitMustFitTogether() throws Exception {
    DiskUse disk = new DiskUse(100_000_000, Map.of(0, 60_000_000L, 1, 60_000_000L));
    SplitRoom room =
        new SplitRoom(_ -> Optional.of(disk), splitting(0), /* passesOverSilent= */ false);

    room.require(splitting(1));

    assertThatThrownBy(() -> room.require(splitting(2)))
        .hasMessageContainingAll("n1", "121 MB", "only 100 MB");
  }

  private static Topology splitting(int parents) {
    return new Topology(
        2,
        List.of(
            new Member(NODES.getFirst(), new Address("host", 7400), "", "", Member.State.ACTIVE)),
        1,
        NODES,
        IntStream.range(0, 3 + parents)
            .mapToObj(group -> new Placement(Assignment.founding(NODES), NODES, group < 3))
            .toList(),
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

package io.viewq.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.server.config.Address;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.Protection;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Editor;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
  @Test
  void aSilentNodeToWhichTheGroupWasMovingIsListedAsAbsent() {
    Duration any = Duration.ofMinutes(10);
    ClusterConfig cluster =
        new ClusterConfig(
            1, List.of(new Address("127.0.0.1", 7400)), 1, 1, any, any, Protection.LOOPBACK);
    Proposal replacement =
        Proposal.of(new Change.Replace(new NodeId(1), new Address("127.0.0.2", 7400)));
    Topology moving = new Editor(cluster).apply(Topology.of(cluster), replacement);
    ClusterMap map =
        ClusterMap.newBuilder().addGroups(GroupPlacement.newBuilder().addReplicas(1)).build();
    NodeReport blank =
        new NodeReport(
            node(1),
            "",
            List.of(new NodeReport.Replica(0, "joining", null, /* ready= */ false, "data", null)));
    NodeReport silent = new NodeReport(node(2), "silent", List.of());

    RecoveryPlan plan = RecoveryPlan.of(map, moving, List.of(blank, silent), List.of());

    assertThat(plan.steps())
        .singleElement()
        .extracting(RecoveryPlan.Step::absent)
        .isEqualTo(List.of("n2"));
  }

  private static NodeAddress node(int number) {
    return NodeAddress.newBuilder()
        .setNumber(number)
        .setHost("127.0.0." + number)
        .setPort(7400)
        .build();
  }
}

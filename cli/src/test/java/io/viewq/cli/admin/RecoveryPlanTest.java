package io.viewq.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.log.Mark;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.server.api.LogEnds;
import io.viewq.server.config.Address;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.Protection;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Editor;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
  @Test
  void aSilentNodeToWhichTheGroupWasMovingIsListedAsAbsent() {
    RecoveryPlan plan = plan(1, address(2), waiting(1, null), silent(2));

    assertThat(plan.steps())
        .singleElement()
        .extracting(RecoveryPlan.Step::absent)
        .isEqualTo(List.of("n2"));
  }

  @Test
  void aNewcomerWithoutASeatDoesNotStandInForAnOnlyCopy() {
    assertThat(plan(1, address(2), silent(1), waiting(2, null)).steps()).isEmpty();
  }

  @Test
  void aSuccessorAtTheSameAddressMakesNoMajority() {
    NodeReport survivor = waiting(3, LogEnds.format(new Mark(new Epoch(1, 3), 9)));

    RecoveryPlan plan = plan(3, address(1), silent(1), silent(2), survivor, waiting(4, null));

    assertThat(plan.steps()).isEmpty();
    assertThat(plan.displacedFrom(plan.health())).containsExactly(new NodeId(1));
  }

  @Test
  void aNewcomerWithDataMayHaveASeatThatTheMapLacks() {
    NodeReport arrived = waiting(2, LogEnds.format(new Mark(new Epoch(1, 1), 9)));

    assertThat(plan(1, address(2), silent(1), arrived).steps()).hasSize(1);
  }

  /** Plans for one group on all the first nodes, of which n1 is being replaced. */
  private static RecoveryPlan plan(int replicas, Address successor, NodeReport... reports) {
    Duration any = Duration.ofMinutes(10);
    List<Integer> first = IntStream.rangeClosed(1, replicas).boxed().toList();
    List<Address> addresses = first.stream().map(RecoveryPlanTest::address).toList();
    ClusterConfig cluster =
        new ClusterConfig(1, addresses, 1, replicas, any, any, Protection.LOOPBACK);
    Proposal replacement = Proposal.of(new Change.Replace(new NodeId(1), successor));
    Topology moving = new Editor(cluster).apply(Topology.of(cluster), replacement);
    ClusterMap map =
        ClusterMap.newBuilder()
            .addGroups(GroupPlacement.newBuilder().addAllReplicas(first))
            .build();
    return RecoveryPlan.of(map, moving, List.of(reports), List.of());
  }

  private static NodeReport waiting(int number, @Nullable String logEnd) {
    return new NodeReport(
        node(number),
        "",
        List.of(new NodeReport.Replica(0, "joining", null, /* ready= */ false, "data", logEnd)));
  }

  private static NodeReport silent(int number) {
    return new NodeReport(node(number), "silent", List.of());
  }

  private static Address address(int number) {
    return new Address("127.0.0." + number, 7400);
  }

  private static NodeAddress node(int number) {
    return NodeAddress.newBuilder()
        .setNumber(number)
        .setHost("127.0.0." + number)
        .setPort(7400)
        .build();
  }
}

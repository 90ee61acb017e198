package io.viewq.admin.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.LogEnds;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.log.Mark;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.SplitGroup;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
  private static final String DATA = LogEnds.format(new Mark(new Epoch(1, 1), 9));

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

  @Test
  void aChildThatEmptyNodesStartOnlyAfterItsParentIsPostponedAndLacksNoMajority() {
    RecoveryPlan plan = planSplit(holding(1, DATA, 0, 2), holding(2, null, 0), holding(3, null, 0));

    assertThat(plan.steps()).map(RecoveryPlan.Step::group).containsExactly(0);
    assertThat(plan.postponed()).containsExactly(2);
    assertThat(plan.withoutMajority()).isEmpty();
  }

  @Test
  void aSplitDoesNotHideThatTooFewNodesRun() {
    assertThat(planSplit(holding(1, DATA, 0), silent(2), silent(3)).withoutMajority()).isNotEmpty();
  }

  @Test
  void aLaterRoundTakesOnlyWhatWasPostponedAndStartsNothingEmpty() {
    RecoveryPlan first = planSplit(holding(1, DATA, 0), holding(2, null, 0), silent(3));
    RecoveryPlan handedOver = planSplit(holding(1, DATA, 0, 2), holding(2, null, 0, 2), silent(3));
    RecoveryPlan lost = planSplit(holding(1, null, 0, 2), holding(2, null, 0, 2), silent(3));

    assertThat(handedOver.after(first).steps()).map(RecoveryPlan.Step::group).containsExactly(2);
    assertThat(lost.after(first).steps()).isEmpty();
    assertThat(lost.lostChildren()).containsExactly(2);
  }

  @Test
  void aChildIsNotStartedEmptyWhileANodeIsMakingItsCopy() {
    RecoveryPlan lost = planSplit(holding(1, null, 0, 2), holding(2, null, 0, 2), silent(3));

    RecoveryPlan waiting = lost.awaitingCopiesOf(Set.of(2));

    assertThat(waiting.withoutData()).containsExactly(0);
    assertThat(waiting.after(waiting).beingCopied()).containsExactly(2);
    assertThat(lost.awaitingCopiesOf(Set.of()).withoutData()).containsExactly(0, 2);
  }

  @Test
  void aChildIsNotStartedEmptyWhileItsParentLacksAMajority() {
    NodeReport oldDisk = holding(1, DATA, 0);

    RecoveryPlan plan =
        planSplit(silent(1), holding(2, null, 0, 2), holding(3, null, 2))
            .awaitingCopiesOf(Set.of());
    RecoveryPlan later = planSplit(oldDisk, holding(2, null, 0, 2), holding(3, null, 2));

    assertThat(plan.withoutMajority()).containsExactly(0);
    assertThat(plan.withoutData()).isEmpty();
    assertThat(plan.postponed()).containsExactly(2);
    assertThat(later.steps()).map(RecoveryPlan.Step::group).containsExactly(0);
  }

  /** Plans for three nodes, whose map does not yet show that group 2, split off 0, has served. */
  private static RecoveryPlan planSplit(NodeReport... reports) {
    List<NodeId> nodes = List.of(new NodeId(1), new NodeId(2), new NodeId(3));
    GroupSplit split =
        new GroupSplit(2, 0, 2, List.of("a"), 0, "", GroupSplit.Stage.DECIDED, List.of());
    List<Placement> groups =
        IntStream.range(0, 3)
            .mapToObj(group -> new Placement(Assignment.founding(nodes), nodes, group < 2))
            .toList();
    Topology whole =
        new Topology(
            3,
            List.of(),
            3,
            List.of(),
            nodes,
            groups,
            0,
            List.of(),
            List.of(),
            List.of(split),
            List.of(),
            1);
    GroupPlacement onAll = GroupPlacement.newBuilder().addAllReplicas(List.of(1, 2, 3)).build();
    ClusterMap.Builder map = ClusterMap.newBuilder().addGroups(onAll);
    map.addSplitGroups(SplitGroup.newBuilder().setGroup(2).setPlacement(onAll));
    return RecoveryPlan.of(map.build(), whole, List.of(reports), List.of());
  }

  /** Plans for one group on all the first nodes, of which n1 is being replaced. */
  private static RecoveryPlan plan(int replicas, Address successor, NodeReport... reports) {
    Duration any = Duration.ofMinutes(10);
    List<Integer> first = IntStream.rangeClosed(1, replicas).boxed().toList();
    List<Address> addresses = first.stream().map(RecoveryPlanTest::address).toList();
    ClusterConfig cluster =
        new ClusterConfig(1, addresses, 1, replicas, any, any, Protection.LOOPBACK);
    Proposal replacement = Proposal.of(new MapChange.Replace(new NodeId(1), successor));
    Topology implied = Topology.of(cluster);
    Topology founded =
        implied.withGroups(
            implied.groups().stream()
                .map(it -> new Placement(it.assignment(), it.target(), /* founded= */ true))
                .toList());
    Topology moving = new Editor(cluster).apply(founded, replacement);
    ClusterMap map =
        ClusterMap.newBuilder()
            .addGroups(GroupPlacement.newBuilder().addAllReplicas(first))
            .build();
    return RecoveryPlan.of(map, moving, List.of(reports), List.of());
  }

  private static NodeReport waiting(int number, @Nullable String logEnd) {
    return holding(number, logEnd, 0);
  }

  private static NodeReport holding(int number, @Nullable String logEnd, int... groups) {
    return new NodeReport(
        node(number),
        "",
        IntStream.of(groups)
            .mapToObj(
                it ->
                    new NodeReport.Replica(
                        it, "joining", null, /* ready= */ false, "data", "other", logEnd, false))
            .toList());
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

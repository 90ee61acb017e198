package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.Epoch;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site "a" has n1 to n3 and groups 2 and 3. Its standby is at "h", which has n7 to n11. */
class PromotionsTest {
  private static final long DATE = 1_800_000_000;

  private final Rehearsal cluster = new Rehearsal(".".repeat(11), "aaabbbhhhhh", 1, 2, 3);
  private List<NodeId> keepers;

  @BeforeEach
  void addStandby() {
    cluster.map = cluster.map.withLevel(3);
    cluster.make(new MapChange.AddStandby("a", "h", 1, 0));
    keepers = Standbys.of(cluster.map, "a").orElseThrow().nodes();
  }

  @Test
  void theKeepersGetTheSeatsAndARepeatChangesNothing() throws IOException {
    cluster.make(promote("h"));
    Topology once = cluster.map;
    cluster.make(promote("h"));

    assertThat(cluster.map.withVersion(once.version())).isEqualTo(once);
    assertThat(once.replicasOf(2)).hasSameElementsAs(keepers);
    assertThat(once.group(2).owesEra()).isTrue();
    assertThat(fence().nodes()).isEqualTo(nodes(1, 2, 3));
    assertThat(Standbys.groupsKeptBy(once, new NodeId(1))).as("it pulls nothing").isEmpty();
    assertThat(TopologyJson.unpack(TopologyJson.pack(once), Topology.class)).isEqualTo(once);
  }

  @Test
  void absentKeepersArePassedOverOnlyAsFarAsAMajorityNeeds() {
    cluster.make(new MapChange.Promote("a", "h", 0, keepers.subList(0, 2), Map.of()));

    assertThat(cluster.map.replicasOf(2))
        .contains(keepers.get(0), keepers.get(2))
        .doesNotContain(keepers.get(1));
  }

  @Test
  void mistakesAreRefusedByTheirCause() {
    assertRefused(promote("b"), "has no copies at b");
    assertRefused(new MapChange.Promote("b", "h", 0, List.of(), Map.of()), "b has no standby");
    long seen = cluster.make(new MapChange.Rebalance()).map.version();
    cluster.make(promote("h"));
    assertRefused(
        new MapChange.Promote("a", "a", seen, List.of(), Map.of()), "promoted to h meanwhile");
    assertRefused(new MapChange.RemoveStandby("a"), "standby discard");
    assertRefused(new MapChange.SwitchSite("a", "a"), "standby discard");
    assertRefused(new MapChange.RemoveSite("a", List.of()), "standby discard");
  }

  @Test
  void anOldReplicaIsGrantedNoEraHoweverLateItsDate() {
    cluster.make(promote("h"));

    assertRefused(
        new MapChange.Grant(2, /* replaces= */ 0, new EraGrant(2 * DATE, 1)), "recovered since");
  }

  @Test
  void theNewEraIsAnHourAboveThatWhichASplitsChildGoesOnIn() {
    recover(2, DATE);
    cluster.make(new MapChange.Halve(2, 0, 0));
    int child = cluster.map.splits().getFirst().child();
    nodes(1, 2, 3).forEach(node -> cluster.make(new MapChange.Copied(child, node)));

    cluster.make(promote("h"));

    assertThat(cluster.map.group(child).leastEra()).isGreaterThan(DATE + 3_600);
  }

  @Test
  void onlyACopyOfTheLastEraVouchesForItsPosition() {
    recover(2, DATE);
    recover(3, DATE);
    cluster.make(promote("h"));

    cluster.make(new MapChange.Kept("a", fence().version(), 2, 100, /* fromEra= */ DATE));
    cluster.make(new MapChange.Kept("a", fence().version(), 3, 100, /* fromEra= */ DATE - 1));

    assertThat(fence().groups()).extracting(Fence.Group::keptTo).containsExactly(100L, 0L);
  }

  @Test
  void aCopyAtTheOldSiteIsOfTheNewSideOnlyIfItsEraIsAboveTheFence() {
    recover(2, DATE);
    cluster.make(promote("h"));
    long newEra = cluster.map.group(2).leastEra();

    assertThat(Fences.isOfNewSide(cluster.map, new NodeId(1), 2, newEra)).isTrue();
    assertThat(Fences.isOfNewSide(cluster.map, new NodeId(1), 2, DATE)).isFalse();
    assertThat(Fences.isOfNewSide(cluster.map, keepers.getFirst(), 2, newEra)).isFalse();
  }

  @Test
  void anUnfencedSiteGivesNoZonesAway() {
    cluster.make(promote("h"));
    List<MapChange.Newcomer> inner =
        List.of(1, 2, 3).stream()
            .map(_ -> new MapChange.Newcomer(cluster.newAddress(), "", "a-yard"))
            .toList();
    MapChange move = new MapChange.MoveZones(List.of("a-dock"), "b");

    assertRefused(move, "may still serve");
    assertRefused(new MapChange.Halve(2, 0, 0), "may still serve");
    assertRefused(new MapChange.Add(inner), "may still serve");

    cluster.make(new MapChange.VouchForFence("a", fence().version() - 1));
    assertRefused(move, "may still serve");
    cluster.make(new MapChange.VouchForFence("a", fence().version()));
    assertRefused(move, "standby discard");
    cluster.make(new MapChange.Halve(2, 0, 0));
  }

  @Test
  void aFenceIsConfirmedByAMajorityThatSaysSoTwice() {
    cluster.make(promote("h"));
    confirm(1, 10);
    confirm(1, 10);
    confirm(2, 20);
    confirm(2, 20);
    assertThat(fence().state())
        .as("n1 may have ended before n2 stopped")
        .isEqualTo(Fence.State.UNFENCED);

    confirm(1, 10);
    assertThat(fence().state()).isEqualTo(Fence.State.CONFIRMED);
  }

  /** It may have lost its disk, and have been seated in the old era again. */
  @Test
  void theWordOfAnEarlierProcessCountsForNothingLater() {
    cluster.make(promote("h"));
    confirm(1, 10);
    confirm(2, 20);
    confirm(2, 20);
    confirm(1, 11);
    confirm(1, 11);

    assertThat(fence().state()).as("n2 may have ended since").isEqualTo(Fence.State.UNFENCED);
  }

  /** With its recruit seated, and one seat released, the group could go on with any two of four. */
  @Test
  void aGroupThatWasMovingNeedsOneWitnessMore() {
    Lineup lineup = cluster.map.group(2).assignment().lineup();
    cluster.make(new MapChange.Moved(2, lineup.enlisting(new NodeId(4)))).make(promote("h"));
    for (int round = 0; round < 3; round++) {
      confirm(1, 10);
      confirm(2, 20);
    }
    assertThat(fence().state()).isEqualTo(Fence.State.UNFENCED);

    List.of(4, 4, 1, 2).forEach(node -> confirm(node, 10L * node));
    assertThat(fence().state()).isEqualTo(Fence.State.CONFIRMED);
  }

  @Test
  void anUndoingSeatsTheOldNodesAndReportsWhereTheHistoriesParted() {
    cluster.make(promote("h"));
    cluster.make(new MapChange.Kept("a", fence().version(), 2, 100, /* fromEra= */ 0));
    cluster.make(new MapChange.Kept("a", fence().version(), 3, 100, /* fromEra= */ 0));
    cluster.make(dating());
    cluster.make(promote("a"));
    cluster.make(new MapChange.Kept("a", fence().version(), 3, 99, /* fromEra= */ 0));
    cluster.make(new MapChange.Kept("a", fence().version(), 2, 150, /* fromEra= */ 0));

    assertThat(cluster.map.replicasOf(2)).hasSameElementsAs(nodes(1, 2, 3));
    assertThat(fence().place()).isEqualTo("h");
    assertThat(fence().group(2).orElseThrow().keptTo()).isEqualTo(100);
    assertThat(fence().group(2).orElseThrow().completeAtMillis()).isEqualTo(77);
    assertThat(fence().group(3).orElseThrow().completeAtMillis()).isEqualTo(Fence.UNKNOWN);
  }

  @Test
  void aGroupGetsItsTimeOnlyOnceItHasKeptSomething() {
    cluster.make(new MapChange.Promote("a", "h", 0, List.of(), Map.of(2, 77L, 3, 77L)));
    cluster.make(dating());
    assertThat(fence().groups()).allMatch(it -> it.completeAtMillis() == Fence.UNKNOWN);

    cluster.make(new MapChange.Kept("a", fence().version(), 2, 100, /* fromEra= */ 0));
    cluster.make(new MapChange.Kept("a", fence().version(), 3, 0, /* fromEra= */ 0));
    cluster.make(dating());

    assertThat(fence().groups())
        .extracting(Fence.Group::completeAtMillis)
        .containsExactly(77L, Fence.UNKNOWN);
  }

  @Test
  void aWaitingGroupIsTakenIfItsRecruitWouldCostItTheMajority() {
    cluster.make(new MapChange.SwitchSite("a", "h")).settle();
    cluster.make(new MapChange.SwitchSite("a", "a"));
    Lineup atHost = cluster.map.group(2).assignment().lineup();
    List<NodeId> seats = List.of(keepers.get(0), keepers.get(1), new NodeId(1));
    cluster.make(
        new MapChange.Moved(
            2, new Lineup(atHost.generation() + 3, seats, new NodeId(2), atHost.wish())));
    assertThat(cluster.map.replicasOf(2)).isEqualTo(seats);

    cluster.make(new MapChange.Promote("a", "h", 0, List.of(), Map.of(), List.of(2, 3), Map.of()));

    assertThat(fence().groups()).extracting(Fence.Group::group).containsExactly(2);
    assertThat(cluster.map.replicasOf(2)).hasSameElementsAs(keepers);
  }

  @Test
  void aDirectoryThatForgotAPromotionTakesItBackButNotOneThatWasDiscarded() {
    Topology before = cluster.make(new MapChange.Rebalance()).map;
    cluster.make(promote("h"));
    Topology promoted = cluster.map;
    Topology discarded =
        Fences.discard(cluster.make(new MapChange.VouchForFence("a", promoted.version())).map, "a");

    Topology reminded = new Adoption(before, promoted).adopted();

    assertThat(reminded.sites()).isEqualTo(promoted.sites());
    assertThat(reminded.groups()).isEqualTo(promoted.groups());
    assertThat(new Adoption(discarded, promoted).isDue()).isFalse();
  }

  @Test
  void aForgottenPromotionOutranksARecoveryAtTheOldSideButNotAReturnThere() {
    Topology before = cluster.make(new MapChange.Rebalance()).map;
    cluster.make(promote("h"));
    List.of(2, 3).forEach(group -> recover(group, DATE));
    Topology promoted = cluster.make(new MapChange.VouchForFence("a", cluster.map.version())).map;
    cluster.make(new MapChange.DiscardOldData("a", fence().version()));
    Topology home = cluster.make(new MapChange.SwitchSite("a", "a")).settle().map;
    cluster.map = before;
    recover(2, DATE + 60);
    Lineup recovered = cluster.map.group(2).assignment().lineup();

    cluster.map = new Adoption(cluster.map, promoted).adopted();
    cluster.make(new MapChange.Moved(2, recovered));

    assertThat(cluster.map.replicasOf(2)).hasSameElementsAs(keepers);
    assertThat(cluster.map.group(2).leastEra()).isGreaterThan(DATE + 3_660);
    assertThat(fence().state()).isEqualTo(Fence.State.UNFENCED);
    assertThat(fence().group(2).orElseThrow().keptTo()).isZero();
    assertRefused(new MapChange.Grant(2, DATE + 60, new EraGrant(2 * DATE, 1)), "promoted");
    cluster.make(new MapChange.Grant(2, DATE, new EraGrant(2 * DATE, 2)));
    assertThat(new Adoption(cluster.map, promoted).isDue()).isFalse();
    assertThat(new Adoption(home, promoted).isDue()).isFalse();
  }

  @Test
  void aSiteIsNotReplacedWhileItsKeepersMayKnowOfAPromotion() {
    cluster.map = UnheardNodes.marking(cluster.map, keepers);
    MapChange replace = new MapChange.ReplaceSite("a", nodes(1, 2, 3), cluster.newcomers("..."));

    assertRefused(replace, "may have been promoted there");

    cluster.make(new MapChange.RemoveStandby("a")).make(forced(replace));
    assertThat(cluster.map.group(2).owesEra()).isTrue();
  }

  @Test
  void aSiteIsNotGivenUpWhileAnyOtherMayKnowOfAStandbyAndItsPromotion() {
    Topology before = cluster.make(new MapChange.RemoveStandby("a")).map;
    Topology promoted =
        cluster.make(new MapChange.AddStandby("a", "h", 1, 0)).make(promote("h")).map;
    cluster.map = UnheardNodes.marking(before, keepers);
    MapChange replace = new MapChange.ReplaceSite("a", nodes(1, 2, 3), cluster.newcomers("..."));

    assertRefused(replace, "may have been promoted there");
    assertRefused(new MapChange.RemoveSite("a", List.of(2, 3)), "may have been promoted there");

    cluster.make(new MapChange.Remind(promoted));
    keepers.forEach(it -> cluster.make(new MapChange.Started(it)));
    assertThat(cluster.make(replace).map.replicasOf(2)).isEqualTo(promoted.replicasOf(2));
  }

  @Test
  void aLostSitesOwnUnheardNodesDoNotKeepItFromBeingReplaced() {
    cluster.map = UnheardNodes.marking(cluster.map, nodes(4, 5, 6));

    cluster.make(new MapChange.ReplaceSite("b", nodes(4, 5, 6), cluster.newcomers("...")));

    assertThat(cluster.map.group(4).owesEra()).isTrue();
  }

  private static Proposal forced(MapChange change) {
    return new Proposal(change, /* dryRun= */ false, /* force= */ true);
  }

  @Test
  void aPromotionThatIsTakenBackRedirectsTheChildOfAnUndecidedSplit() {
    Topology before = cluster.make(new MapChange.MoveZones(List.of("b-dock"), "a")).map;
    int child = before.splits().getFirst().child();
    Topology promoted = cluster.make(promote("h")).map;

    Topology reminded = new Adoption(before, promoted).adopted();

    assertThat(before.group(child).target()).hasSameElementsAs(nodes(1, 2, 3));
    assertThat(reminded.group(child).target()).hasSameElementsAs(keepers);
  }

  @Test
  void aSplitWaitsForTheUnheardNodesOfAnySiteSinceAStandbyMayBeForgottenToo() {
    cluster.make(new MapChange.Halve(2, 0, 0));
    int child = cluster.map.splits().getFirst().child();
    cluster.map = UnheardNodes.marking(cluster.map, List.of(new NodeId(4), keepers.getFirst()));

    nodes(1, 2, 3).forEach(node -> cluster.make(new MapChange.Copied(child, node)));
    assertThat(cluster.map.splits().getFirst().isDecided()).isFalse();

    cluster.make(new MapChange.Started(keepers.getFirst()));
    assertThat(cluster.map.splits().getFirst().isDecided()).isFalse();

    cluster.make(new MapChange.Started(new NodeId(4)));
    assertThat(cluster.map.splits().getFirst().isDecided()).isTrue();
  }

  @Test
  void oldDataIsDiscardedOnlyOnceTheNewEraHasBegunAndTheOldHasStopped() {
    long earlier = cluster.map.version();
    cluster.make(promote("h"));
    MapChange discard = new MapChange.DiscardOldData("a", fence().version());
    assertRefused(discard, "is unfinished");
    List.of(2, 3).forEach(group -> recover(group, cluster.map.group(group).leastEra()));
    assertRefused(discard, "are not fenced");
    cluster.make(new MapChange.VouchForFence("a", cluster.map.version()));
    assertRefused(new MapChange.DiscardOldData("a", earlier), "promoted again");

    cluster.make(discard);

    assertThat(Fences.of(cluster.map, "a")).isEmpty();
    assertThat(Standbys.groupsKeptBy(cluster.map, new NodeId(1))).containsExactly(2, 3);
  }

  @Test
  void nodesThatWereLeavingStayMembersUntilTheirOldDataIsDiscarded() {
    nodes(1, 2, 3).forEach(it -> cluster.make(new MapChange.Replace(it, cluster.newAddress())));
    cluster.make(promote("h"));
    List.of(2, 3).forEach(group -> recover(group, cluster.map.group(group).leastEra()));

    cluster.settle();
    assertThat(nodes(1, 2, 3)).allMatch(it -> cluster.map.find(it).isPresent());

    cluster.make(new MapChange.VouchForFence("a", cluster.map.version()));
    cluster.make(new MapChange.DiscardOldData("a", cluster.map.version()));
    assertThat(nodes(1, 2, 3)).allMatch(it -> cluster.map.find(it).isEmpty());
  }

  @Test
  void newMachinesOfAPromotedSiteLeaveNothingToWaitFor() {
    cluster.make(promote("h"));
    List.of(2, 3).forEach(group -> recover(group, cluster.map.group(group).leastEra()));

    cluster.make(new MapChange.ReplaceSite("a", nodes(1, 2, 3), cluster.newcomers("..."))).settle();

    assertThat(Fences.nodesWithOldData(cluster.map, "a")).isEqualTo(nodes(1, 2, 3));
  }

  @Test
  void aMapFromOutsideMayFenceOnlyGroupsThatItHas() {
    Topology map = cluster.make(promote("h")).map;
    Fence wild =
        new Fence(
            1,
            "a",
            true,
            Fence.State.UNFENCED,
            List.of(new Fence.Group(-1, 1, 0, nodes(1), 0, 0)),
            List.of());

    assertRefused(
        new MapChange.Remind(map.with(map.site("a").orElseThrow().withFences(List.of(wild)))),
        "does not fit");
  }

  /** Both sites then have their groups on the same nodes, so the child has no way to go. */
  @Test
  void anUnfoundedChildIsPromotedWithItsParentThoughItIsMeantForTheHost() {
    cluster.make(new MapChange.SwitchSite("a", "h")).settle();
    cluster.make(new MapChange.MoveZones(List.of("a-dock"), "h"));
    GroupSplit split = cluster.map.splits().getFirst();
    cluster
        .map
        .replicasOf(split.parent())
        .forEach(node -> cluster.make(new MapChange.Copied(split.child(), node)));

    cluster.make(promote("a"));

    assertThat(cluster.map.replicasOf(split.child())).hasSameElementsAs(nodes(1, 2, 3));
  }

  private void recover(int group, long era) {
    cluster.make(
        new MapChange.Moved(
            group,
            cluster.map.group(group).assignment().lineup().recoveredIn(Epoch.firstOf(era, 1))));
  }

  private void confirm(int node, long process) {
    cluster.make(
        new MapChange.Fenced(
            "a", fence().version(), new NodeId(node), process, cluster.map.version()));
  }

  private Fence fence() {
    return Fences.of(cluster.map, "a").getLast();
  }

  private MapChange dating() {
    return new MapChange.Promote("a", "h", fence().version(), List.of(), Map.of(2, 77L, 3, 77L));
  }

  private static MapChange promote(String to) {
    return new MapChange.Promote("a", to, 0, List.of(), Map.of());
  }

  private void assertRefused(MapChange change, String cause) {
    assertThatThrownBy(() -> cluster.make(change))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(cause);
  }
}

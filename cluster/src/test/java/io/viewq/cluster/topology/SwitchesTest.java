package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The site "a" has n1 to n5 and groups 2 to 6. Its standby is at "h", which has n9 to n12. */
class SwitchesTest {
  private static final List<Integer> GROUPS = List.of(2, 3, 4, 5, 6);
  private static final List<NodeId> HOME = nodes(1, 2, 3, 4, 5);
  private static final List<NodeId> HOST = nodes(9, 10, 11, 12);

  private final Rehearsal cluster = new Rehearsal(".".repeat(12), "aaaaabbbhhhh", 1, 5, 3);

  SwitchesTest() {
    cluster.map = cluster.map.withLevel(3);
    cluster.make(new MapChange.AddStandby("a", "h", 10, 0));
  }

  @Test
  void groupsCrossOneAtATimeOntoTheKeepersAndThenSpread() throws IOException {
    List<NodeId> keepers = standby().nodes();
    List<Placement> others = cluster.map.groups().subList(7, 17);

    switchTo("h");
    assertThat(TopologyJson.unpack(TopologyJson.pack(cluster.map), Topology.class))
        .isEqualTo(cluster.map);
    cluster.settle(
        map -> {
          if (Switches.isUnderWay(map, "a")) {
            assertThat(GROUPS).filteredOn(it -> isOnBothSides(map.group(it))).hasSizeLessThan(2);
            assertThat(GROUPS).allMatch(it -> keepers.containsAll(map.group(it).target()));
            assertThat(standby().keepers()).containsAll(keepers);
          }
        });

    assertThat(seats()).containsExactlyElementsOf(HOST);
    assertThat(standby().host()).isEqualTo("a");
    assertThat(standby().keepers()).hasSize(3).isSubsetOf(HOME);
    assertThat(cluster.map.groups().subList(7, 17)).isEqualTo(others);

    switchTo("a").settle();
    assertThat(seats()).containsExactlyElementsOf(HOME);
    assertThat(cluster.map.site("a").orElseThrow().servesAt()).isEmpty();
    assertThat(standby().keepers()).hasSize(3).isSubsetOf(HOST);
  }

  @Test
  void nodesThatHadReplicasKeepThemUntilTheKeepersAreFilled() {
    switchTo("h");
    List<NodeId> others = Placement.without(HOME, standby().nodes());
    finishMoves();

    assertThat(standby().former()).hasSameElementsAs(others);
    assertThat(others)
        .map(it -> new Custody(cluster.map, it))
        .allMatch(it -> it.keepsLeaver(2) && it.dueCopies().isEmpty());

    cluster.fillKeepers();
    assertThat(standby().keepers()).doesNotContainAnyElementsOf(others);
  }

  @Test
  void aKeeperThatIsReplacedInASwitchStaysUntilItsHeirIsFilled() {
    switchTo("h");
    NodeId keeper = standby().nodes().getFirst();
    cluster.make(new MapChange.Replace(keeper, cluster.newAddress()));
    finishMoves();
    assertThat(standby().former()).contains(keeper);

    cluster.settle();
    assertThat(cluster.map.find(keeper)).isEmpty();
  }

  @Test
  void aPromotionSeatsTheNodesThatWereSeenToHaveTheCopies() {
    switchTo("h");
    finishMoves();
    List<NodeId> holders = standby().nodes();

    cluster.make(
        new MapChange.Promote("a", "a", 0, List.of(), Map.of(), List.of(), Map.of(2, holders)));

    assertThat(cluster.map.replicasOf(2)).hasSameElementsAs(holders);
    assertThat(cluster.map.replicasOf(3)).isNotEqualTo(holders);
  }

  @Test
  void afterAPromotionInASwitchTheOldNodesKeepEveryGroupAndCanTakeItBack() {
    switchTo("h");
    while (!cluster.map.group(2).hasArrived()) {
      cluster.grantWish(2);
      cluster.startNodes();
    }
    cluster.make(new MapChange.Promote("a", "h", 0, List.of(), Map.of()));
    assertThat(Fences.keepsDataOf(cluster.map, 2)).as("it has an old era").isFalse();
    assertThat(HOME)
        .map(it -> new Custody(cluster.map, it))
        .allMatch(it -> it.awaitsDiscard(2) && it.keepsLeaver(2));

    cluster.make(new MapChange.Promote("a", "a", 0, List.of(), Map.of()));
    assertThat(cluster.map.replicasOf(2)).as("it serves, and may move").isSubsetOf(HOST);

    cluster.make(new MapChange.Promote("a", "a", 0, List.of(), Map.of(), List.of(2), Map.of()));
    assertThat(seats()).isSubsetOf(HOME);
  }

  /** With two sites, each shared group has its majority at one of them. */
  @Test
  void aSharedGroupThatWasSplitOffHoldsNoSwitchUp() {
    Rehearsal two = new Rehearsal(".".repeat(6), "hhhaaa", 1, 1, 3);
    two.map = two.map.withLevel(3);
    two.make(new MapChange.AddStandby("a", "h", 10, 0));
    List<Integer> own = Standbys.groupsOf(two.map, "a");
    two.make(new MapChange.MoveZones(List.of("returns"), ""));
    GroupSplit split = two.map.splits().getFirst();
    two.map
        .replicasOf(split.parent())
        .forEach(it -> two.make(new MapChange.Copied(split.child(), it)));
    two.make(
        new MapChange.Moved(split.child(), two.map.group(split.child()).assignment().lineup()));
    two.settle();

    for (String place : List.of("h", "a")) {
      assertThat(Standbys.groupsOf(two.map, "a")).isEqualTo(own);
      two.make(new MapChange.SwitchSite("a", place)).settle();
      assertThat(Switches.isUnderWay(two.map, "a")).isFalse();
    }
  }

  @Test
  void noOtherChangeMovesTheGroupsHome() {
    switchTo("h").settle();

    cluster.make(new MapChange.Rebalance()).settle();
    for (String site : List.of("a", "h")) {
      MapChange.Newcomer node = new MapChange.Newcomer(cluster.newAddress(), "", site);
      cluster.make(new MapChange.Add(List.of(node))).settle();
    }
    cluster
        .make(new MapChange.Drain(nodes(9)))
        .settle()
        .make(new MapChange.MoveZones(List.of("a-1"), "a"));
    int child = decideSplit();
    cluster.settle();

    assertThat(seats()).isSubsetOf(nodes(10, 11, 12, 14));
    assertThat(cluster.map.replicasOf(child)).isSubsetOf(nodes(10, 11, 12, 14));
    assertThat(Standbys.groupsOf(cluster.map, "a")).contains(child);
  }

  @Test
  void aSwitchCanBeTurnedBackAndItsFirstKeepersGoOn() {
    List<NodeId> keepers = standby().nodes();
    switchTo("h");
    for (int round = 0; round < 5; round++) {
      GROUPS.forEach(cluster::grantWish);
      cluster.startNodes();
    }
    assertThat(seats()).containsAnyElementsOf(HOST);

    switchTo("a").settle();

    assertThat(seats()).isSubsetOf(HOME);
    assertThat(standby()).isEqualTo(new Standby("h", 10, keepers, List.of(), List.of()));
  }

  @Test
  void neitherStandbyTakesTheGroupsOfTheOtherSiteOnTheSameNodes() {
    cluster.make(new MapChange.AddStandby("h", "b", 10, 0));
    switchTo("h").settle();
    cluster.make(new MapChange.MoveZones(List.of("h-1"), ""));
    int ofHost = decideSplit();
    cluster.settle().make(new MapChange.MoveZones(List.of("a-1"), ""));
    int ofGuest = decideSplit();

    cluster.settle();
    switchTo("a")
        .settle(
            map -> {
              assertThat(Standbys.groupsOf(map, "a")).contains(ofGuest).doesNotContain(ofHost);
              assertThat(Standbys.groupsOf(map, "h")).contains(ofHost).doesNotContain(ofGuest);
            });
  }

  @Test
  void mistakesAreRefusedByTheirCause() {
    assertRefused(new MapChange.SwitchSite("x", "h"), "there is no site x");
    assertRefused(new MapChange.SwitchSite("a", "x"), "there is no site x");
    assertRefused(new MapChange.SwitchSite("a", "b"), "only to its standby, which is at h");
    assertRefused(new MapChange.SwitchSite("b", "h"), "b has no standby");
    cluster.make(new MapChange.AddStandby("b", "h", 10, 2));
    assertRefused(new MapChange.SwitchSite("b", "h"), "--replicas 3");

    switchTo("h");
    assertRefused(new MapChange.AddStandby("a", "a", 10, 1), "a is switching to h");
    cluster.settle().make(new MapChange.RemoveStandby("a"));
    assertRefused(new MapChange.AddStandby("a", "h", 10, 0), "would be lost with it");
    assertRefused(new MapChange.RemoveSite("h", List.of()), "a serves at h");
    cluster.make(new MapChange.AddStandby("a", "a", 10, 0));
    switchTo("a");
  }

  private void finishMoves() {
    while (Switches.isUnderWay(cluster.map, "a")) {
      GROUPS.forEach(cluster::grantWish);
      cluster.startNodes();
    }
  }

  private int decideSplit() {
    GroupSplit split = cluster.map.splits().getLast();
    IntStream.range(0, 20)
        .forEach(
            _ -> {
              cluster.grantWish(split.parent());
              cluster.map.replicasOf(split.parent()).stream()
                  .map(node -> new MapChange.Copied(split.child(), node))
                  .forEach(cluster::make);
            });
    cluster.make(
        new MapChange.Moved(split.child(), cluster.map.group(split.child()).assignment().lineup()));
    return split.child();
  }

  private static boolean isOnBothSides(Placement group) {
    List<NodeId> nodes = group.assignment().nodes();
    return !HOME.containsAll(nodes) && !HOST.containsAll(nodes);
  }

  private List<NodeId> seats() {
    return GROUPS.stream()
        .flatMap(it -> cluster.map.replicasOf(it).stream())
        .distinct()
        .sorted()
        .toList();
  }

  private Rehearsal switchTo(String place) {
    return cluster.make(new MapChange.SwitchSite("a", place));
  }

  private Standby standby() {
    return Standbys.of(cluster.map, "a").orElseThrow();
  }

  private void assertRefused(MapChange change, String cause) {
    assertThatThrownBy(() -> cluster.make(change))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(cause);
  }
}

package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.ZoneTable;
import io.viewq.state.zones.ZoneSet;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two sites of three nodes. Groups 0 and 1 are shared, 3 and 4 are in "a", and 5 and 6 in "b". */
class SplitsTest {
  private static final List<String> ZONES =
      Stream.of("a", "b", "c", "d", "a-b")
          .flatMap(site -> IntStream.range(0, 8).mapToObj(n -> site + "-" + n))
          .toList();

  private final Map<Integer, ZoneSet> owned = new HashMap<>();
  private Rehearsal cluster = twoSites();

  @Test
  void aChildIsFoundedWhereItsParentIsAndOnlyThenGoesToItsSite() throws IOException {
    int parent = cluster.map.zones().groupOf("a-1");
    cluster.make(move("b", "a-1")).make(copied(1)).make(copied(2));
    assertThat(cluster.map.dataGroups()).doesNotContain(7);
    assertThat(ZoneSets.wanted(cluster.map, parent).splits()).isEmpty();
    assertThat(TopologyJson.unpack(TopologyJson.pack(cluster.map), Topology.class))
        .isEqualTo(cluster.map);

    cluster.make(copied(3));
    assertThat(cluster.map.group(7).wish()).isEqualTo(cluster.map.replicasOf(parent));
    assertThat(cluster.map.zones().groupOf("a-1")).isEqualTo(parent);

    finishSplits();
    assertThat(cluster.map.zones().groupOf("a-1")).isEqualTo(7);
    assertThat(cluster.map.replicasOf(7)).hasSameElementsAs(nodes(4, 5, 6));
    assertThat(cluster.moved).isEqualTo(3);
    assertThat(cluster.make(move("", "a-1")).make(move("a", "a-1")).settle().map.splits())
        .hasSize(1);
    assertThat(cluster.map.replicasOf(7)).hasSameElementsAs(nodes(1, 2, 3));
  }

  @Test
  void aDeadReplicaHoldsASplitUpOnlyUntilItIsReplaced() {
    int parent = cluster.map.zones().groupOf("a-1");
    cluster.make(move("", "a-1")).make(copied(1)).make(copied(2));

    cluster.make(new MapChange.Replace(new NodeId(3), cluster.newAddress())).startNodes();

    assertThat(cluster.map.decidedSplits()).hasSize(1);
    assertThat(cluster.map.group(parent).arriving()).isEmpty();
    finishSplits();
    assertThat(cluster.map.replicasOf(7)).hasSameElementsAs(nodes(1, 2, 7));
  }

  @Test
  void aChildThatStartsEmptyBeginsWithTheSameZonesUnderEveryMap() {
    cluster.make(move("b", "a-1"));
    finishSplits();
    ZoneSet before = ZoneSets.first(cluster.map, 7);

    addSite("a-1");

    assertThat(ZoneSets.first(cluster.map, 7)).isEqualTo(before);
  }

  @Test
  void aSplitWhoseCopiesDoNotFitLetsItsGroupLeaveANode() {
    int parent = cluster.map.zones().groupOf("a-1");
    cluster.make(move("", "a-1"));

    cluster.make(new MapChange.Replace(new NodeId(3), cluster.newAddress())).startNodes();

    // The new node takes only two groups at a time.
    int groups = cluster.map.groups().size();
    for (int turn = 0; turn < groups * groups; turn++) {
      cluster.grantWish(turn % groups);
      cluster.map = Editor.publish(cluster.map);
    }
    assertThat(cluster.map.replicasOf(parent)).hasSameElementsAs(nodes(1, 2, 7));

    cluster.make(copied(1)).make(copied(2)).make(copied(3));
    assertThat(cluster.map.decidedSplits()).as("without the newcomer's copy").isEmpty();
    cluster.make(copied(7));
    assertThat(cluster.map.decidedSplits()).hasSize(1);
    assertThat(cluster.map.replicasOf(7)).hasSameElementsAs(nodes(1, 2, 7));
  }

  @Test
  void aMoveWhoseCopyDoesNotFitIsCalledOffAndHoldsNothingUp() throws IOException {
    cluster.make(move("b", "a-1")).make(copied(1));

    cluster.make(noRoom(2));

    assertThat(cluster.map.splitsUnderWay()).isEmpty();
    assertThat(cluster.map.isSettled()).isTrue();
    assertThat(TopologyJson.unpack(TopologyJson.pack(cluster.map), Topology.class))
        .isEqualTo(cluster.map);
    cluster.make(copied(1)).make(copied(2)).make(copied(3));
    assertThat(cluster.map.decidedSplits()).as("after late reports").isEmpty();
    for (NodeId node : nodes(3, 4)) {
      cluster.make(new MapChange.Replace(node, cluster.newAddress())).settle();
      assertThat(cluster.map.find(node)).isEmpty();
    }
  }

  @Test
  void theGroupsNextSplitTakesTheNumberAndNoLateReportCallsItOff() {
    int parent = cluster.map.zones().groupOf("a-1");
    cluster.make(move("b", "a-1"));
    MapChange late = noRoom(2);
    cluster.make(late).make(new MapChange.Halve(parent, 0, 0)).make(late);

    cluster.make(copied(1)).make(copied(2)).make(copied(3)).make(noRoom(2));

    assertThat(cluster.map.splits()).isEqualTo(cluster.map.decidedSplits()).hasSize(1);
    assertThat(cluster.map.siteOf(7)).isEqualTo("a");
  }

  @Test
  void movingAZoneBackEndsItsGroupsStepToANodeThatNeverTakesIt() {
    cluster.make(move("b", "a-1")).make(copied(1)).make(copied(2)).make(copied(3));
    found(7);
    assertThat(cluster.map.group(7).arriving()).isNotEmpty();

    assertThat(cluster.make(move("a", "a-1")).map.group(7).arriving()).isEmpty();
  }

  @Test
  void aSplitDoesNotWaitForADeadNewcomer() {
    int parent = beginToReplaceNode3DuringASplit();

    cluster.make(copied(1)).make(copied(2));

    assertDecidedWithoutTheNewcomer(parent);
  }

  @Test
  void norDoesOneThatIsForced() {
    int parent = beginToReplaceNode3DuringASplit();

    cluster.make(copied(1)).make(copied(3));
    cluster.make(new Proposal(move("", "a-1"), /* dryRun= */ false, /* force= */ true));

    assertDecidedWithoutTheNewcomer(parent);
  }

  private int beginToReplaceNode3DuringASplit() {
    int parent = cluster.map.zones().groupOf("a-1");
    cluster.make(move("", "a-1"));
    cluster.make(new MapChange.Replace(new NodeId(3), cluster.newAddress())).startNodes();
    grantWishesUntil(() -> !cluster.map.group(parent).arriving().isEmpty());
    return parent;
  }

  private void assertDecidedWithoutTheNewcomer(int parent) {
    assertThat(cluster.map.group(parent).wish()).hasSameElementsAs(nodes(1, 2, 3));
    cluster.grantWish(parent);
    assertThat(cluster.map.decidedSplits()).hasSize(1);
    finishSplits();
    assertThat(cluster.map.replicasOf(parent)).hasSameElementsAs(nodes(1, 2, 7));
  }

  @Test
  void aNodeThatLeavesTheGroupAndComesBackMustCopyItAgain() {
    int parent = cluster.map.zones().groupOf("a-1");
    cluster
        .make(new MapChange.Add(List.of(new MapChange.Newcomer(cluster.newAddress(), "", "a"))))
        .settle();
    NodeId node = cluster.map.replicasOf(parent).getFirst();
    cluster.make(move("", "a-1")).make(copied(node.number()));

    cluster.make(new MapChange.Drain(List.of(node)));
    grantWishesUntil(() -> !cluster.map.replicasOf(parent).contains(node));

    assertThat(cluster.map.splitOf(7).orElseThrow().copied()).isEmpty();
  }

  private void grantWishesUntil(BooleanSupplier isReached) {
    int groups = cluster.map.groups().size();
    for (int turn = 0; !isReached.getAsBoolean(); turn++) {
      assertThat(turn).isLessThan(groups * groups);
      cluster.grantWish(turn % groups);
      cluster.map = Editor.publish(cluster.map);
    }
  }

  @Test
  void forceNeedsAMajorityOfCopies() {
    Proposal forced = new Proposal(move("", "a-1"), /* dryRun= */ false, /* force= */ true);

    assertThat(cluster.make(forced).make(copied(1)).make(forced).map.decidedSplits()).isEmpty();
    assertThat(cluster.make(copied(2)).make(forced).map.decidedSplits()).hasSize(1);
  }

  @Test
  void theDirectoryKeepsItsNumberAndARepeatedHalvingDoesNothing() {
    cluster = new Rehearsal("...", 2, 3);
    cluster.make(new MapChange.Halve(0, 0, 0));
    finishSplits();
    assertThat(cluster.make(new MapChange.Halve(0, 0, 0)).map.splits()).hasSize(1);
    cluster.make(new MapChange.Halve(0, 1, 0));
    finishSplits();
    addSite("c");

    assertThat(cluster.map.directory()).isEqualTo(2);
    ZoneTable table = cluster.map.zones();
    assertThat(IntStream.range(0, 8_000).filter(n -> table.groupOf("z" + n) == 4).count())
        .isBetween(900L, 1_100L);
  }

  @Test
  void aSiteThatServesIsNotUnfinishedWhileAZoneMovesThere() {
    addSite("c");
    cluster.settle().make(move("c", "a-1"));

    assertThat(cluster.map.unfinishedSites()).isEmpty();
  }

  @Test
  void mistakesAreRefused() {
    assertThatThrownBy(() -> cluster.make(move("x", "a-1")))
        .hasMessageContaining("no site x: the cluster has a, b");
    assertThatThrownBy(() -> cluster.make(move("", ""))).hasMessageContaining("empty");
    assertThatThrownBy(() -> cluster.make(new MapChange.Halve(2, 0, 0)))
        .hasMessageContaining("directory");
    assertThatThrownBy(() -> cluster.make(new MapChange.Halve(7, 0, 0)))
        .hasMessageContaining("no group 7");
    assertThatThrownBy(() -> cluster.make(new MapChange.Halve(0, 1, 0)))
        .hasMessageContaining("halved 0 times");
    assertThat(cluster.map.splits()).isEmpty();
    cluster.make(move("", "c-1"));
    int parent = cluster.map.zones().groupOf("c-1");
    assertThatThrownBy(() -> cluster.make(new MapChange.Halve(parent, 0, 0)))
        .hasMessageContaining("being split");
    assertThatThrownBy(() -> addSite("c")).hasMessageContaining("being split");
    finishSplits();
    assertThatThrownBy(() -> cluster.make(new MapChange.Halve(7, 0, 0)))
        .hasMessageContaining("only one zone");
    cluster.make(new MapChange.Replace(new NodeId(3), cluster.newAddress()));
    assertThatThrownBy(() -> cluster.make(move("", "a-1"))).hasMessageContaining("moving");
  }

  @Test
  void theTableLeadsToEachZonesOnlyOwnerAfterAnyMixOfSplitsAndNewSites() {
    Random random = new Random(1);
    for (int run = 0; run < 20; run++) {
      cluster = twoSites();
      owned.clear();
      for (int step = 0; step < 15; step++) {
        makeAnyChange(random);
        for (GroupSplit split : cluster.map.splitsUnderWay()) {
          if (random.nextInt(4) == 0) {
            NodeId full = cluster.map.replicasOf(split.parent()).getFirst();
            cluster.make(new MapChange.NoRoom(split.child(), split.version(), full));
          }
        }
        finishSplits();

        ZoneTable table = cluster.map.zones();
        for (String zone : ZONES) {
          assertThat(cluster.map.dataGroups().filter(group -> ownedBy(group).owns(zone)))
              .as(zone)
              .containsExactly(table.groupOf(zone));
          assertThat(table.groupsWithPrefix(ZonePrefix.of(zone.substring(0, 2))))
              .contains(table.groupOf(zone));
        }
      }
    }
  }

  private void makeAnyChange(Random random) {
    String zone = ZONES.get(random.nextInt(ZONES.size()));
    try {
      switch (random.nextInt(4)) {
        case 0 -> addSite(zone.substring(0, zone.lastIndexOf('-')));
        case 1 -> cluster.make(new MapChange.Halve(cluster.map.zones().groupOf(zone), 0, 1));
        default ->
            cluster.make(
                move(
                    random.nextBoolean() ? "" : "b",
                    random.ints(6, 0, ZONES.size()).mapToObj(ZONES::get).toArray(String[]::new)));
      }
    } catch (ConfigException e) {
      assertThat(e).hasMessageContaining("only one zone");
    }
  }

  /** Half of the zones have state. */
  private void addSite(String name) {
    cluster
        .make(
            new MapChange.Add(
                Stream.generate(() -> new MapChange.Newcomer(cluster.newAddress(), "", name))
                    .limit(3)
                    .toList()))
        .startNodes();
    for (int group : cluster.map.dataGroups().toArray()) {
      ZoneSet wanted = ZoneSets.wanted(cluster.map, group);
      owned.put(
          group,
          ownedBy(group)
              .following(wanted, _ -> ZONES.stream().filter(zone -> zone.hashCode() % 2 == 0)));
      ownedBy(group)
          .unreported(wanted)
          .forEach((site, it) -> cluster.make(new MapChange.Ceded(group, site, it)));
    }
    cluster.map.dataGroups().forEach(this::found);
  }

  private void finishSplits() {
    for (GroupSplit split : cluster.map.splitsUnderWay()) {
      cluster
          .map
          .replicasOf(split.parent())
          .forEach(node -> cluster.make(new MapChange.Copied(split.child(), node)));
      ZoneSet wanted = ZoneSets.wanted(cluster.map, split.parent());
      ZoneSet parent = ownedBy(split.parent()).following(wanted, _ -> Stream.empty());
      owned.put(split.child(), parent.with(parent.forkAskedBy(wanted).orElseThrow().made(true)));
      owned.put(split.parent(), parent.with(parent.forkAskedBy(wanted).orElseThrow().made(false)));
      found(split.child());
    }
    cluster.settle();
    owned.replaceAll(
        (group, share) ->
            share.following(ZoneSets.wanted(cluster.map, group), _ -> Stream.empty()));
  }

  private void found(int group) {
    cluster.make(new MapChange.Moved(group, cluster.map.group(group).assignment().lineup()));
  }

  private ZoneSet ownedBy(int group) {
    return owned.computeIfAbsent(group, _ -> ZoneSets.first(cluster.map, group));
  }

  private static Rehearsal twoSites() {
    Rehearsal cluster = new Rehearsal("......", "aaabbb", 2, 2, 3);
    cluster.map = cluster.map.withLevel(2);
    return cluster;
  }

  private static MapChange move(String site, String... zones) {
    return new MapChange.MoveZones(List.of(zones), site);
  }

  private MapChange noRoom(int node) {
    return new MapChange.NoRoom(
        7, cluster.map.splitOf(7).orElseThrow().version(), new NodeId(node));
  }

  private static MapChange copied(int node) {
    return new MapChange.Copied(7, new NodeId(node));
  }
}

package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.NodeId;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneHandover.State;
import io.viewq.state.zones.ZoneSet;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster that was created with three nodes and no site. */
class NewSitesTest {
  private final Rehearsal cluster = new Rehearsal("...", 2, 3);
  private final Map<Integer, ZoneSet> owned = new HashMap<>();

  @Test
  void aSiteGetsItsGroupsOnceEveryOwnerHasLetGoAndItsNodesRun() throws IOException {
    cluster.make(add("a", 3)).startNodes();
    cede(0, List.of("a-1", "a-2", "a-3"));
    assertThat(cluster.map.sites()).isEmpty();
    assertThat(cluster.map.isSettled()).isFalse();
    assertThat(TopologyJson.unpack(TopologyJson.pack(cluster.map), Topology.class))
        .isEqualTo(cluster.map);

    cede(1, List.of("a-1", "a-2", "a-3"));

    assertThat(cluster.map.directory()).isEqualTo(2);
    assertThat(cluster.map.groupsOf(new NodeId(4))).containsExactly(3, 4, 5, 6, 7, 8, 9, 10);
    assertThat(cluster.map.movesLeft()).isZero();
    assertThat(cluster.map.keptZones()).containsOnlyKeys("a-1", "a-2", "a-3");
  }

  @Test
  void ifAllNodesHaveSitesTheSharedGroupsSpreadToTheNewOne() {
    Rehearsal three = new Rehearsal(".........", "aaabbbccc", 12, 1, 3);
    List<MapChange.Newcomer> nodes =
        Stream.generate(() -> new MapChange.Newcomer(three.newAddress(), "", "d"))
            .limit(3)
            .toList();

    assertThat(three.make(new MapChange.Add(nodes)).map.movesLeft()).isPositive();
  }

  /** The zone "a-b-gone" has lost its only session by the time that the second site comes. */
  @ParameterizedTest
  @CsvSource({"a, a-b", "a-b, a"})
  void theTableLeadsToEachZonesOnlyOwnerWhenOneSiteEnclosesAnother(String first, String second) {
    open(first, List.of("a-old", "a-b-old", "a-b-gone"));
    open(second, List.of("a-old", "a-b-old", "a-b-between", "a-between"));

    for (String name : List.of("", "-old", "-gone", "-between", "-fresh", "x")) {
      for (String zone : List.of("a" + name, "a-b" + name)) {
        assertThat(cluster.map.dataGroups().filter(group -> ownedBy(group).owns(zone)))
            .as(zone)
            .containsExactly(cluster.map.zones().groupOf(zone));
      }
    }
    assertThat(cluster.map.zones().groupOf("a-b-old")).isLessThan(2);
  }

  /** The first nodes go back to before the site, whose own nodes go on with the newer map. */
  @Test
  @KnownIssue("the old map equals that of a cluster that never had the site")
  void aDirectoryThatHasForgottenASiteGivesItsZonesASecondOwner() {
    Topology old = cluster.map;
    open("a", List.of());

    for (int group : old.dataGroups().toArray()) {
      ZoneSet wanted = ZoneSets.wanted(old, group);
      owned.put(group, ZoneSets.first(old, group).following(wanted, _ -> Stream.empty()));
    }

    assertThat(cluster.map.dataGroups().filter(group -> ownedBy(group).owns("a")))
        .containsExactly(old.zones().groupOf("a"), cluster.map.zones().groupOf("a"));
  }

  @Test
  void mostOfAGroupsFoundersCanBeReplacedBeforeItIsFounded() {
    cluster.map = cluster.map.withLevel(2);
    open("a", List.of());

    for (NodeId dead : nodes(4, 5)) {
      cluster.make(new MapChange.Replace(dead, cluster.newAddress())).startNodes();
    }

    assertThat(cluster.map.replicasOf(3)).containsExactlyInAnyOrderElementsOf(nodes(6, 7, 8));
  }

  @Test
  void mistakesAreRefused() {
    assertThatThrownBy(() -> cluster.make(add("a", 2))).hasMessageContaining("needs 3 nodes");
    assertThatThrownBy(() -> cluster.make(add("a-", 3))).hasMessageContaining("cannot name a site");
    cluster.make(add("a", 3));
    assertThatThrownBy(() -> cluster.make(add("a-b", 3))).hasMessageContaining("still being added");
    assertThatThrownBy(() -> cluster.make(new MapChange.Remove(nodes(4))))
        .hasMessageContaining("remove all of them");
    assertThatThrownBy(() -> cluster.make(new MapChange.Drain(nodes(1))))
        .hasMessageContaining("2 nodes would be left");
  }

  @Test
  void aNodeWithAWrongAddressIsReplacedBeforeItGetsAnyGroup() {
    cluster.make(add("a", 3));
    cluster.make(new MapChange.Replace(new NodeId(5), cluster.newAddress())).startNodes();
    cluster.map.dataGroups().forEach(group -> cede(group, List.of()));

    assertThat(cluster.map.replicasOf(3)).containsExactlyInAnyOrderElementsOf(nodes(4, 6, 7));
  }

  @Test
  void aReportFromBeforeASiteWasCalledOffDoesNotCountWhenItIsAddedAgain() {
    cluster.make(add("a", 3));
    ZoneHandover old = new ZoneHandover(cluster.map.version(), State.MADE);
    cluster.make(new MapChange.Remove(nodes(4, 5, 6))).make(add("a", 3));

    cluster.make(new MapChange.Ceded(0, "a", old));

    assertThat(cluster.map.plannedSite("a").orElseThrow().awaited()).containsExactly(0, 1);
  }

  @Test
  void ifOneOwnerDeclinesTheOthersGetTheirZonesBack() {
    cluster.make(add("a", 3));
    ZoneHandover declined = new ZoneHandover(cluster.map.version(), State.DECLINED);
    int owner = cluster.map.zones().groupOf("a");
    cede(owner, List.of());

    cluster.make(new MapChange.Ceded(1 - owner, "a", declined));
    cede(owner, List.of());

    assertThat(cluster.map.nodes()).hasSize(3);
    assertThat(cluster.map.isSettled()).isTrue();
    assertThat(ownedBy(owner).owns("a")).isTrue();
  }

  /** The group would seat a node that the map has forgotten, and so have no replica to spare. */
  @Test
  void aFoundingByAFounderThatHasBeenReplacedSinceIsNotRecorded() {
    cluster.map = cluster.map.withLevel(2);
    open("a", List.of());
    MapChange late = new MapChange.Moved(3, cluster.map.group(3).assignment().lineup());

    cluster.make(new MapChange.Replace(new NodeId(4), cluster.newAddress())).make(late);

    assertThat(cluster.map.showsFounded(3)).isFalse();
  }

  private MapChange add(String site, int count) {
    return new MapChange.Add(
        Stream.generate(() -> new MapChange.Newcomer(cluster.newAddress(), "", site))
            .limit(count)
            .toList());
  }

  private void open(String site, List<String> zonesWithState) {
    cluster.make(add(site, 3)).startNodes();
    cluster.map.dataGroups().forEach(group -> cede(group, zonesWithState));
  }

  private void cede(int group, List<String> zonesWithState) {
    ZoneSet wanted = ZoneSets.wanted(cluster.map, group);
    ZoneSet own = ownedBy(group).following(wanted, _ -> zonesWithState.stream());
    owned.put(group, own);
    own.unreported(wanted)
        .forEach((site, it) -> cluster.make(new MapChange.Ceded(group, site, it)));
  }

  private ZoneSet ownedBy(int group) {
    return owned.getOrDefault(group, ZoneSets.first(cluster.map, group));
  }
}

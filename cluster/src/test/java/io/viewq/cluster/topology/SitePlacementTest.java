package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZoneTable;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SitePlacementTest {
  private final Rehearsal cluster = new Rehearsal(".........", "cccaaabbb", 6, 4, 3);

  @Test
  void sitesGroupsAreNumberedAboveTheDirectoryInTheOrderOfTheirNames() {
    assertThat(cluster.map.directory()).isEqualTo(6);
    assertThat(cluster.map.sites()).extracting(Site::name).containsExactly("a", "b", "c");
    assertThat(cluster.map.sites()).extracting(Site::firstGroup).containsExactly(7, 11, 15);
    assertThat(cluster.map.dataGroups()).hasSize(18).doesNotContain(6);
    assertPlacedBySite(cluster.map);
  }

  @Test
  void aNewNodeTakesItsShareOfItsOwnSiteAndMovesNoOtherSitesGroups() {
    List<Placement> others = cluster.map.groups().subList(11, 19);

    cluster.make(add("a")).settle(SitePlacementTest::assertPlacedBySite);

    assertThat(cluster.map.groupsOf(new NodeId(10))).filteredOn(it -> it > 6).hasSize(3);
    assertThat(cluster.map.groups().subList(11, 19)).isEqualTo(others);
  }

  @Test
  void aSuccessorStaysInItsSite() {
    cluster.make(new MapChange.Replace(new NodeId(4), cluster.newAddress())).settle();

    assertThat(cluster.map.member(new NodeId(10)).site()).isEqualTo("a");
    assertThat(cluster.map.groupsOf(new NodeId(10))).contains(7, 8, 9, 10);
  }

  @Test
  void noChangeLeavesASiteTooFewNodes() {
    for (MapChange change :
        List.of(new MapChange.Drain(nodes(4)), new MapChange.Remove(nodes(4)))) {
      assertThatThrownBy(
              () -> cluster.make(new Proposal(change, /* dryRun= */ false, /* force= */ true)))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("2 nodes would be left in site a");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "d", "A"})
  void aNewNodeNeedsOneOfTheSites(String site) {
    assertThatThrownBy(() -> cluster.make(add(site)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("a, b, c");
  }

  @Test
  void aClusterWithoutSitesTakesNoLoneNodeWithOneAndItsMapDoesNotMentionThem() {
    Rehearsal plain = new Rehearsal("...", 2, 3);

    assertThatThrownBy(() -> plain.make(add("a"))).hasMessageContaining("needs 3 nodes at once");
    assertThat(TopologyJson.MAPPER.writeValueAsString(plain.map)).doesNotContain("site");
  }

  @Test
  void aSitesGroupsAreSpreadOverItsRacks() {
    Rehearsal racked = new Rehearsal("xxyyzzxyz", "aaaaaabbb", 2, 6, 3);

    assertThat(racked.map.outlivesARack(3)).isTrue();
    assertThat(racked.map.outlivesASite(3)).isFalse();
    assertThatThrownBy(() -> racked.make(new MapChange.Drain(nodes(1, 2))))
        .hasMessageContaining("one rack would then hold a majority");
  }

  @Test
  void aMapWithSitesSurvivesItsEncoding() throws IOException {
    assertThat(TopologyJson.unpack(TopologyJson.pack(cluster.map), Topology.class))
        .isEqualTo(cluster.map);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void noSequenceOfChangesTakesAGroupOutOfItsSite(int seed) {
    SplittableRandom dice = new SplittableRandom(seed);
    for (int step = 0; step < 40; step++) {
      List<Member> members = cluster.map.nodes();
      Member member = members.get(dice.nextInt(members.size()));
      List<NodeId> named = List.of(member.node());
      try {
        cluster.make(
            switch (dice.nextInt(7)) {
              case 0, 1 -> add(member.site());
              case 2 -> new MapChange.Drain(named);
              case 3 -> new MapChange.Undrain(named);
              case 4 -> new MapChange.Remove(named);
              case 5 -> new MapChange.Replace(member.node(), cluster.newAddress());
              default -> new MapChange.Rebalance();
            });
      } catch (ConfigException _) {
        continue;
      }
      if (dice.nextBoolean()) {
        cluster.settle(SitePlacementTest::assertPlacedBySite);
      }
    }
    assertPlacedBySite(cluster.settle().map);
  }

  private MapChange add(String site) {
    return new MapChange.Add(List.of(new MapChange.Newcomer(cluster.newAddress(), "", site)));
  }

  private static void assertPlacedBySite(Topology map) {
    ZoneTable zones = map.zones();
    for (int number = 0; number < map.groups().size(); number++) {
      Placement group = map.group(number);
      String site = zones.siteOf(number).orElse("");
      if (site.isEmpty()) {
        assertThat(sitesOf(group.target(), map)).as("group %s", number).doesNotHaveDuplicates();
        assertThat(sitesOf(group.wish(), map)).as("group %s", number).doesNotHaveDuplicates();
      } else {
        assertThat(sitesOf(group.assignment().nodes(), map)).containsOnly(site);
        assertThat(sitesOf(group.target(), map)).containsOnly(site);
      }
    }
  }

  private static List<String> sitesOf(List<NodeId> nodes, Topology map) {
    return nodes.stream().map(node -> map.member(node).site()).toList();
  }
}

package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sites "a" and "b" have three nodes, and "h" has n7 to n11. Groups 2 and 3 are those of "a". */
class StandbysTest {
  private Rehearsal cluster = atLevel(3, "aaabbbhhhhh");

  @Test
  void aStandbyIsStoredAndItsSettingsCanBeChanged() throws IOException {
    cluster.make(add("a", "h", 24, 0));
    assertThat(standbyOf("a").nodes()).hasSize(3).isSubsetOf(nodes(7, 8, 9, 10, 11));
    assertThat(Standbys.groupsOf(cluster.map, "a")).containsExactly(2, 3);
    assertThat(TopologyJson.unpack(TopologyJson.pack(cluster.map), Topology.class))
        .isEqualTo(cluster.map);

    List<NodeId> before = standbyOf("a").nodes();
    cluster.make(add("a", "h", 24, 2)).make(add("a", "h", 8, 0)).settle();
    assertThat(standbyOf("a"))
        .isEqualTo(new Standby("h", 8, before.subList(0, 2), List.of(), List.of()));

    cluster.make(new MapChange.RemoveStandby("a"));
    assertThat(Standbys.sitesOf(cluster.map)).isEmpty();
  }

  @Test
  void aSecondSiteTakesTheNodesThatTheFirstHasLeftFree() {
    cluster.make(add("a", "h", 1, 0)).make(add("b", "h", 1, 2));
    assertThat(standbyOf("b").nodes()).doesNotContainAnyElementsOf(standbyOf("a").nodes());
  }

  @Test
  void mistakesAreRefusedByTheirCause() {
    assertRefused(add("x", "h", 1, 0), "there is no site x");
    assertRefused(add("a", "x", 1, 0), "there is no site x");
    assertRefused(add("a", "a", 1, 0), "would be lost with it");
    assertRefused(add("a", "h", 0, 0), "from 1 to 10000 Mbit/s");
    assertRefused(add("a", "h", 1, 4), "from 1 to 3 replicas");
    assertRefused(new MapChange.RemoveStandby("x"), "there is no site x");
    cluster.make(add("a", "h", 1, 0));
    assertRefused(add("a", "b", 1, 0), "has a standby at h");

    cluster = atLevel(2, "aaabbbhhh");
    assertRefused(add("a", "h", 1, 0), "viewq cluster upgrade");
  }

  @Test
  void ofTwoSitesTheOneWithTheDirectorysMajorityGetsNone() {
    cluster = atLevel(3, "aaahhh");
    long seatsAtA =
        cluster.map.directoryReplicas().stream().filter(nodes(1, 2, 3)::contains).count();
    String major = seatsAtA == 2 ? "a" : "h";
    String minor = seatsAtA == 2 ? "h" : "a";

    assertRefused(add(major, minor, 1, 0), "the directory would not outlive " + major);
    cluster.make(add(minor, major, 1, 0));
  }

  @Test
  void aNodeThatIsRemovedKeepsItsCopiesUntilItsHeirIsFilled() {
    cluster.make(add("a", "h", 1, 1));
    NodeId first = standbyOf("a").nodes().getFirst();

    cluster.make(new MapChange.Remove(List.of(first)));
    for (int round = 0; round < 10; round++) {
      IntStream.range(0, cluster.map.groups().size()).forEach(cluster::grantWish);
      cluster.startNodes();
    }
    NodeId heir = standbyOf("a").nodes().getFirst();
    assertThat(standbyOf("a").keepers()).containsExactly(heir, first);
    assertThat(cluster.map.movesLeft()).isZero();
    assertThat(cluster.map.find(first)).isPresent();
    assertThat(cluster.map.isSettled()).isFalse();

    cluster.make(new MapChange.Filled("a", heir));
    assertThat(standbyOf("a").keepers()).containsExactly(heir);
    assertThat(cluster.map.find(first)).isEmpty();
    assertThat(cluster.map.isSettled()).isTrue();
  }

  @Test
  void keepersThatAreNoLongerWantedStayUntilAllOthersAreFilled() {
    List<NodeId> all = cluster.make(add("a", "h", 1, 0)).map.sites().getFirst().standby().nodes();

    cluster.make(add("a", "h", 1, 2)).make(new MapChange.Filled("a", all.get(0)));
    assertThat(standbyOf("a").keepers()).isEqualTo(all);

    // The first was filled when there was one former keeper, and the second has not been.
    cluster.make(add("a", "h", 1, 1));
    assertThat(standbyOf("a").keepers()).isEqualTo(all);

    cluster.make(new MapChange.Filled("a", all.get(0)));
    assertThat(standbyOf("a").keepers()).containsExactly(all.get(0));
  }

  @Test
  void aMovingZoneHasBothStandbysUntilItHasArrived() {
    cluster.make(add("a", "h", 1, 0)).make(add("b", "h", 1, 0));
    cluster.make(new MapChange.MoveZones(List.of("a-1"), "b"));
    int child = cluster.map.splits().getFirst().child();
    assertThat(Standbys.groupsOf(cluster.map, "a")).doesNotContain(child);

    nodes(1, 2, 3).forEach(node -> cluster.make(new MapChange.Copied(child, node)));
    cluster.make(new MapChange.Moved(child, cluster.map.group(child).assignment().lineup()));
    cluster.settle(
        map -> {
          assertThat(Standbys.groupsOf(map, "a")).contains(child);
          assertThat(Standbys.groupsOf(map, "b")).contains(child);
        });

    assertThat(Standbys.groupsOf(cluster.map, "a")).containsExactly(2, 3);
    assertThat(Standbys.groupsOf(cluster.map, "b")).contains(child);
  }

  @Test
  void theChildOfASharedGroupGetsNone() {
    cluster.make(add("a", "h", 1, 0)).make(new MapChange.Halve(0, 0, 0));
    int child = cluster.map.splits().getFirst().child();
    cluster.map.replicasOf(0).forEach(node -> cluster.make(new MapChange.Copied(child, node)));

    assertThat(cluster.map.replicasOf(child)).containsAnyElementsOf(nodes(1, 2, 3));
    assertThat(Standbys.groupsOf(cluster.map, "a")).containsExactly(2, 3);
  }

  private void assertRefused(MapChange change, String cause) {
    assertThatThrownBy(() -> cluster.make(change))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(cause);
  }

  private Standby standbyOf(String site) {
    return Standbys.of(cluster.map, site).orElseThrow();
  }

  private static MapChange add(String site, String host, int mbit, int replicas) {
    return new MapChange.AddStandby(site, host, mbit, replicas);
  }

  private static Rehearsal atLevel(int level, String sites) {
    Rehearsal cluster = new Rehearsal(".".repeat(sites.length()), sites, 1, 2, 3);
    cluster.map = cluster.map.withLevel(level);
    return cluster;
  }
}

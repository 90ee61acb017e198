package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sites "a" to "d" have three nodes each. Groups 2 and 3 are those of "a", on n1 to n3. */
class SiteChangesTest {
  private static final List<NodeId> OLD = nodes(1, 2, 3);

  private Rehearsal cluster = atLevel(3, "aaabbbcccddd");

  @Test
  void aLostSitesGroupsGetNewSeatsInAnEraThatNoOldReplicaCanReplace() {
    cluster.make(replace("...."));

    assertThat(cluster.map.stayingAt("a")).isEqualTo(nodes(13, 14, 15, 16));
    assertThat(owing()).containsExactly(2, 3);
    assertThat(cluster.map.replicasOf(2)).hasSize(3).isSubsetOf(nodes(13, 14, 15, 16));
    assertRefused(
        new MapChange.Grant(2, /* replaces= */ 0, new EraGrant(1_000, 1)), "has been recovered");
    assertThat(cluster.settle().map.membersOf("a")).hasSize(4);
  }

  @Test
  void theNewNodesMayHaveTheOldAddresses() {
    List<MapChange.Newcomer> heirs =
        OLD.stream()
            .map(it -> new MapChange.Newcomer(cluster.map.member(it).address(), ""))
            .toList();

    cluster.make(new MapChange.ReplaceSite("a", OLD, heirs)).settle();

    assertThat(cluster.map.stayingAt("a")).isEqualTo(nodes(13, 14, 15));
  }

  @Test
  void aGroupThatWasLeavingStaysUntilItIsRecovered() {
    split(new MapChange.MoveZones(List.of("a-dock"), ""));
    cluster.make(new MapChange.MoveZones(List.of("a-dock"), "b"));
    int child = cluster.map.splits().getFirst().child();
    assertThat(cluster.map.group(child).arriving()).isNotEmpty();

    cluster.make(replace("...")).startNodes();

    assertThat(cluster.map.group(child).assignment().nodes()).hasSameElementsAs(nodes(13, 14, 15));
  }

  @Test
  void aSplitWhoseCopiesAreLostIsCalledOff() {
    cluster.make(new MapChange.MoveZones(List.of("a-dock"), ""));

    cluster.make(replace("...")).settle();

    assertThat(cluster.map.splits()).singleElement().matches(GroupSplit::isCalledOff);
    assertThat(cluster.map.membersOf("a")).hasSize(3);
  }

  @Test
  void aRemovedSitesGroupsKeepTheirZonesAndComeBackWithIt() throws IOException {
    split(new MapChange.Halve(2, 0, 1));
    int group = cluster.map.zones().groupOf("a-dock");

    cluster.make(new MapChange.RemoveSite("a", List.of())).settle();

    assertThat(cluster.map.membersOf("a")).isEmpty();
    assertThat(owing()).isEmpty();
    assertThat(cluster.map.zones().groupOf("a-dock")).isEqualTo(group);
    assertThat(cluster.map.zones().siteOf(group)).isEmpty();
    assertThat(TopologyJson.unpack(TopologyJson.pack(cluster.map), Topology.class))
        .isEqualTo(cluster.map);
    assertRefused(new MapChange.MoveZones(List.of("x"), "a"), "there is no site a");
    assertRefused(addAtA(".."), "needs 3 nodes at once");

    cluster.make(addAtA("...")).settle();
    assertThat(cluster.map.dataGroups().filter(it -> cluster.map.siteOf(it).equals("a")))
        .hasSize(3)
        .allMatch(it -> cluster.map.stayingAt("a").containsAll(cluster.map.replicasOf(it)));
  }

  @Test
  void aSiteThatDiesWhileItIsBeingRemovedCanStillBeGivenUp() {
    cluster.make(new MapChange.RemoveSite("a", List.of()));

    cluster.make(new MapChange.RemoveSite("a", List.of(0, 2, 3)));

    assertThat(owing()).containsExactly(2, 3);
    assertThat(cluster.map.replicasOf(2)).doesNotContainAnyElementsOf(OLD);
  }

  @Test
  void mistakesAreRefusedByTheirCause() {
    assertRefused(replace(".."), "at least 3 new nodes");
    assertRefused(
        new MapChange.ReplaceSite("a", nodes(1), cluster.newcomers("...")), "[n1, n2, n3]");
    assertRefused(new MapChange.RemoveSite("x", List.of()), "there is no site x");
    cluster.make(new MapChange.AddStandby("b", "a", 1, 0));
    assertRefused(new MapChange.RemoveSite("a", List.of()), "keeps the standby of b");
    assertRefused(new MapChange.RemoveSite("b", List.of(0)), "the last copies of its tasks");

    cluster = atLevel(3, "aaabbbccc");
    assertRefused(new MapChange.RemoveSite("a", List.of()), "one site would then hold a majority");
    cluster = atLevel(3, "aaa");
    assertRefused(new MapChange.RemoveSite("a", List.of()), "add another site first");
    cluster = atLevel(2, "aaabbbcccddd");
    assertRefused(new MapChange.RemoveSite("a", List.of()), "viewq cluster upgrade");
    assertRefused(replace("..."), "viewq cluster upgrade");
  }

  private void split(MapChange change) {
    GroupSplit split = cluster.make(change).map.splits().getFirst();
    OLD.forEach(node -> cluster.make(new MapChange.Copied(split.child(), node)));
    cluster
        .make(
            new MapChange.Moved(
                split.child(), cluster.map.group(split.child()).assignment().lineup()))
        .settle();
  }

  private MapChange replace(String racks) {
    return new MapChange.ReplaceSite("a", OLD, cluster.newcomers(racks));
  }

  private MapChange addAtA(String racks) {
    return new MapChange.Add(
        cluster.newcomers(racks).stream()
            .map(it -> new MapChange.Newcomer(it.address(), "", "a"))
            .toList());
  }

  private List<Integer> owing() {
    return cluster.map.dataGroups().filter(it -> cluster.map.group(it).owesEra()).boxed().toList();
  }

  private void assertRefused(MapChange change, String cause) {
    assertThatThrownBy(() -> cluster.make(change))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(cause);
  }

  private static Rehearsal atLevel(int level, String sites) {
    Rehearsal cluster = new Rehearsal(".".repeat(sites.length()), sites, 1, 2, 3);
    cluster.map = cluster.map.withLevel(level);
    return cluster;
  }
}

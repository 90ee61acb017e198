package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZoneChoice;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group 0 has given up the zones "a" and then "b", in splits that the directory has forgotten. */
class ForgottenSplitsTest {
  private static final int DIRECTORY = 1;
  private static final ZoneSet OWNED = ZoneSet.ALL.with(split(10, "a")).with(split(20, "b"));

  private final Rehearsal cluster = new Rehearsal("...", 1, 3);

  @BeforeEach
  void recoverTheDirectory() {
    cluster.map =
        DirectoryRecovery.firstMap(cluster.map.withLevel(3), recovered(DIRECTORY, 5), List.of())
            .withVersion(5_000);
  }

  @Test
  void theyComeBackOldestFirstAndEachOwesAnEraAboveItsParents() throws IOException {
    cluster.make(new MapChange.Moved(0, recovered(0, 70)));

    cluster.make(report(70)).make(report(70));

    Topology map = cluster.map;
    assertThat(List.of("a", "b", "c")).map(map.zones()::groupOf).containsExactly(2, 3, 0);
    assertThat(ForgottenSplits.reportOn(map, 0, 70, OWNED)).isEmpty();
    assertThat(OWNED.isBehind(ZoneSets.wanted(map, 0))).isFalse();
    assertThat(map.replicasOf(2)).isEqualTo(map.replicasOf(0));
    assertThat(map.group(2).owesEra()).isTrue();
    assertThat(map.group(2).leastEra()).isGreaterThan(70);
    assertThat(TopologyJson.unpack(TopologyJson.pack(map), Topology.class)).isEqualTo(map);
  }

  @Test
  void aParentIsASecondOwnerOnlyIfItHasServedInAnEraAfterTheSplit() {
    cluster.map = cluster.map.withLevel(4);
    cluster.make(new MapChange.Moved(0, recovered(0, 70))).make(new MapChange.Halve(0, 0, 0));
    long split = cluster.map.splits().getFirst().version();
    assertThat(DirectoryRecovery.mayHaveServedAfter(cluster.map, split, 90)).isFalse();

    Topology map =
        DirectoryRecovery.firstMap(cluster.map, recovered(DIRECTORY, 80), List.of())
            .withVersion(80_000);

    assertThat(DirectoryRecovery.mayHaveServedAfter(map, split, 70)).isFalse();
    assertThat(DirectoryRecovery.mayHaveServedAfter(map, split, 90)).isTrue();
  }

  @Test
  void itWaitsForNodesOnWhichTheChildMayBeServing() {
    cluster.map = UnheardNodes.marking(cluster.map, nodes(3));
    assertNotTaken(report(0), "has not heard from [n3]");

    cluster.make(new MapChange.Started(new NodeId(3))).make(report(0));

    assertThat(cluster.map.decidedSplits()).hasSize(1);
  }

  @Test
  void aReplicaThatARecoveryHasLeftOutIsNotBelieved() {
    cluster.make(new MapChange.Moved(0, recovered(0, 70)));

    assertNotTaken(report(0), "recovered without this replica");
  }

  @Test
  void noMapThatAnEarlierReleaseMayReadGetsOne() {
    cluster.map = cluster.map.withLevel(2);

    assertNotTaken(report(0), "level 3");
  }

  @Test
  void aMapThatOnlyLagsHasForgottenNothing() {
    assertThat(ForgottenSplits.reportOn(cluster.map, 0, 0, ZoneSet.ALL.with(split(5_001, "a"))))
        .isEmpty();
  }

  private void assertNotTaken(MapChange.Forked report, String reason) {
    assertThat(ForgottenSplits.obstacle(cluster.map, report).orElseThrow()).contains(reason);
    assertThat(cluster.make(report).map.splits()).isEmpty();
  }

  private MapChange.Forked report(long era) {
    return ForgottenSplits.reportOn(cluster.map, 0, era, OWNED).orElseThrow();
  }

  private Lineup recovered(int group, long era) {
    return cluster.map.group(group).assignment().lineup().recoveredIn(Epoch.firstOf(era, 0));
  }

  private static ZoneSplit split(long version, String zone) {
    return new ZoneSplit(version, new ZoneChoice(List.of(zone), 0), /* isChild= */ false, 0);
  }
}

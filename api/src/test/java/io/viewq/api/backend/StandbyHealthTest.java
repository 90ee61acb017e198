package io.viewq.api.backend;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.StandbyHealth.State;
import io.viewq.api.backend.StandbyHealth.Word;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.group.copy.Copy;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The site "a" has the groups 2 and 3, and its standby has two keepers at "h". */
final class StandbyHealthTest {
  private static final Word SILENT = new Word(List.of(), "not answering");

  private final Topology map = mapWithAStandby();

  @Test
  void theLagIsThatOfTheWorstGroupsBestCopy() {
    StandbyHealth health =
        judge(said(whole(2, 900), whole(3, 100)), said(whole(2, 300), whole(3, 9_000)));

    assertThat(health.state()).isEqualTo(State.CURRENT);
    assertThat(health.lagMs()).isEqualTo(300);
    assertThat(health.keepers())
        .map(StandbyHealth.Keeper::state)
        .containsExactly(State.CURRENT, State.BEHIND);
  }

  @Test
  void aCopyThatHasJustBegunDoesNotHideTheLagOfAWholeOne() {
    StandbyHealth health =
        judge(said(whole(2, 60_000), whole(3, 60_000)), said(empty(2), empty(3)));

    assertThat(health.state()).isEqualTo(State.BEHIND);
    assertThat(health.lagMs()).isEqualTo(60_000);
  }

  @Test
  void thereIsNoLagIfNoKeeperKnowsThatOfSomeGroup() {
    Word rebooted = said(whole(2, 100), whole(3, Copy.UNKNOWN_LAG_MILLIS));

    assertThat(judge(rebooted, SILENT).state()).isEqualTo(State.BEHIND);
    assertThat(judge(rebooted, SILENT).lagMs()).isNull();
    assertThat(judge(rebooted, said(whole(3, 300))).lagMs()).isEqualTo(300);
  }

  @Test
  void aGroupOfWhichNoKeeperSpeaksIsMissing() {
    StandbyHealth health = judge(said(whole(2, 100)), SILENT);

    assertThat(health.state()).isEqualTo(State.COPYING);
    assertThat(health.wholeGroups()).isOne();
    assertThat(health.keepers().getLast().problem()).isEqualTo("not answering");
  }

  @Test
  void itIsStoppedOnlyIfNoCopyOfSomeGroupCanGetOn() {
    Word full =
        said(whole(2, 100), new CopyState("a", 3, 1, 100, true, false, "its disk is full", 0));

    assertThat(judge(full, said(whole(2, 100), whole(3, 100))).state()).isEqualTo(State.CURRENT);
    assertThat(judge(full, SILENT).state()).isEqualTo(State.STOPPED);
  }

  @Test
  void nothingIsKnownWithoutAnAnswer() {
    StandbyHealth health = judge(SILENT, SILENT);

    assertThat(health.state()).isEqualTo(State.UNKNOWN);
    assertThat(health.lagMs()).isNull();
  }

  private StandbyHealth judge(Word... words) {
    List<NodeId> keepers = Standbys.of(map, "a").orElseThrow().keepers();
    return StandbyHealth.allIn(map, node -> words[keepers.indexOf(node)]).getFirst();
  }

  private static Word said(CopyState... copies) {
    return new Word(List.of(copies), "");
  }

  private static CopyState whole(int group, long lagMillis) {
    return new CopyState(
        "a", group, 1, lagMillis, /* isWhole= */ true, /* isCopying= */ false, "", 0);
  }

  private static CopyState empty(int group) {
    return new CopyState("a", group, 0, 10, /* isWhole= */ false, /* isCopying= */ false, "", 0);
  }

  private static Topology mapWithAStandby() {
    Duration window = Duration.ofMinutes(10);
    FirstSites sites = new FirstSites(List.of("a", "a", "a", "b", "b", "b", "h", "h", "h"));
    ClusterConfig cluster =
        new ClusterConfig(
            1,
            IntStream.range(0, 9).mapToObj(node -> new Address("host" + node, 7400)).toList(),
            /* groups= */ 1,
            /* siteGroups= */ 2,
            /* replicas= */ 3,
            window,
            window,
            window,
            Protection.SECURE,
            new Origin.Founding(
                List.of(), sites, /* restored= */ false, 0, /* mayHaveServed= */ false));
    MapChange add = new MapChange.AddStandby("a", "h", /* mbit= */ 1, /* replicas= */ 2);
    return new Editor(cluster).apply(Topology.of(cluster).withLevel(3), Proposal.of(add));
  }
}

package io.viewq.node.host;

import static io.viewq.node.host.ArrivalWatch.FIRST_CALL_MILLIS;
import static io.viewq.node.host.ArrivalWatch.OUT_OF_REACH_MILLIS;
import static io.viewq.node.host.ArrivalWatch.SILENCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ArrivalWatchTest {
  private static final NodeId HEIR = new NodeId(4);

  private final Set<NodeId> trusted = new HashSet<>();
  private final ArrivalWatch watch = new ArrivalWatch(HEIR, trusted::contains);
  private Editor editor;
  private Topology map;
  private boolean hasSequencer;
  private boolean hasData;
  private boolean isBlocked;

  @Test
  void aGroupThatNeverCallsLosesItsTurnSoon() {
    replaceANodeOf(4);

    assertThat(isReportedAt(0)).isFalse();
    assertThat(isReportedAt(FIRST_CALL_MILLIS - 1)).isFalse();
    assertThat(isReportedAt(FIRST_CALL_MILLIS)).isTrue();
  }

  @Test
  void aGroupWhoseMajorityRunsMayBeOnlySlowAndGetsLonger() {
    replaceANodeOf(4);
    assertThat(isReportedAt(0)).isFalse();
    trusted.addAll(List.of(new NodeId(1), new NodeId(2)));
    assertThat(isReportedAt(FIRST_CALL_MILLIS)).isFalse();

    trusted.clear();
    assertThat(isReportedAt(SILENCE_MILLIS - 1)).as("after a stall of their disks").isFalse();
    assertThat(isReportedAt(SILENCE_MILLIS)).isTrue();
  }

  @Test
  void aMinorityThatRunsEarnsNoLongerWait() {
    replaceANodeOf(4);
    trusted.addAll(List.of(new NodeId(1), HEIR));

    assertThat(isReportedAt(0)).isFalse();
    assertThat(isReportedAt(FIRST_CALL_MILLIS)).isTrue();
  }

  @Test
  void aGroupThatServesButCannotReachThisNodeKeepsItsTurnForLong() {
    replaceANodeOf(4);
    trusted.addAll(List.of(new NodeId(1), new NodeId(2)));
    assertThat(isReportedAt(0)).isFalse();
    takeTheMoveUp();

    assertThat(isReportedAt(OUT_OF_REACH_MILLIS - 1)).isFalse();
    assertThat(isReportedAt(OUT_OF_REACH_MILLIS)).isTrue();
  }

  @Test
  void alsoIfThisNodeHearsFewOfItsNodes() {
    replaceANodeOf(4);
    trusted.add(new NodeId(1));
    assertThat(isReportedAt(0)).isFalse();
    takeTheMoveUp();

    assertThat(isReportedAt(OUT_OF_REACH_MILLIS - 1)).isFalse();
    assertThat(isReportedAt(OUT_OF_REACH_MILLIS)).isTrue();
  }

  @Test
  void oneThatTookItsMoveUpBeforeThisNodeRestartedDoesNotIfItsMajorityIsGone() {
    replaceANodeOf(4);
    takeTheMoveUp();
    trusted.add(new NodeId(1));

    assertThat(isReportedAt(0)).isFalse();
    assertThat(isReportedAt(FIRST_CALL_MILLIS)).isTrue();
  }

  @Test
  void aGroupWhoseNodesRunWithoutTheirDataLosesItsTurnSoon() {
    isBlocked = true;
    replaceANodeOf(4);
    trusted.addAll(List.of(new NodeId(1), new NodeId(2)));

    assertThat(isReportedAt(0)).isFalse();
    assertThat(isReportedAt(2 * FIRST_CALL_MILLIS)).isTrue();
  }

  @Test
  void aCopyUnderWayOutlastsAFailover() {
    replaceANodeOf(4);
    takeTheMoveUp();
    hasSequencer = true;
    assertThat(isReportedAt(0)).isFalse();
    assertThat(isReportedAt(SILENCE_MILLIS)).isFalse();

    hasSequencer = false;
    assertThat(isReportedAt(2 * SILENCE_MILLIS - 1)).isFalse();
    assertThat(isReportedAt(2 * SILENCE_MILLIS)).isTrue();
  }

  @Test
  void aGroupKeepsATurnThatNoOtherWants() {
    replaceANodeOf(1);

    assertThat(isReportedAt(0)).isFalse();
    assertThat(isReportedAt(SILENCE_MILLIS)).isFalse();
  }

  @Test
  void noWholeCopyIsGivenUp() {
    replaceANodeOf(4);
    hasData = true;
    assertThat(isReportedAt(0)).isFalse();
    assertThat(isReportedAt(SILENCE_MILLIS)).isFalse();

    Assignment moving = map.group(0).assignment();
    make(new MapChange.Moved(0, moving.lineup().heeding(moving.wish()).enlisting(HEIR)));
    assertThat(isReportedAt(SILENCE_MILLIS)).isTrue();
    make(new MapChange.Stalled(0, moving.wish().version()));
    assertThat(map.groupsOf(HEIR)).containsExactly(0, 1, 2);
  }

  private boolean isReportedAt(long millis) {
    return watch.check(map, 0, hasSequencer, hasData, isBlocked, millis).isPresent();
  }

  private void takeTheMoveUp() {
    Assignment moving = map.group(0).assignment();
    make(new MapChange.Moved(0, moving.lineup().heeding(moving.wish())));
  }

  private void replaceANodeOf(int groups) {
    ClusterConfig cluster = TestClusters.cluster(3, groups, 3);
    editor = new Editor(cluster);
    map = Topology.of(cluster);
    for (int group = 0; group <= groups; group++) {
      make(new MapChange.Moved(group, map.group(group).assignment().lineup()));
    }
    make(new MapChange.Replace(new NodeId(3), new Address("127.0.0.9", 17_400)));
    make(new MapChange.Started(HEIR));
  }

  private void make(MapChange change) {
    map = Editor.publish(editor.apply(map, Proposal.of(change)));
  }
}

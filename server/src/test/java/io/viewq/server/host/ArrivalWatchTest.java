package io.viewq.server.host;

import static io.viewq.server.host.ArrivalWatch.FIRST_CALL_MILLIS;
import static io.viewq.server.host.ArrivalWatch.SILENCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import io.viewq.server.TestClusters;
import io.viewq.server.config.Address;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Editor;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ArrivalWatchTest {
  private static final NodeId HEIR = new NodeId(4);

  private final ArrivalWatch watch = new ArrivalWatch(HEIR);
  private Editor editor;
  private Topology map;
  private boolean hasSequencer;
  private boolean hasData;

  @Test
  void aGroupThatNeverCallsLosesItsTurnSoon() {
    replaceANodeOf(4);

    assertThat(isReportedAt(0)).isFalse();
    assertThat(isReportedAt(FIRST_CALL_MILLIS - 1)).isFalse();
    assertThat(isReportedAt(FIRST_CALL_MILLIS)).isTrue();
  }

  @ExpectedToFail(value = "each turn has the same time", withExceptions = AssertionError.class)
  @Test
  void aGroupThatHasShownItselfToBeOnlySlowGetsLonger() {
    replaceANodeOf(4);
    assertThat(isReportedAt(0)).isFalse();
    for (int group : List.of(0, 1)) {
      make(new Change.Stalled(group, map.group(group).assignment().wish().version()));
      Assignment calledOff = map.group(group).assignment();
      make(new Change.Moved(group, calledOff.lineup().heeding(calledOff.wish())));
    }

    assertThat(isReportedAt(FIRST_CALL_MILLIS)).isFalse();
    assertThat(isReportedAt(2 * FIRST_CALL_MILLIS)).isFalse();
  }

  @Test
  void aCopyUnderWayOutlastsAFailover() {
    replaceANodeOf(4);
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
    make(new Change.Moved(0, moving.lineup().heeding(moving.wish()).enlisting(HEIR)));
    assertThat(isReportedAt(SILENCE_MILLIS)).isTrue();
    make(new Change.Stalled(0, moving.wish().version()));
    assertThat(map.groupsOf(HEIR)).containsExactly(0, 1, 2);
  }

  private boolean isReportedAt(long millis) {
    return watch.check(map, 0, hasSequencer, hasData, millis).isPresent();
  }

  private void replaceANodeOf(int groups) {
    ClusterConfig cluster = TestClusters.cluster(3, groups, 3);
    editor = new Editor(cluster);
    map = Topology.of(cluster);
    for (int group = 0; group <= groups; group++) {
      make(new Change.Moved(group, map.group(group).assignment().lineup()));
    }
    make(new Change.Replace(new NodeId(3), new Address("127.0.0.9", 17_400)));
    make(new Change.Started(HEIR));
  }

  private void make(Change change) {
    map = Editor.publish(editor.apply(map, Proposal.of(change)));
  }
}

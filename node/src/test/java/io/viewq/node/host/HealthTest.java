package io.viewq.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Health;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.LinkReport;
import io.viewq.group.detector.Milestone;
import io.viewq.group.detector.StallWatch;
import io.viewq.group.detector.Waits;
import io.viewq.loop.IoLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthTest {
  @Test
  void aNeighbourHasNotFailedMerelyForBeingUnheardOf() {
    NodeId peer = new NodeId(2);
    List<Throwable> failures = new ArrayList<>();
    try (IoLoop loop = new IoLoop("unstarted", failures::add)) {
      NodeSuspicions suspicions = new NodeSuspicions(new NodeId(1), loop, _ -> {});
      suspicions.setNeighbours(Set.of(peer), Set.of(peer));
      assertThat(suspicions.isSuspected(peer)).isTrue();
      assertThat(suspicions.hasFailed(peer)).isFalse();

      suspicions.linkOpened(peer);
      suspicions.acquit(peer);
      suspicions.accuse(peer, "went silent");
      assertThat(suspicions.hasFailed(peer)).isTrue();
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void aNeighbourThatIsBehindCountsOnlyWhileItIsTrusted() {
    NodeId peer = new NodeId(2);
    List<Throwable> failures = new ArrayList<>();
    try (IoLoop loop = new IoLoop("unstarted", failures::add)) {
      NodeSuspicions suspicions = new NodeSuspicions(new NodeId(1), loop, _ -> {});
      suspicions.setNeighbours(Set.of(peer), Set.of(peer));
      suspicions.linkOpened(peer);
      suspicions.acquit(peer);
      assertThat(suspicions.isAnyBehind(_ -> true)).isFalse();

      suspicions.setHealth(
          peer, new Health(false, false, false, 0, /* behind= */ true, /* starved= */ false));
      assertThat(suspicions.isAnyBehind(_ -> true)).isTrue();

      suspicions.accuse(peer, "went silent");
      assertThat(suspicions.isAnyBehind(_ -> true)).isFalse();
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void onlyWorkWithoutProgressIsAStall() {
    AtomicLong progress = new AtomicLong();
    AtomicBoolean hasWork = new AtomicBoolean();
    StallWatch watch = DetectorThread.watch("it", 1, progress::get, hasWork::get);
    assertThat(isStuckAfter(3 * StallWatch.STALL_TICKS, watch)).isFalse();

    hasWork.set(true);
    for (int slowStep = 0; slowStep < 3; slowStep++) {
      assertThat(isStuckAfter(StallWatch.STALL_TICKS - 1, watch)).isFalse();
      progress.incrementAndGet();
    }
    assertThat(isStuckAfter(StallWatch.STALL_TICKS + 1, watch)).isTrue();

    progress.incrementAndGet();
    assertThat(watch.tick()).isFalse();
  }

  /** Each letter is a replica: Good, Low on disk space, or Suspected. */
  @ParameterizedTest
  @CsvSource({"GGGGG,false", "GGGLL,false", "GGLLL,true", "GGLSS,true", "GGSSS,false", "GGL,false"})
  void enqueuesAreRefusedWhenAMajorityNeedsALowDisk(String states, boolean isThreatened) {
    List<NodeId> roster = IntStream.range(0, states.length()).mapToObj(NodeId::new).toList();
    assertThat(
            DiskGuard.isMajorityThreatened(
                roster,
                node -> states.charAt(node.number()) == 'S',
                node -> states.charAt(node.number()) == 'L'))
        .isEqualTo(isThreatened);
  }

  /** Each letter is a node: a Member, Low on disk space, Suspected, or Catching up. */
  @ParameterizedTest
  @CsvSource({"MMM,false", "MMC,false", "MML,true", "MMMLS,true", "MMLC,false", "MMMLC,false"})
  void aLowDiskCostsNoReplicaWithRoomItsReprieve(String states, boolean isForgone) {
    List<NodeId> nodes = IntStream.range(0, states.length()).mapToObj(NodeId::new).toList();
    assertThat(
            DiskGuard.isHeldUpOnlyByALowDisk(
                nodes,
                nodes.stream().filter(node -> states.charAt(node.number()) == 'M').toList(),
                node -> states.charAt(node.number()) == 'S',
                node -> states.charAt(node.number()) == 'L'))
        .isEqualTo(isForgone);
  }

  /** Each character is a replica: its shortage, or S if it is suspected. */
  @ParameterizedTest
  @CsvSource({"00099,0", "01299,2", "0129S,2", "012SS,2", "019SS,9", "00SSS,0", "370,3"})
  void aGroupIsAsShortOfSpaceAsItsRoomiestMajority(String states, int shortage) {
    List<NodeId> roster = IntStream.range(0, states.length()).mapToObj(NodeId::new).toList();

    assertThat(
            DiskGuard.shortageOfMajority(
                roster,
                node -> states.charAt(node.number()) == 'S',
                node -> Math.max(0, Character.digit(states.charAt(node.number()), 10))))
        .isEqualTo(shortage);
  }

  @Test
  void aHeartbeatCarriesTheGreatestShortage() {
    Heartbeat sent =
        new Heartbeat(
            new Milestone(1, 2, 3),
            4,
            5,
            true,
            true,
            new Health(false, true, false, 15, true, true),
            new Milestone(6, 7, 8),
            new LinkReport((short) 13),
            new Waits(9, Map.of(3, 10, 700, Waits.UNBOUNDED_MILLIS)));

    assertThat(Heartbeat.decode(ByteBuffer.wrap(sent.encode()))).isEqualTo(sent);
  }

  private static boolean isStuckAfter(int ticks, StallWatch watch) {
    boolean isStuck = false;
    for (int i = 0; i < ticks; i++) {
      isStuck = watch.tick();
    }
    return isStuck;
  }
}

package io.viewq.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.detector.StallWatch;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthTest {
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

  private static boolean isStuckAfter(int ticks, StallWatch watch) {
    boolean isStuck = false;
    for (int i = 0; i < ticks; i++) {
      isStuck = watch.tick();
    }
    return isStuck;
  }
}

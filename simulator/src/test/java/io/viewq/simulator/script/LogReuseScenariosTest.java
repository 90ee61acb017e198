package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.disk.SimulatedDisk;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The log's soft budget is far larger than what it needs while every replica keeps up. */
final class LogReuseScenariosTest extends DeviceStory {
  private static final int SEGMENT_BYTES = 16 << 10;
  private static final LogLimits LIMITS =
      new LogLimits(SEGMENT_BYTES, SEGMENT_BYTES, 4 << 20, 8 << 20, SEGMENT_BYTES, 600_000);

  LogReuseScenariosTest() {
    super(new Setup(5, 1, Tuning.DEFAULT, LIMITS, 600_000, 1 << 20, 1_000, 200, 500));
  }

  @Test
  void theLogStaysSmallUntilAReplicaIsAwayAndThenKeepsAllThatItMisses() {
    story.runFor(Duration.ofSeconds(11));
    fillSlowly();
    assertThat(usedBytes(A)).isLessThan(8L * SEGMENT_BYTES);
    assertThat(usedBytes(B)).isLessThan(8L * SEGMENT_BYTES);

    story.crash(C);
    fillSlowly();
    story.start(C);
    story.runUntil("C has caught up", () -> story.isReady(C));

    assertThat(snapshotsInstalledOn(C)).isEmpty();
    story.finish();
  }

  private long usedBytes(NodeId node) {
    SimulatedDisk disk = story.node(node).disk();
    return disk.totalBytes() - disk.freeBytes();
  }

  private void fillSlowly() {
    for (int i = 0; i < 30; i++) {
      fill(A, 8);
      story.runFor(Duration.ofMillis(500));
    }
  }
}

package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.disk.SimulatedDisk;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Two groups share each node's log. The second is never used. */
final class PinnedLogScenariosTest extends DeviceStory {
  private static final Setup PLAIN = Setup.plain(5);

  PinnedLogScenariosTest() {
    super(
        new Setup(
            5,
            2,
            PLAIN.tuning(),
            PLAIN.logLimits(),
            PLAIN.retryWindowMillis(),
            PLAIN.cacheBytes(),
            PLAIN.saveMillis(),
            PLAIN.linkMicros(),
            PLAIN.syncMicros()));
  }

  @Test
  void neitherOldTasksNorAQuietGroupPinTheLog() {
    succeed(
        manager,
        A,
        Verbs.configure(Configure.newBuilder().setQueue(Queues.PICK).setMaxAttempts(1)));
    hold("overdue", Duration.ofMillis(100));
    succeed(robot, A, Verbs.requeue(hold("dead", Duration.ofHours(1))));
    long dayMillis = Duration.ofDays(1).toMillis();
    succeed(manager, A, Verbs.enqueue(Queues.PICK, Verbs.task("delayed").setDelayMs(dayMillis)));
    story.runFor(Duration.ofSeconds(1));
    assertOldTasksAreIntact();
    Checkpoint quiet = story.node(A).delivered(1);

    LogLimits limits = PLAIN.logLimits();
    fill(A, (int) (8 * limits.softBytes() / KIBIBYTE));
    story.runFor(Duration.ofSeconds(2));

    assertThat(story.node(A).delivered(1)).isEqualTo(quiet);
    for (NodeId node : ALL) {
      SimulatedDisk disk = story.node(node).disk();
      // Besides the budget, there are the next segment, one that waits to be recycled, and a sector
      // each for the identity and the count of syncs.
      assertThat(disk.totalBytes() - disk.freeBytes())
          .isLessThan(limits.softBytes() + 2L * limits.segmentBytes() + 3 * KIBIBYTE / 2);
    }
    coldStartAfter(Duration.ZERO);
    assertOldTasksAreIntact();
    story.finish();
  }

  private void assertOldTasksAreIntact() {
    assertThat(story.stateOf("overdue", B)).isEqualTo(TaskState.OVERDUE);
    assertThat(story.stateOf("dead", C)).isEqualTo(TaskState.DEAD);
    assertThat(story.stateOf("delayed", D)).isEqualTo(TaskState.DELAYED);
  }
}

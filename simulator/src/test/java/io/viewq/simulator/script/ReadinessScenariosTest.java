package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.protocol.wire.TaskState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ReadinessScenariosTest {
  private final Scenario story = Scenario.ofFive();

  /** Whoever replaces disks one by one takes "ready" as leave to wipe the next. */
  @Test
  void aRebuiltReplicaIsNotReadyWhileACrashWouldUndoItsAdmission() {
    story.await(story.openSession("device").enqueue(A, "x"));
    story.wipe(C);
    story.start(C);
    story.awaitSent("C's admission is ordered", packets().to(C).carrying(View.Cause.JOINED));
    story.node(C).setDiskStalled(true);

    story.runFor(Duration.ofMillis(500));
    assertThat(story.node(C).status(0).role()).isEqualTo(Status.Role.FOLLOWER);
    assertThat(story.node(C).status(0).serving()).isTrue();
    assertThat(story.isReady(C)).isFalse();

    story.node(C).setDiskStalled(false);
    story.runUntil("C is ready", () -> story.isReady(C));
    story.crash(A, B, C);
    story.start(C);
    story.awaitView(C, D, E);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }
}

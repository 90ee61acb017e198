package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Incarnation;
import io.viewq.group.View.Cause;
import io.viewq.protocol.wire.TaskState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A replica gives up its data for lack of space, though its group has not moved. */
final class WithdrawalScenariosTest extends DeviceStory {
  @Test
  void aReplicaThatMayBeNeededForAnEntryKeepsItsData() {
    enqueue(A, "x");
    story.runFor(Duration.ofSeconds(1));

    assertThat(story.node(A).withdraw(0)).as("the sequencer").isFalse();
    assertThat(story.node(C).withdraw(0)).as("a follower that holds everything").isFalse();
    story.finish();
  }

  @Test
  void aReplicaThatTheGroupHasLeftBehindComesBackAsABlankOne() {
    Incarnation before = story.views().getLast().roster().incarnationOf(C);
    enqueue(A, "x");
    story.node(C).setDiskStalled(true);
    enqueue(A, "y");
    story.runFor(Duration.ofSeconds(1));

    assertThat(story.node(C).withdraw(0)).isTrue();
    story.node(C).setDiskStalled(false);
    story.runUntil("it is admitted anew", () -> story.views().getLast().cause() == Cause.JOINED);
    story.runUntil("it votes", () -> story.isReady(C));
    assertThat(story.views().getLast().roster().incarnationOf(C)).isNotEqualTo(before);

    story.crash(A, B);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    assertThat(story.stateOf("y", C)).isEqualTo(TaskState.READY);
    story.finish();
  }
}

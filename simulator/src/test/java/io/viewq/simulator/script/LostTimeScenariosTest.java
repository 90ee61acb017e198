package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Tuning;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The only replica that has an epoch's clock has set it by a message that was seconds late. */
final class LostTimeScenariosTest extends DeviceStory {
  private static final int WINDOW_BYTES = 8 * KIBIBYTE;

  LostTimeScenariosTest() {
    super(Setup.plain(3).with(new Tuning(KIBIBYTE, WINDOW_BYTES, WINDOW_BYTES)));
  }

  @Test
  void aCopyThatWasGivenUpStillExpires() {
    loseWhileAIsCutOff(Duration.ofSeconds(7), () -> enqueueAtA(Verbs.task("x")));

    assertThat(story.stateOf("x", C)).isNotEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void soDoThoseThatWaitedBehindAFullWindow() {
    loseWhileAIsCutOff(
        Duration.ofSeconds(7),
        () -> {
          enqueueAtA(Verbs.task("large", WINDOW_BYTES));
          story.runFor(Duration.ofMillis(5));
          story.send(robot.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("behind"))), A);
        });

    enqueue(A, "later");
    assertThat(story.stateOf("large", C)).isNotEqualTo(TaskState.READY);
    assertThat(story.stateOf("behind", C)).isNotEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aCopyWithTimeLeftIsApplied() {
    loseWhileAIsCutOff(Duration.ofSeconds(1), () -> enqueueAtA(Verbs.task("x")));

    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  private void enqueueAtA(NewTask.Builder task) {
    story.send(manager.prepare(Verbs.enqueue(Queues.PICK, task)), A);
  }

  private void loseWhileAIsCutOff(Duration time, Runnable requests) {
    Interception late = story.intercept(packets().from(B).to(C).of(Message.Append.class));
    story.partition(A);
    requests.run();
    story.runUntil("B takes over", late::hasCaught);
    story.crash(B);
    story.runFor(time);

    late.release();
    story.runFor(Duration.ofMillis(50));
    story.mend();
    story.runFor(Duration.ofSeconds(3));
  }
}

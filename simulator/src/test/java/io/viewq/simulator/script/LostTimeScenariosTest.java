package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.message.Message;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only replica that has an epoch's clock has set it by a message that was seconds late. */
final class LostTimeScenariosTest extends DeviceStory {
  LostTimeScenariosTest() {
    super(Setup.plain(3));
  }

  @Test
  @ExpectedToFail(
      value = "the flush loses the time for which the message was late",
      withExceptions = AssertionError.class)
  void aCopyThatWasGivenUpStillExpires() {
    Interception late = story.intercept(packets().from(B).to(C).of(Message.Append.class));
    story.partition(A);
    story.send(manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("x"))), A);
    story.runUntil("B takes over", late::hasCaught);
    story.crash(B);
    story.runFor(Duration.ofSeconds(7));

    late.release();
    story.runFor(Duration.ofMillis(50));
    story.mend();
    story.runFor(Duration.ofSeconds(3));

    assertThat(story.stateOf("x", C)).isNotEqualTo(TaskState.READY);
  }
}

package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Operation;
import org.junit.jupiter.api.Test;

/** A client asks what became of an operation whose only copy is still on its way. */
final class ResolveScenariosTest extends DeviceStory {
  @Test
  void anOriginalThatArrivesAfterItWasRuledOutDoesNothing() {
    Operation enqueue = manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("x")));

    Reply verdict = story.resolve(enqueue, B).await();
    assertThat(verdict.hasResolved()).isTrue();
    assertThat(verdict.getResolved().hasOriginal()).isFalse();

    assertThat(story.send(enqueue, A).awaitError()).isEqualTo(ErrorCode.OPERATION_ABORTED);
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
    story.finish();
  }
}

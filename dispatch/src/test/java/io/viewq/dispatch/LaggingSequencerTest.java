package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.TaskState;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sequencer that is over a second behind in applying keeps its role, but does not serve. */
class LaggingSequencerTest extends GroupScenario {
  @Test
  @ExpectedToFail(
      value = "only a sequencer that serves sends timer messages",
      withExceptions = AssertionError.class)
  void delaysStillEnd() {
    a.setServing(false);
    b.send(manager.enqueue(Device.QUEUE, Device.task("x").setDelayMs(2_000)));

    group.pass(60_000);

    assertThat(b.send(Device.getTask("x")).result().getTask().getState())
        .isEqualTo(TaskState.READY);
  }
}

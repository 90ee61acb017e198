package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.message.Message;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A store that holds up a node's apply thread, while its log and its links work. */
final class BlockedApplyScenariosTest extends DeviceStory {
  @Test
  void aDelayEndsOnTimeThoughTheSequencerLagsInApplying() {
    story.node(A).setApplyBlocked(true);
    story.send(manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("x").setDelayMs(1_000))), B);

    story.runFor(Duration.ofSeconds(4));

    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aWriteThatTheThreadHasSeenIsOfUnknownOutcome() {
    Copy copy = story.send(enqueueOf("x"), B);
    story.awaitSent("B sends it", packets().from(B).of(Message.Submit.class));

    story.node(B).setApplyBlocked(true);

    assertThat(copy.awaitError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aWriteThatItHasNotSeenIsRefusedAndNeverApplied() {
    story.node(B).setApplyBlocked(true);

    assertThat(story.send(enqueueOf("x"), B).awaitError()).isEqualTo(ErrorCode.OVERLOADED);

    story.node(B).setApplyBlocked(false);
    story.runFor(Duration.ofSeconds(2));
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
    story.finish();
  }

  @Test
  void aSequencerWhoseThreadStaysBlockedIsReplaced() {
    story.node(A).setApplyBlocked(true);

    story.runFor(Duration.ofSeconds(4));
    assertThat(story.sequencer()).contains(A);
    story.runFor(Duration.ofSeconds(3));
    assertThat(story.sequencer()).isPresent().isNotEqualTo(Optional.of(A));
    story.finish();
  }

  private Operation enqueueOf(String task) {
    return manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task(task)));
  }
}

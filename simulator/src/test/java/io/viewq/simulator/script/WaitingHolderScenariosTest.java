package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** In a queue that requeues, a robot asks to extend its lease a moment before that ends. */
final class WaitingHolderScenariosTest extends DeviceStory {
  static final List<NodeId> SEQUENCER_AND_FOLLOWER = List.of(A, E);

  private static final Duration LEASE = ofSeconds(3);

  private Operation extension;

  @BeforeEach
  void claimAndWait() {
    Configure.Builder lapsing =
        Configure.newBuilder().setQueue(Queues.PICK).setOnOverdue(OnOverdue.REQUEUE);
    succeed(manager, A, Write.newBuilder().setConfigure(lapsing));
    ClaimedTask held = hold("x", LEASE);
    Extend.Builder extend =
        Extend.newBuilder().setTask("x").setToken(held.getToken()).setLeaseMs(600_000);
    extension = robot.prepare(Write.newBuilder().setExtend(extend));
    story.runFor(LEASE.minusMillis(50));
  }

  @Test
  void unlessItAsksItsTaskIsRequeuedWithinASecond() {
    story.runFor(ofSeconds(1));

    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @ParameterizedTest
  @FieldSource("SEQUENCER_AND_FOLLOWER")
  void itsNodeHasFrozenAndItTriesAnotherAfterTwelveSeconds(NodeId node) {
    story.node(node).setPaused(true);
    story.send(extension, node);
    story.runFor(ofSeconds(12));

    assertExtendedAt(C);
  }

  @Test
  void allNodesStallForTooShortATimeToEarnAGrace() {
    Stream.of(ALL).forEach(node -> story.node(node).setPaused(true));
    story.send(extension, E);
    story.runFor(ofMillis(3_500));
    Stream.of(ALL).forEach(node -> story.node(node).setPaused(false));
    story.runFor(ofSeconds(2));

    assertExtendedAt(C);
  }

  @Test
  void itsCommandIsHeldUpOnTheWayToTheSequencerUntilItsNodeGivesUp() {
    story.intercept(Packets.packets().from(E).of(Message.Submit.class));
    story.send(extension, E).awaitError();
    story.runFor(ofSeconds(4));

    assertExtendedAt(C);
  }

  @Test
  void aDeadNodeHoldsRequeuesBackOnlyForAWhile() {
    story.reboot(E);
    story.runFor(ofSeconds(16));

    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void withoutAGraceADeadNodeHoldsNoRequeueBack() {
    succeed(
        manager,
        A,
        Write.newBuilder()
            .setConfigure(Configure.newBuilder().setQueue(Queues.PICK).setRequeueGraceMs(0)));
    story.reboot(E);
    story.runFor(ofSeconds(1));

    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  private void assertExtendedAt(NodeId node) {
    boolean isExtended = story.send(extension, node).await().hasChanged();
    story.finish();
    assertThat(isExtended).isTrue();
  }
}

package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View.Cause;
import io.viewq.group.message.Message.Ack;
import io.viewq.group.message.Message.Append;
import io.viewq.group.message.Message.Fetch;
import io.viewq.group.message.Message.Fetched;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.Message.Promise;
import io.viewq.group.message.Message.Wedge;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A has died after acknowledging x, and the flush of B, which lacks x, is struck at each step. */
final class InterruptedFlushScenariosTest {
  /** The moments of B's flush, each just after a message is sent. */
  enum Step {
    AGREE,
    WEDGE,
    PROMISE,
    FETCH,
    FETCHED,
    INSTALL,
    ACKNOWLEDGE,
    STABLE;

    Packets message(long viewIndex) {
      Packets fromB = packets().from(B);
      Packets toB = packets().from(C).to(B);
      return switch (this) {
        case AGREE -> fromB.of(Probe.class);
        case WEDGE -> fromB.of(Wedge.class);
        case PROMISE -> toB.of(Promise.class);
        case FETCH -> fromB.to(C).of(Fetch.class);
        case FETCHED -> toB.of(Fetched.class);
        case INSTALL -> fromB.carrying(Cause.FAILOVER);
        case ACKNOWLEDGE -> toB.of(Ack.class, ack -> ack.match() >= viewIndex);
        case STABLE -> fromB.of(Append.class, append -> append.stableIndex() >= viewIndex);
      };
    }
  }

  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");

  @ParameterizedTest
  @EnumSource
  void theCandidateDies(Step step) {
    runFlushUpTo(step);
    story.crash(B);
    assertTheRestGoOn(C, D, E);
  }

  @ParameterizedTest
  @EnumSource
  void theCandidateGoesSilent(Step step) {
    runFlushUpTo(step);
    story.partition(B);
    assertTheRestGoOn(C, D, E);
  }

  @ParameterizedTest
  @EnumSource
  void theHolderOfTheAdoptedLogGoesSilent(Step step) {
    runFlushUpTo(step);
    story.partition(C);
    assertTheRestGoOn(B, D, E);
  }

  private void runFlushUpTo(Step step) {
    Interception toBAndE = story.intercept(packets().to(B, E));
    story.await(device.enqueue(A, "x"));
    assertThat(story.logs().holdersOf("x")).containsExactly(A, C, D);
    story.crash(A);
    toBAndE.lift();

    Interception slowD = story.intercept(packets().from(D).of(Promise.class));
    story.awaitSent("the flush reaches " + step, step.message(story.syncedIndex(A) + 1));
    slowD.lift();
  }

  private void assertTheRestGoOn(NodeId... rest) {
    assertThat(story.await(device.enqueue(D, "y")).hasEnqueued()).isTrue();
    assertThat(story.logs().holdersOf("y")).containsExactly(rest);
    assertThat(story.stateOf("x", E)).isEqualTo(TaskState.READY);
    story.finish();
  }
}

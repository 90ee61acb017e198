package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message.Probe;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A node that wakes from a long pause does not act on what it knew before. */
final class PauseScenariosTest {
  static final List<NodeId> SEQUENCER_AND_FOLLOWER = List.of(A, E);

  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");

  @Test
  void aFollowerThatWakesAccusesNobody() {
    assertNobodyIsAccusedAfterAPauseOf(List.of(E));
  }

  @Test
  @KnownIssue("until it runs again, a node that waits for a core looks like one that has frozen")
  void aSequencerThatIsStarvedForAMomentLosesItsRole() {
    story.node(A).setPaused(true);
    story.runFor(ofMillis(400));
    story.node(A).setPaused(false);
    story.runFor(ofSeconds(1));

    assertThat(story.sequencer()).get().isNotEqualTo(A);
  }

  @Test
  void aWholeGroupThatWakesKeepsItsSequencer() {
    assertNobodyIsAccusedAfterAPauseOf(List.of(A, B, C, D, E));
  }

  @ParameterizedTest
  @FieldSource("SEQUENCER_AND_FOLLOWER")
  void aNodeThatWakesServesNoStaleRead(NodeId sleeper) {
    story.await(device.enqueue(A, "x"));
    assertThat(story.stateOf("x", sleeper)).isEqualTo(TaskState.READY);
    sleep(sleeper);
    story.await(device.claim(C));
    story.runFor(ofSeconds(5));

    Call read =
        story.call(sleeper, Request.newBuilder().setGetTask(GetTask.newBuilder().setTask("x")));
    story.runFor(ofMillis(10));
    assertThat(story.isReady(sleeper)).as("as far as it knows").isTrue();
    story.node(sleeper).setPaused(false);

    assertThat(story.resend(read, sleeper).hasFailure()).isTrue();
    assertThat(story.await(read).getTask().getState()).isEqualTo(TaskState.CLAIMED);
    story.finish();
  }

  @ParameterizedTest
  @FieldSource("SEQUENCER_AND_FOLLOWER")
  void aNodeThatWakesEndsNoLeaseThatWasExtendedMeanwhile(NodeId sleeper) {
    Configure.Builder lapsing =
        Configure.newBuilder()
            .setQueue(Queues.PICK)
            .setLeaseMs(4_000)
            .setOnOverdue(OnOverdue.REQUEUE);
    story.await(device.write(A, Write.newBuilder().setConfigure(lapsing)));
    story.await(device.enqueue(A, "x"));
    ClaimedTask held = story.await(device.claim(sleeper)).getClaims().getTasks(0);

    sleep(sleeper);
    Extend.Builder extend =
        Extend.newBuilder().setTask("x").setToken(held.getToken()).setLeaseMs(600_000);
    assertThat(story.await(device.write(C, Write.newBuilder().setExtend(extend))).hasChanged())
        .isTrue();
    story.runFor(ofSeconds(5));

    // It has time to act on the old deadline before it hears of the new one.
    story.node(sleeper).setPaused(false);
    story.runFor(ofMillis(100));
    story.mend();
    story.runFor(ofSeconds(2));

    assertThat(story.isReady(sleeper)).isTrue();
    assertThat(story.stateOf("x", sleeper)).isEqualTo(TaskState.CLAIMED);
    assertThat(story.await(story.openSession("other").claim(sleeper)).getClaims().getTasksList())
        .isEmpty();
    story.finish();
  }

  /** Also cuts the node off, so that no news is waiting for it when it wakes. */
  private void sleep(NodeId sleeper) {
    story.node(sleeper).setPaused(true);
    story.partition(sleeper);
  }

  private void assertNobodyIsAccusedAfterAPauseOf(List<NodeId> sleepers) {
    story.runFor(ofSeconds(1));
    Packets accusations = packets().of(Probe.class, Probe::lacksSequencer);
    int accusedBefore = story.sent(accusations).size();
    Epoch epoch = story.views().getLast().epoch();

    sleepers.forEach(this::sleep);
    story.runFor(ofSeconds(5));
    story.mend();
    sleepers.forEach(sleeper -> story.node(sleeper).setPaused(false));
    story.runFor(ofSeconds(3));

    assertThat(story.sent(accusations)).hasSize(accusedBefore);
    assertThat(story.await(device.enqueue(E, "x")).hasEnqueued()).isTrue();
    assertThat(story.views().getLast().epoch()).isEqualTo(epoch);
    story.finish();
  }
}

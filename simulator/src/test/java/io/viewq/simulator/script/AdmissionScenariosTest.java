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

import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.message.Message.Append;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.Message.Superseded;
import io.viewq.group.message.ReplicaTrust;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that may have forgotten something counts for nothing until voters have admitted it. */
final class AdmissionScenariosTest {
  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");

  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {false, true})
  void aMemberThatIsNoVoterMakesNeitherAWriteNorItsOwnAdmissionStable(boolean wiped) {
    List<View> viewsBefore = story.views();
    story.intercept(packets().to(D, E).of(Append.class));
    if (wiped) {
      story.wipe(C);
    } else {
      story.reboot(C);
    }
    Call x = device.enqueue(A, "x");
    story.awaitHolders("x", A, B);

    story.start(C);
    View admission = awaitAdmissionLoggedAt(C);
    story.runFor(ofMillis(200));

    assertThat(story.logs().holdersOf("x")).containsExactly(A, B, C);
    assertThat(story.logs().holdersOf(admission)).containsExactly(A, B, C);
    assertThat(x.isDecided()).isFalse();
    assertThat(story.views()).isEqualTo(viewsBefore);
    story.finish();
  }

  @Test
  void aBlankReplicaTaughtByAReplacedSequencerDoesNotVote() {
    writeXInAnEpochHiddenFromAAndE();
    List<View> viewsBefore = story.views();

    story.wipe(C);
    story.start(C);
    View admission = awaitAdmissionLoggedAt(C);
    story.runFor(ofMillis(50));
    assertThat(story.logs().holdersOf(admission)).containsExactly(A, C, E);

    // If C voted, these three would be a majority without x.
    story.crash(B, D);
    Call y = device.enqueue(A, "y");
    story.runFor(ofSeconds(15));
    assertThat(y.isDecided()).isFalse();
    assertThat(story.views()).isEqualTo(viewsBefore);
    assertStillBlank(C);
    assertXSurvives();
  }

  @Test
  void twoBlankReplicasDoNotAdmitEachOtherUnderAReplacedSequencer() {
    writeXInAnEpochHiddenFromAAndE();
    List<View> viewsBefore = story.views();

    story.wipe(C, D);
    story.start(C, D);
    View admission = awaitAdmissionLoggedAt(C);
    story.runFor(ofMillis(50));
    assertThat(story.logs().holdersOf(admission)).containsExactly(A, C, D, E);

    story.crash(B);
    story.runFor(ofSeconds(15));
    assertThat(story.views()).isEqualTo(viewsBefore);
    assertStillBlank(C);
    assertStillBlank(D);
    assertXSurvives();
  }

  /**
   * B takes over with C and D, and from then on talks to nobody. A still hears its heartbeats, and
   * goes on as the sequencer for as long as it dares.
   */
  private void writeXInAnEpochHiddenFromAAndE() {
    story.await(device.enqueue(A, "before"));
    story.intercept(packets().from(B).to(A, E));
    story.intercept(packets().of(Superseded.class));
    story.intercept(packets().to(A, E).of(Probe.class));
    List.of(B, C, D).forEach(node -> story.cut(A, node));
    story.awaitLogged(C, view -> view.sequencer().equals(B));
    story.mend();
    story.await(device.enqueue(B, "x"));
    assertThat(story.logs().holdersOf("x")).containsExactly(B, C, D);
    story.intercept(packets().from(B));
    story.runFor(ofMillis(10));
    assertThat(story.node(A).status(0).role()).isEqualTo(Status.Role.SEQUENCER);
  }

  private View awaitAdmissionLoggedAt(NodeId node) {
    List<View> delivered = story.views();
    View admission =
        story.awaitLogged(node, it -> it.cause() == Cause.JOINED && !delivered.contains(it));
    assertThat(admission.sequencer()).isEqualTo(A);
    return admission;
  }

  private void assertStillBlank(NodeId node) {
    Probe last = (Probe) story.sent(packets().from(node).of(Probe.class)).getLast().message();
    assertThat(last.report().standing()).isEqualTo(ReplicaTrust.BLANK);
    assertThat(story.isReady(node)).isFalse();
  }

  private void assertXSurvives() {
    story.finish();
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
  }
}

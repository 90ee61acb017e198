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
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.message.Message.Ack;
import io.viewq.group.message.Message.Append;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose word counts in a view that has shrunk, or is only half logged. */
final class ViewScenariosTest {
  static final List<NodeId> THREE = List.of(A, B, C);

  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");

  @Test
  void twoWhoLoggedASmallerViewDoNotGoOnBesideThreeWhoMissedIt() {
    story.crash(E);
    View interrupted = logNextRemovalOnlyOnAAndB();
    assertThat(interrupted.members()).containsExactly(A, B, C, D);

    story.start(E);
    Call x = device.enqueue(A, "x");
    story.awaitHolders("x", A, B);
    story.await(device.enqueue(C, "y"));
    story.awaitView(C, D, E);

    assertThat(story.resend(x, A).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    story.finish();
    assertThat(story.views()).doesNotContain(interrupted);
  }

  @Test
  void twoWhoLoggedAViewOfThreeDoNotGoOnAsTwoOfThree() {
    story.crash(E);
    story.awaitView(A, B, C, D);
    List<View> viewsBefore = story.views();
    story.crash(D);
    assertThat(logNextRemovalOnlyOnAAndB().members()).containsExactly(A, B, C);

    story.start(D, E);
    Call x = device.enqueue(A, "x");
    story.awaitHolders("x", A, B);

    // Nor may the others go on: C and D are only half of the last view that they know.
    assertRefusedForLong(x, A, B, C, D, E);
    assertThat(story.views()).isEqualTo(viewsBefore);
    story.finish();
  }

  @ParameterizedTest
  @FieldSource("THREE")
  void aViewOfThreeAcknowledgesNothingUntilAllThreeHoldIt(NodeId slow) {
    story.crash(D, E);
    story.awaitView(A, B, C);

    story.node(slow).setDiskStalled(true);
    Call x = device.enqueue(A, "x");
    story.awaitHolders("x", THREE.stream().filter(id -> !id.equals(slow)).toArray(NodeId[]::new));
    story.runFor(ofSeconds(10));
    assertThat(x.isDecided()).isFalse();

    story.node(slow).setDiskStalled(false);
    assertThat(story.await(x).hasEnqueued()).isTrue();
    assertThat(story.logs().holdersOf("x")).isEqualTo(THREE);
    story.finish();
  }

  @Test
  void aMajorityOfTheRosterWaitsForAMajorityOfThePreviousView() {
    story.crash(D, E);
    story.awaitView(A, B, C);
    story.await(device.enqueue(A, "x"));
    List<View> viewsBefore = story.views();

    story.crash(A, B);
    story.start(D, E);
    Call y = device.enqueue(C, "y");
    assertRefusedForLong(y, C, D, E);
    assertThat(story.views()).isEqualTo(viewsBefore);
    assertThat(story.node(C).status(0).waitingFor()).startsWith("a majority of " + THREE);

    story.start(A);
    story.await(y);
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aViewThatNeverBecameStableDoesNotStandInForThePreviousOne() {
    story.crash(D);
    story.awaitView(A, B, C, E);
    List<View> viewsBefore = story.views();

    Interception lost = story.intercept(packets().to(B, E).carrying(Cause.JOINED));
    story.start(D);
    View join = story.awaitLogged(D, view -> view.cause() == Cause.JOINED && view.id() > lastId());
    story.runFor(ofMillis(300));
    assertThat(story.logs().holdersOf(join)).containsExactly(A, C, D);
    assertThat(story.views()).as("three voters, but half of the old view").isEqualTo(viewsBefore);

    story.crash(B, E);
    lost.lift();
    Call x = device.enqueue(A, "x");
    assertRefusedForLong(x, A, C, D);
    assertThat(story.views()).isEqualTo(viewsBefore);

    story.start(B);
    assertThat(story.await(x).hasEnqueued()).isTrue();
    story.finish();
  }

  @ParameterizedTest(name = "silently: {0}")
  @ValueSource(booleans = {false, true})
  void outsidersThatCatchUpMakeNothingStableWhenTheMembersDie(boolean silently) {
    story.crash(D, E);
    story.awaitView(A, B, C);
    List<View> viewsBefore = story.views();
    Interception catchUp = story.intercept(packets().to(D, E).of(Append.class));
    story.start(D, E);
    story.runFor(ofMillis(300));

    if (silently) {
      story.reboot(B, C);
    } else {
      story.crash(B, C);
    }
    Call x = device.enqueue(A, "x");
    story.awaitHolders("x", A);
    long index = story.syncedIndex(A);
    Call read = story.call(A, Request.newBuilder().setGetTask(GetTask.newBuilder().setTask("x")));
    catchUp.release();
    story.awaitHolders("x", A, D, E);

    assertRefusedForLong(x, A, D, E);
    assertThat(story.sent(packets().to(A).of(Ack.class, ack -> ack.match() >= index)))
        .extracting(Packet::from)
        .containsOnly(D, E);
    assertThat(read.isDecided()).isFalse();
    assertThat(story.views()).isEqualTo(viewsBefore);
    story.finish();
  }

  /** Lets A remove the member that is down, and cuts off A and B while only they know of it. */
  private View logNextRemovalOnlyOnAAndB() {
    Interception lost = story.intercept(packets().to(C, D).carrying(Cause.REMOVED));
    View removal = story.awaitLogged(B, view -> view.id() > lastId());
    story.runFor(ofMillis(20));
    assertThat(story.logs().holdersOf(removal)).containsExactly(A, B);
    story.partition(A, B);
    lost.lift();
    return removal;
  }

  private void assertRefusedForLong(Call write, NodeId... nodes) {
    story.runFor(ofSeconds(15));
    assertThat(write.isDecided()).isFalse();
    for (NodeId node : nodes) {
      assertThat(story.resend(write, node).getFailure().getCode())
          .as("the answer of %s", node)
          .isEqualTo(ErrorCode.NO_QUORUM);
    }
  }

  private long lastId() {
    return story.views().getLast().id();
  }
}

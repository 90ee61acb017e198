package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static io.viewq.simulator.script.Scenario.G;
import static io.viewq.simulator.script.Scenario.H;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.flush.Consent;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A group of five moves as it is wished to, and serves meanwhile. */
final class MoveScenariosTest extends MoveStory {
  /** In simulated time. A write that took less was neither resent nor held by a failed handover. */
  private static final Duration RESEND = ofMillis(200);

  MoveScenariosTest() {
    super(5);
  }

  @Test
  void aFollowerIsReplacedWhileNobodyWaits() {
    outgrowTheLog();
    story.wish(A, B, C, D, F);

    assertThat(longestWriteUntilDropped(E, B)).isLessThan(RESEND);
    assertThat(causes())
        .containsExactly(Cause.WISHED, Cause.ENLISTED, Cause.SEATED, Cause.RELEASED);
    assertThat(snapshotsInstalledOn(F)).isNotEmpty();
    assertThat(moveWaitsFor(A)).isEmpty();
    story.finish();
  }

  @Test
  void theSequencerHandsOverBeforeItGivesUpItsSeat() {
    story.wish(C, B, D, E, F);

    assertThat(longestWriteUntilDropped(A, B)).isLessThan(RESEND);
    assertThat(causes()).endsWith(Cause.SEATED, Cause.HANDOVER, Cause.RELEASED);
    assertThat(story.sequencer()).contains(C);
    story.finish();
  }

  private Duration longestWriteUntilDropped(NodeId leaver, NodeId writer) {
    Duration longest = Duration.ZERO;
    for (int i = 0; story.node(leaver).holds(0); i++) {
      assertThat(i).as("writes during the move").isLessThan(2_000);
      Duration began = story.now();
      enqueue(writer, "t" + i);
      longest = Stream.of(longest, story.now().minus(began)).max(Duration::compareTo).orElseThrow();
    }
    return longest;
  }

  @Test
  void aLeaverStillAnswersWhatWasOrderedBeforeItsRelease() {
    story.wish(A, B, C, D, F);
    setCutFromRegistry(true, E);
    story.awaitSent("F is seated", packets().carrying(Cause.SEATED));
    Interception slow = story.intercept(packets().to(E));
    Interception acks = story.intercept(packets().of(Message.Ack.class));
    Copy write =
        story.send(
            manager.prepare(Verbs.enqueue(Queues.PICK, Session.newTask("x").toBuilder())), E);
    story.runUntil("x is ordered", () -> story.logs().holdersOf("x").contains(A));
    acks.release();
    awaitDelivered(Cause.RELEASED);
    slow.lift();

    assertThat(write.await().hasEnqueued()).isTrue();
    story.finish();
  }

  @Test
  void twoNodesThatAreDeadForGoodAreReplaced() {
    enqueue(A, "x");
    story.crash(D, E);
    story.awaitView(A, B, C);
    moveTo(A, B, C, F, G);

    story.crash(A, B);
    story.awaitView(C, F, G);
    assertThat(story.stateOf("x", G)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aNewOrderOfPreferenceMovesTheSequencerAndTheNextInLine() {
    moveTo(D, E, A, B, C);
    story.runUntil("D takes over", () -> story.sequencer().equals(Optional.of(D)));
    story.crash(D);
    awaitDelivered(Cause.FAILOVER);

    assertThat(story.views().getLast().sequencer()).isEqualTo(E);
    story.finish();
  }

  @Test
  void duringTheCopyTheGroupCanStillLoseTwoNodes() {
    outgrowTheLog();
    story.intercept(packets().to(F).of(Message.Chunk.class));
    story.wish(A, B, C, D, F);
    story.runFor(ofSeconds(3));
    assertThat(moveWaitsFor(A)).isEqualTo("[n6] to copy the group");

    story.crash(A, B);
    story.await(manager.enqueue(C, "x"));
    assertThat(story.logs().holdersOf("x")).containsExactly(C, D, E);
    story.finish();
  }

  @Test
  void aRecruitGetsItsSeatOnlyOnceItIsOnRecord() {
    story.wish(A, B, C, D, F);
    story.runUntil("F copies", () -> story.node(F).view(0).isPresent());
    setCutFromRegistry(true, A);
    story.runFor(ofSeconds(3));

    assertThat(lineup().recruit()).isEqualTo(F);
    assertThat(moveWaitsFor(A)).isEqualTo("n6 to be put on record");
    story.finish();
  }

  @Test
  void aReleasedReplicaKeepsItsDataUntilItsHostKnows() {
    story.wish(A, B, C, D, F);
    awaitDelivered(Cause.WISHED);
    setCutFromRegistry(true, E);
    story.awaitMove();
    story.runFor(ofSeconds(3));
    assertThat(story.node(E).view(0).map(View::cause)).contains(Cause.RELEASED);
    assertThat(story.node(E).holds(0)).isTrue();

    setCutFromRegistry(false, E);
    awaitDropped(E);
    story.finish();
  }

  @ParameterizedTest
  @EnumSource(names = {"WISHED", "ENLISTED", "SEATED"})
  void theTargetChangesInTheMiddleOfAMove(Cause step) {
    story.wish(A, B, C, D, F);
    awaitDelivered(step);
    moveTo(A, B, C, E, G);

    awaitDropped(D, F);
    story.finish();
  }

  @Test
  void aSequencerWithAStaleWishDoesNotMoveBack() {
    setCutFromRegistry(true, B);
    moveTo(A, B, C, D, F);
    story.crash(A);
    awaitDelivered(Cause.FAILOVER);
    story.runFor(ofSeconds(3));

    assertThat(story.sequencer()).contains(B);
    assertThat(story.node(B).assignment(0).wish().version()).isZero();
    assertThat(lineup().wish().version()).isEqualTo(1);
    story.finish();
  }

  @Test
  void aNodeThatGetsTheGroupAgainIsANewcomer() {
    Incarnation first = story.views().getLast().roster().incarnationOf(E);
    moveTo(A, B, C, D, F);
    awaitDropped(E);
    moveTo(A, B, C, D, E);

    Incarnation second = story.views().getLast().roster().incarnationOf(E);
    assertThat(second.start()).as("the same process").isEqualTo(first.start());
    assertThat(second.disk()).isNotEqualTo(first.disk());
    story.finish();
  }

  @Test
  void anOperatorRecoversAGroupThatHasMoved() {
    enqueue(A, "x");
    moveTo(A, B, F, G, H);
    story.dismissCheckers();
    story.crash(A, B);
    story.reboot(F, G, H);
    story.start(F, G, H);
    story.runFor(ofSeconds(5));
    assertThat(story.node(F).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.awaitView(F, G, H);

    moveTo(C, D, F, G, H);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }
}

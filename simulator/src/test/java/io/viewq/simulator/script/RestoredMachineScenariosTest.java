package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.group.message.Message;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Setup;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines of three are put back to an earlier time, with their memory and witness or without. */
final class RestoredMachineScenariosTest extends DeviceStory {
  RestoredMachineScenariosTest() {
    super(Setup.plain(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerThatHasSeenItSinceStopsItFromVoting(boolean peerRestarts) {
    Node.Machine earlier = story.node(B).machine();
    Interception toC = story.intercept(packets().to(C));
    enqueue(A, "x");
    story.runFor(ofMillis(100));

    story.crash(A);
    if (peerRestarts) {
      story.crash(C);
    }
    toC.lift();
    story.dismissCheckers();
    story.node(B).restore(earlier);
    story.start(B, C);
    story.runUntil("B stops", () -> !story.node(B).isRunning());
    story.start(B);
    assertNoViewForms(B, C);

    story.start(A);
    story.awaitView(A, B, C);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  @KnownIssue("no node that can be reached has seen the machine since its image was taken")
  void itVotesWithAPeerThatWasAwayAllTheTimeAndATaskIsLost() {
    story.crash(C);
    Node.Machine earlier = story.node(B).machine();
    enqueue(A, "x");

    story.crash(A);
    story.dismissCheckers();
    story.node(B).restore(earlier);
    story.start(B, C);

    story.awaitView(B, C);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
  }

  /** The third node, whose log lacks the task too, is out of the other image's reach at first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 10_000})
  void twoImagesWithoutMemoryAreExposedByTheThirdAfterAPowerCut(int unreachableMillis) {
    startTwoImagesOfWhichOneMissesTheThird();
    story.runFor(ofMillis(unreachableMillis));
    assertThat(story.isReady(A)).isFalse();
    story.mend();
    assertNoViewForms(A, B, C);

    story.crash(A, B);
    story.start(A, B);
    assertNoViewForms(A, B, C);

    assertThat(story.node(C).recover(0, Consent.TO_ANY_LOG)).isTrue();
    story.runUntil("all serve", () -> Stream.of(A, B, C).allMatch(story::isReady));
  }

  @Test
  void anEmptyDiskDoesNotJoinAnImageToTheThirdThatWouldExposeIt() {
    startTwoImagesOfWhichOneMissesTheThird();
    story.wipe(A);
    story.start(A);
    story.runFor(ofSeconds(10));

    assertThat(story.isReady(A)).isFalse();
    story.mend();
    assertNoViewForms(A, B, C);
  }

  @Test
  void twoImagesOfARecoveredGroupAreExposedByTheThirdThatHasJoinedSince() {
    story.dismissCheckers();
    story.wipe(B, C);
    story.start(B);
    story.runUntil("the word is taken", () -> story.node(A).recover(0, Consent.TO_ANY_LOG));
    story.runUntil("two serve", () -> story.isReady(A) && story.isReady(B));
    Node.Image ofA = story.node(A).image();
    Node.Image ofB = story.node(B).image();
    story.start(C);
    story.runUntil("the third has joined", () -> story.isReady(C));
    story.runFor(ofSeconds(1));

    story.node(A).rollBack(ofA);
    story.node(B).rollBack(ofB);
    story.reboot(A, B, C);
    story.start(A, B, C);

    assertNoViewForms(A, B, C);
  }

  private void startTwoImagesOfWhichOneMissesTheThird() {
    Node.Image ofA = story.node(A).image();
    Node.Image ofB = story.node(B).image();
    Interception toC = story.intercept(packets().to(C));
    enqueue(A, "x");
    story.runFor(ofMillis(100));

    story.dismissCheckers();
    story.node(A).rollBack(ofA);
    story.node(B).rollBack(ofB);
    story.reboot(A, B, C);
    toC.lift();
    story.cut(B, C);
    story.cut(C, B);
    story.start(A, B, C);
  }

  @Test
  void oneImageWithoutMemoryCatchesUpAfterAPowerCutAndCountsAgainInTheNext() {
    Node.Image ofB = story.node(B).image();
    enqueue(A, "x");
    story.runFor(ofMillis(100));

    story.node(B).rollBack(ofB);
    story.reboot(A, B, C);
    story.start(A, B, C);
    story.runUntil("all serve", () -> Stream.of(A, B, C).allMatch(story::isReady));
    story.reboot(A, B, C);
    story.start(A, B, C);
    story.runUntil("all serve", () -> Stream.of(A, B, C).allMatch(story::isReady));

    assertThat(story.views())
        .extracting(View::cause)
        .containsSubsequence(View.Cause.FULL_ROSTER, View.Cause.COLD_START);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
    story.finish();
  }

  // The groups' messages may come before the heartbeat that would stop it. It is suspected then.

  @Test
  void aSuspectsPromiseIsNotCounted() {
    Interception promises = story.intercept(packets().of(Message.Promise.class));
    story.crash(A);
    story.runUntil("C has promised", promises::hasCaught);
    story.partition(C);
    story.runFor(ofMillis(500));

    promises.release();
    story.runFor(ofSeconds(1));

    assertThat(story.logs().lastViewAt(B).map(View::cause)).contains(View.Cause.FOUNDED);
  }

  @Test
  void aSuspectIsGivenNoPromise() {
    story.partition(C);
    story.runFor(ofMillis(500));

    story.inject(new Packet(C, B, 0, new Message.Wedge(new Epoch(9, 9), 1)));
    story.runFor(ofSeconds(1));

    assertThat(story.sent(packets().from(B).to(C).of(Message.Promise.class))).isEmpty();
  }

  @Test
  void aSuspectThatOrdersInARoundLongPastIsNotFollowed() {
    story.crash(C);
    Packets entries = packets().to(B).of(Message.Append.class, it -> !it.entries().isEmpty());
    story.intercept(entries);
    var _ = manager.enqueue(A, "x");
    Packet ofAPastRound = story.awaitSent("x is ordered", entries);
    story.runFor(ofMillis(400));
    story.partition(A);
    story.runFor(ofMillis(500));

    story.inject(ofAPastRound);
    story.runFor(ofSeconds(1));

    assertThat(story.logs().holdersOf("x")).containsExactly(A);
  }
}

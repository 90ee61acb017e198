package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Observation.SetAside;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of a group of three, A and B lose their data. What becomes of that of C in a recovery? */
final class SurvivorScenariosTest extends DeviceStory {
  SurvivorScenariosTest() {
    super(Setup.plain(3).withSpares(1).with(new Tuning(4 * KIBIBYTE, 1 << 20, 1 << 20)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSurvivorThatAnswersLateIsWaitedFor(boolean isLogTrimmed) {
    enqueue(A, "x");
    if (isLogTrimmed) {
      outgrowTheLog();
    }
    emptyAAndB();
    assertThat(story.node(A).recover(0, Consent.TO_ANY_LOG)).isTrue();

    story.node(C).setPaused(true);
    story.runFor(ofSeconds(5));
    story.node(C).setPaused(false);

    story.awaitView(A, B, C);
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
    assertThat(story.seen(SetAside.class)).isEmpty();
  }

  @Test
  void aSurvivorThatWasShownIsNeverPassedOver() {
    enqueue(A, "x");
    emptyAAndB();
    Consent toWhatWasShown = new Consent(story.node(C).logEnd(0).orElseThrow(), true);

    story.partition(C);
    story.runFor(ofSeconds(1));
    assertThat(story.node(A).recover(0, Consent.TO_ANY_LOG)).isFalse();
    story.runFor(ofSeconds(30));
    assertThat(story.node(A).recover(0, toWhatWasShown)).isFalse();

    assertNoViewForms(A, B);
  }

  @Test
  void aPartOfTheSurvivorsLogIsNotTakenForAllOfIt() {
    fill(A, 30);
    emptyAAndB();
    story.intercept(packets().of(Message.Fetched.class, it -> it.previous().index() > 10));
    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.runFor(ofSeconds(1));

    story.crash(C);

    assertNoViewForms(A, B);
    assertThat(story.node(A).logEnd(0)).isPresent();
  }

  @Test
  void aRecoveryOutlastsALongCopy() {
    enqueue(A, "x");
    outgrowTheLog();
    emptyAAndB();
    Interception slowLink = story.intercept(packets().of(Message.Chunk.class));
    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();

    story.runFor(ofSeconds(40));
    assertThat(slowLink.hasCaught()).isTrue();
    slowLink.lift();

    story.awaitView(A, B, C);
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
  }

  @Test
  void aSurvivorThatLaggedWithAReadUnderWayAnswersReads() {
    enqueue(A, "x");
    story.runFor(ofMillis(100));
    Interception lag = story.intercept(packets().to(C).of(Message.Append.class));
    for (int i = 0; i < 30; i++) {
      enqueue(A, "lost-" + i);
    }
    Request.Builder read = Request.newBuilder().setGetTask(GetTask.newBuilder().setTask("x"));
    story.send(story.prepare(read), C);
    story.awaitSent("C is told its index", packets().to(C).of(Message.BarrierReply.class));
    emptyAAndB();
    lag.lift();

    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.runUntil("C serves", () -> story.isReady(C));

    // One copy, since a call would turn to another node.
    Reply reply = story.send(story.prepare(read), C).await();
    assertThat(reply.getTask().getState()).as("%s", reply).isEqualTo(TaskState.READY);
  }

  @Test
  void aGraceFromTheLostHistoryHoldsNoLease() {
    enqueue(A, "x");
    story.runFor(ofMillis(100));
    story.dismissCheckers();
    story.crash(C);
    story.runFor(ofSeconds(200));
    story.node(A).setPaused(true);
    story.runFor(ofSeconds(8));
    story.node(A).setPaused(false);
    enqueue(B, "lost");
    story.partition(B);
    story.wipe(A);
    story.start(A, C);
    story.runFor(ofSeconds(3));
    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.awaitView(A, C);
    story.resume(0, C);
    story.mend();
    story.awaitView(A, B, C);
    story.favour(B);
    story.crash(story.sequencer().orElseThrow());
    story.runFor(ofSeconds(35));
    assertThat(story.sequencer()).contains(B);

    succeed(story.openSession("spare"), B, Verbs.claim("x", ofSeconds(1)));
    story.runFor(ofSeconds(3));

    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.OVERDUE);
  }

  @Test
  void aWordThatCannotBeActedOnLapses() {
    emptyAAndB();
    story.node(C).setPaused(true);
    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();

    story.runFor(ofSeconds(15));
    story.node(C).setPaused(false);

    assertNoViewForms(A, B, C);
  }

  @Test
  void startingEmptyNeedsItsOwnConsent() {
    story.crash(C);
    emptyAAndB();

    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isFalse();

    assertNoViewForms(A, B);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSurvivorThatComesBackLaterIsSetAsideBeforeItIsRebuilt(boolean isRestarted) {
    long lastIndex = recoverWithoutC();
    story.node(C).allowSettingAside(false);
    if (isRestarted) {
      story.crash(C);
      story.start(C);
    }

    story.mend();
    story.runFor(ofSeconds(30));
    assertThat(snapshotsInstalledOn(C)).isEmpty();
    assertThat(story.node(C).withdraw(0)).isFalse();
    assertThat(story.node(C).status(0).waitingFor()).contains("set aside");

    story.node(C).allowSettingAside(true);
    story.awaitView(A, B, C);
    assertThat(indexesSetAsideOn(C)).containsExactly(lastIndex);
  }

  @Test
  void aSurvivorWhoseGroupHasMovedAwayIsSetAsideBeforeItIsDropped() {
    long lastIndex = recoverWithoutC();
    story.crash(C);
    story.wish(A, B, D);
    story.awaitMove();

    story.mend();
    story.start(C);
    story.runUntil("C has dropped the group", () -> !story.node(C).holds(0));

    assertThat(indexesSetAsideOn(C)).containsExactly(lastIndex);
  }

  @Test
  void anAcknowledgedEntryThatTheSurvivorNeverKnewToBeStableIsSetAside() {
    story.runFor(ofSeconds(2));
    Node.Image withoutX = story.node(B).image();
    long before = story.syncedIndex(C);
    Interception stability =
        story.intercept(packets().to(C).of(Message.Append.class, it -> it.stableIndex() > before));
    story.await(manager.enqueue(A, "x"));
    story.awaitHolders("x", A, B, C);
    long lastIndex = story.syncedIndex(C);
    assertThat(story.node(C).delivered(0).index()).isLessThan(lastIndex);
    story.partition(C);
    story.dismissCheckers();
    story.wipe(A);
    story.node(B).rollBack(withoutX);
    story.reboot(A, B);
    story.start(A, B);
    stability.lift();
    story.runFor(ofSeconds(2));
    assertThat(story.node(B).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.awaitView(A, B);

    story.mend();
    story.awaitView(A, B, C);

    assertThat(snapshotsInstalledOn(C)).isEmpty();
    assertThat(indexesSetAsideOn(C)).containsExactly(lastIndex);
  }

  @Test
  void aReplicaThatOnlyLagsSetsNothingAside() {
    enqueue(A, "x");
    story.runFor(ofMillis(100));
    story.crash(B);
    outgrowTheLog();
    story.dismissCheckers();
    story.wipe(A);
    story.start(A);
    story.runFor(ofSeconds(2));
    assertThat(story.node(C).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.awaitView(A, C);

    story.start(B);
    story.awaitView(A, B, C);

    assertThat(causes()).contains(View.Cause.NEW_ERA);
    assertThat(snapshotsInstalledOn(B)).hasSize(1);
    assertThat(story.seen(SetAside.class)).isEmpty();
  }

  private void emptyAAndB() {
    story.runFor(ofMillis(100));
    story.dismissCheckers();
    story.wipe(A, B);
    story.start(A, B);
    story.runFor(ofSeconds(3));
  }

  /** Has A and B begin again on their own, and returns the index at which C's log ends. */
  private long recoverWithoutC() {
    enqueue(A, "lost");
    story.runFor(ofMillis(100));
    story.partition(C);
    emptyAAndB();
    assertThat(story.node(A).recover(0, Consent.TO_ANY_LOG)).isTrue();
    story.awaitView(A, B);
    return story.syncedIndex(C);
  }

  private List<Long> indexesSetAsideOn(NodeId node) {
    return story.seen(SetAside.class).stream()
        .filter(it -> it.replica().node().equals(node))
        .map(SetAside::index)
        .toList();
  }
}

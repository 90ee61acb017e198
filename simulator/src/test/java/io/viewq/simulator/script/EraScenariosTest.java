package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.observe.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * C is down while A and B go on. Those two then lose their disks, and an operator recovers the
 * group from C. The checkers know only one history, so these stories do their own judging.
 */
final class EraScenariosTest extends SplitStory {
  EraScenariosTest() {
    super(Sites.FIRST_IS_ADDED);
    succeed(manager, A, Verbs.enqueue(Queues.PICK, Verbs.task("first").setLock("pallet")));
  }

  @Test
  void aLostOperationIsNeitherAppliedAgainNorCalledAborted() {
    leaveCBehind();
    Operation enqueue = manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("lost")));
    Operation claim = robot.prepare(Verbs.claim());
    story.send(enqueue, A).await();
    assertThat(story.send(claim, A).await().getClaims().getTasksCount()).isOne();

    recoverFromC();
    story.resume(0, C);

    assertThat(story.send(enqueue, B).awaitError()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(story.resolve(claim, B).awaitError()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    story.finish();
  }

  @Test
  void aRecoveryFromASequencerThatWasCutOffLeavesOutWhatTheOthersHaveDecidedOtherwise() {
    story.runFor(ofSeconds(1));
    assertThat(story.sequencer()).contains(A);
    Operation claim = robot.prepare(Verbs.claim());
    Operation aborted = manager.prepare(Verbs.enqueue(Queues.PUT, Verbs.task("aborted")));
    story.partition(A);
    story.send(claim, A);
    story.send(aborted, A);
    story.runFor(ofSeconds(3));
    story.crash(A);
    Reply resolved = story.resolve(aborted, B).await();
    assertThat(resolved.hasResolved() && !resolved.getResolved().hasOriginal()).isTrue();
    succeed(manager, B, Verbs.enqueue(Queues.PICK, Verbs.task("urgent").setPriority(-9)));
    assertThat(story.send(claim, B).await().getClaims().getTasks(0).getId()).isEqualTo("urgent");
    story.dismissCheckers();
    String cursor = eventsAfter("now").getEvents().getNext();

    story.wipe(B, C);
    story.mend();
    story.start(A, B, C);
    story.runFor(ofSeconds(3));
    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    awaitWhole();

    assertThat(story.send(claim, B).awaitError()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(story.resolve(aborted, B).awaitError()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(story.stateOf("first", B)).isEqualTo(TaskState.READY);
    assertThat(story.stateOf("aborted", B)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
    assertThat(eventsAfter(cursor).getFailure().getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
  }

  private Reply eventsAfter(String cursor) {
    ReadEvents.Builder read = ReadEvents.newBuilder().setAfter(cursor).setLimit(100);
    return story.await(story.call(B, Request.newBuilder().setZone(zone).setReadEvents(read)));
  }

  @Test
  void aNewQueueGivesNoPalletOutBeforeTheResumeWhateverRestarts() {
    leaveCBehind();
    succeed(robot, A, Verbs.claim());
    recoverFromC();
    Session spare = story.openSession("spare");
    succeed(spare, A, Verbs.enqueue(Queues.PUT, Verbs.task("second").setLock("pallet")));
    story.runFor(ofSeconds(3));
    story.reboot(A, B, C);
    story.start(A, B, C);

    for (NodeId node : REPLICAS) {
      assertThat(story.await(spare.claim(node)).getClaims().getTasksList()).isEmpty();
      Reply byId = story.await(spare.write(node, Verbs.claim("second", ofHours(1))));
      assertThat(byId.getFailure().getCause()).isEqualTo(FailureCause.QUARANTINED);
    }
    story.resume(0, B);

    succeed(spare, A, Verbs.claim("second", ofHours(1)));
    story.finish();
  }

  @Test
  void aHolderOfATaskThatWasDoneSinceWaitsForTheResume() {
    ClaimedTask held = succeed(robot, A, Verbs.claim()).getClaims().getTasks(0);
    leaveCBehind();
    succeed(robot, A, Verbs.complete(held));
    recoverFromC();
    Operation opening =
        story.prepare(
            Request.newBuilder().setOpenSession(OpenSession.newBuilder().setWorker("robot")));

    assertThat(story.send(opening, A).await().getFailure().getCause())
        .isEqualTo(FailureCause.QUARANTINED);
    story.resume(0, A);

    ClaimedTask again = story.send(opening, A).await().getSessionOpened().getHeld(0);
    assertThat(again.getToken()).isGreaterThan(held.getToken());
    story.finish();
  }

  @Test
  void aGroupThatIsSplitOffHasTheQuarantineUntilItsOwnResume() {
    leaveCBehind();
    recoverFromC();
    Session spare = story.openSession("spare");
    move("", zone);
    awaitWhole();
    story.resume(0, A);

    assertThat(story.await(spare.claim(A)).getClaims().getTasksList()).isEmpty();
    story.resume(CHILD, A);

    assertThat(story.await(spare.claim(A)).getClaims().getTasksCount()).isOne();
    story.finish();
  }

  @Test
  void aNewSiteOpensOnlyAfterTheResume() {
    leaveCBehind();
    recoverFromC();

    story.sites().addSite();
    story.runFor(ofSeconds(15));
    assertThat(story.sites().isSiteOpen()).isFalse();

    story.resume(0, A);
    story.runUntil("the site opens", story.sites()::isSiteOpen);
    story.finish();
  }

  @Test
  void noFlushBeginsBeforeTheGrantAndTheGapIsThatOfTheView() {

    story.runFor(ofSeconds(1));
    long lastPosition = story.node(B).delivered(0).position();
    story.dismissCheckers();
    story.crash(B);
    story.wipe(A, C);
    story.node(A).setCutFromRegistry(true);
    story.start(A, C);
    story.runFor(ofSeconds(3));
    var wedges = watch(packet -> packet.message() instanceof Message.Wedge);

    story.node(A).recover(0, Consent.TO_ANY_LOG);
    story.runFor(ofSeconds(2));
    assertThat(story.node(A).recover(0, Consent.TO_ANY_LOG)).as("under way").isFalse();
    assertThat(story.node(A).status(0).waitingFor()).contains("grant");
    assertThat(wedges).isEmpty();
    story.start(B); // The operator was shown no log at all.
    story.runFor(ofSeconds(2));
    story.node(A).setCutFromRegistry(false);
    story.runUntil("the group serves", () -> story.isReady(A));

    assertThat(story.quarantineOf(0, A).orElseThrow().getKeptPosition()).isEqualTo(lastPosition);
    story.finish();
  }

  @Test
  void twoOperatorsAtOnceLeaveOneHistory() {
    leaveCBehind();
    loseAAndB();

    REPLICAS.forEach(node -> story.node(node).recover(0, Consent.TO_NEWEST_LOG));
    awaitWhole();

    assertThat(firstViews()).hasSize(1);
    story.resume(0, A);
    succeed(story.openSession("spare"), A, Verbs.claim("first", ofHours(1)));
    story.finish();
  }

  @Test
  void aNodeThatDiesWithItsGrantLeavesThatEraUnused() {
    leaveCBehind();
    loseAAndB();
    Interception wedges = story.intercept(packet -> packet.message() instanceof Message.Wedge);
    story.node(C).recover(0, Consent.TO_NEWEST_LOG);
    story.runUntil("the era is granted", () -> grantedEra() > 0);
    long unused = grantedEra();
    story.crash(C);
    wedges.lift();
    story.start(C);
    story.runFor(ofSeconds(15));
    assertThat(firstViews()).isEmpty();

    vouchAtC();

    assertThat(firstViews()).singleElement().matches(view -> view.epoch().era() > unused);
    story.finish();
  }

  @Test
  void disksThatReturnAfterAnUnusedGrantLoseNothingAndNeedNoResume() {
    leaveCBehind();
    enqueue(A, "kept");
    story.node(A).switchPath();
    story.node(B).switchPath();
    story.start(A, B, C);
    story.runFor(ofSeconds(3));
    Interception wedges = story.intercept(packet -> packet.message() instanceof Message.Wedge);
    story.node(C).recover(0, Consent.TO_NEWEST_LOG);
    story.runUntil("the era is granted", () -> grantedEra() > 0);
    story.runFor(ofSeconds(1));
    story.crash(C);
    wedges.lift();

    story.node(A).switchPath();
    story.node(B).switchPath();
    story.start(A, B, C);
    awaitWhole();

    assertThat(story.quarantineOf(0, A)).isEmpty();
    succeed(robot, C, Verbs.claim("kept", ofHours(1)));
    story.finish();
  }

  @Test
  void anEraInWhichOthersMayHaveServedSinceAFailedFlushIsNotBegun() {
    leaveCBehind();
    story.dismissCheckers();
    story.node(A).switchPath();
    story.node(B).switchPath();
    story.start(A, B, C);
    story.runFor(ofSeconds(3));
    Interception wedges = story.intercept(packet -> packet.message() instanceof Message.Wedge);
    story.node(C).recover(0, Consent.TO_NEWEST_LOG);
    story.runUntil("the era is granted", () -> grantedEra() > 0);
    story.runFor(ofMillis(100));
    // The real disks hear of C's promise, and go on in its era. C hears nothing of that.
    Interception toC = story.intercept(packet -> packet.to().equals(C));
    story.crash(A, B);
    story.runFor(ofSeconds(20));
    story.node(A).switchPath();
    story.node(B).switchPath();
    story.start(A, B);
    story.runFor(ofSeconds(5));
    wedges.lift();
    story.runUntil("A and B serve", () -> story.isReady(A) && story.isReady(B));
    long served = story.node(A).delivered(0).view().orElseThrow().epoch().era();
    assertThat(served).isEqualTo(grantedEra());

    story.crash(A, B);
    toC.lift();
    recoverFromC();

    assertThat(firstViews()).singleElement().matches(view -> view.epoch().era() > served);
    story.finish();
  }

  @Test
  void norIsOneInWhichTheyHaveServedWhileItsCandidateWasPaused() {
    leaveCBehind();
    story.dismissCheckers();
    switchPathsOfAAndB();
    story.start(C);
    story.runFor(ofSeconds(3));
    var answers = watch(packet -> packet.message() instanceof Message.Promise);
    Interception promises = story.intercept(packet -> packet.message() instanceof Message.Promise);
    story.node(C).recover(0, Consent.TO_NEWEST_LOG);
    // The third flush has the most patience.
    for (int flush = 1; flush <= 3; flush++) {
      long earlier = grantedEra();
      story.runUntil("an era is granted", () -> grantedEra() > earlier);
    }
    long granted = grantedEra();
    // The real disks get C's wedge. It then stands still and hears nothing, so its flush goes on.
    switchPathsOfAAndB();
    answers.clear();
    story.runUntil("a real disk promises", () -> !answers.isEmpty());
    story.node(C).setPaused(true);
    Interception toC = story.intercept(packet -> packet.to().equals(C));
    promises.lift();
    story.runUntil("A and B serve", () -> story.isReady(A) && story.isReady(B));
    ClaimedTask lost = succeed(story.openSession("one"), A, Verbs.claim()).getClaims().getTasks(0);
    long served = story.node(A).delivered(0).view().orElseThrow().epoch().era();

    switchPathsOfAAndB();
    toC.lift();
    story.node(C).setPaused(false);
    story.runFor(ofSeconds(10));
    awaitWhole();

    assertThat(firstViews().getFirst().epoch().era()).as("the paused flush").isEqualTo(granted);
    assertThat(firstViews()).noneMatch(view -> view.epoch().era() == served);
    story.resume(0, C);
    ClaimedTask again = succeed(story.openSession("two"), C, Verbs.claim()).getClaims().getTasks(0);
    assertThat(again.getId()).isEqualTo(lost.getId());
    assertThat(again.getToken()).isGreaterThan(lost.getToken());
    assertThat(story.node(C).delivered(0).view().orElseThrow().epoch().era()).isGreaterThan(served);
    story.finish();
  }

  @Test
  void aLaggingCopyWithAnEarlierClockDoesNotBeginAnEraAgain() {
    leaveCBehind();
    Node.Image lagging = story.node(C).image();
    recoverFromC();
    story.resume(0, A);
    ClaimedTask lost = succeed(story.openSession("one"), A, Verbs.claim()).getClaims().getTasks(0);
    story.node(C).rollBack(lagging);
    story.reboot(C);
    story.node(C).jumpWallClock(-3_600_000);

    recoverFromC();
    story.resume(0, A);

    ClaimedTask again = succeed(story.openSession("two"), A, Verbs.claim()).getClaims().getTasks(0);
    assertThat(again.getId()).isEqualTo(lost.getId());
    assertThat(again.getToken()).isGreaterThan(lost.getToken());
    story.finish();
  }

  private void leaveCBehind() {
    story.runFor(ofSeconds(1));
    story.crash(C);
  }

  private void switchPathsOfAAndB() {
    story.node(A).switchPath();
    story.node(B).switchPath();
    story.start(A, B);
  }

  private void loseAAndB() {
    story.dismissCheckers();
    story.wipe(A, B);
    story.start(A, B, C);
    story.runFor(ofSeconds(3));
  }

  private void recoverFromC() {
    loseAAndB();
    vouchAtC();
  }

  private void vouchAtC() {
    assertThat(story.node(C).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    awaitWhole();
  }

  private long grantedEra() {
    return story.sites().map().group(0).era();
  }

  private List<View> firstViews() {
    return story.views().stream().filter(view -> view.cause() == View.Cause.NEW_ERA).toList();
  }
}

package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.group.message.Message;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A claim is retried around the end of its ten minutes, long after its task was completed. */
final class RetryWindowScenariosTest extends DeviceStory {
  private static final Duration JUST_INSIDE = Duration.parse("PT9M59S");
  private static final Duration JUST_OUTSIDE = Duration.parse("PT10M3S");
  private static final Duration SESSION_LIFE = Duration.ofHours(24);

  private Call claim;
  private Duration claimedAt;

  @BeforeEach
  void claimAndComplete() {
    enqueue(A, "x", "y");
    claimedAt = story.now();
    claim = robot.claim(A);
    succeed(robot, A, Verbs.complete(story.await(claim).getClaims().getTasks(0)));
  }

  @Test
  void onAnIdleGroup() {
    long position = story.node(A).delivered(0).position();
    runTo(claimedAt.plus(JUST_INSIDE));

    assertThat(story.node(A).delivered(0).position()).isEqualTo(position);
    assertTheEdge();
  }

  @Test
  void onABusyGroupAndOnARebuiltReplica() {
    for (int second = 1; second < JUST_INSIDE.toSeconds(); second++) {
      runTo(claimedAt.plusSeconds(second));
      succeed(robot, B, Verbs.enqueue(Queues.PUT, Verbs.task("t" + second, 100)));
      if (second == JUST_INSIDE.toSeconds() - 30) {
        story.wipe(C);
        story.start(C);
      }
    }

    assertThat(snapshotsInstalledOn(C)).hasSize(1);
    assertTheEdge();
  }

  @Test
  void afterARecoveryFromOneDisk() {
    story.runFor(Duration.ofSeconds(1));
    story.dismissCheckers();
    story.reboot(ALL);
    Stream.of(ALL).filter(it -> !it.equals(B)).forEach(story::wipe);
    story.runFor(Duration.ofMinutes(9));
    story.start(ALL);
    story.runFor(Duration.ofSeconds(3));
    assertThat(story.node(B).recover(0, Consent.TO_NEWEST_LOG)).isTrue();

    runTo(claimedAt.plus(JUST_INSIDE));
    assertThat(story.resend(claim, A).getReplayed()).isTrue();
    runTo(claimedAt.plus(JUST_OUTSIDE));
    assertThat(story.resend(claim, A).hasFailure()).isTrue();
  }

  @Test
  void afterAColdStart() {
    coldStartAfter(Duration.ofMinutes(9));

    assertTheEdge();
  }

  @Test
  void afterAColdStartThatOutlastsTheWindow() {
    coldStartAfter(JUST_OUTSIDE);

    assertRefusedEverywhere(ErrorCode.OPERATION_EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(ints = {48, -48})
  void afterARestartOfEveryProcessWhileAllWallClocksJumped(int hours) {
    story.dismissCheckers();
    story.crash(ALL);
    jumpWallClocks(Duration.ofHours(hours));
    story.runFor(Duration.ofMinutes(9));
    story.start(ALL);
    story.awaitView(ALL);

    assertTheEdge();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterWallClocksJumpedAheadWhileRebootedNodesWaited(boolean powerFailsAgain) {
    story.dismissCheckers();
    story.reboot(ALL);
    story.runFor(Duration.ofMinutes(4));
    startApartAndJumpWallClocks(Duration.ofDays(2));
    if (powerFailsAgain) {
      coldStartAfter(Duration.ofMinutes(4));
    }
    story.awaitView(ALL);

    assertTheEdge();
  }

  @ParameterizedTest
  @ValueSource(ints = {48, -48})
  void afterWallClocksJumpedWhileRestartedNodesWaitedAndThenThePowerFailed(int hours) {
    story.dismissCheckers();
    story.crash(ALL);
    startApartAndJumpWallClocks(Duration.ofHours(hours));
    coldStartAfter(Duration.ofMinutes(4));

    assertTheEdge();
  }

  @ParameterizedTest
  @ValueSource(ints = {48, -1, -500_000})
  void afterWrongWallClocksWereCorrectedWhileRebootedNodesWaited(int hours) {
    story.dismissCheckers();
    jumpWallClocksInAPowerCut(Duration.ofHours(hours));
    story.runFor(Duration.ofMinutes(4));
    startApartAndJumpWallClocks(Duration.ofHours(-hours));
    story.awaitView(ALL);

    assertTheEdge();
  }

  @Test
  void afterMostMachinesRebootedWithClocksThatAreAhead() {
    story.dismissCheckers();
    story.reboot(A, B, C);
    Stream.of(A, B, C)
        .forEach(node -> story.node(node).jumpWallClock(Duration.ofDays(2).toMillis()));
    story.runFor(Duration.ofMinutes(1));
    story.start(A, B, C);
    story.awaitView(ALL);

    assertTheEdge();
  }

  @KnownIssue("only wall clocks outlast a reboot, and a jump looks like downtime")
  @Test
  void itEndsEarlyAfterAColdStartInWhichAllWallClocksJumpedForward() {
    story.dismissCheckers();
    jumpWallClocksInAPowerCut(Duration.ofHours(1));
    coldStartAfter(Duration.ZERO);

    assertThat(story.resend(claim, A).getFailure().getCode())
        .isEqualTo(ErrorCode.OPERATION_EXPIRED);
  }

  @KnownIssue("only wall clocks outlast a reboot, and a jump hides the downtime")
  @Test
  void itEndsLateAfterALongColdStartInWhichAllWallClocksJumpedBack() {
    story.dismissCheckers();
    jumpWallClocksInAPowerCut(Duration.ofHours(-1));
    coldStartAfter(JUST_OUTSIDE);

    assertThat(story.resend(claim, A).getReplayed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void howeverWallClocksJumpNothingIsAppliedAgain(int hours) {
    story.dismissCheckers();
    jumpWallClocksInAPowerCut(Duration.ofHours(hours));
    coldStartAfter(JUST_OUTSIDE);

    story.resend(claim, A);
    assertThat(story.stateOf("y", A)).isEqualTo(TaskState.READY);
  }

  @Test
  void afterManyRestartsOfEveryProcessOverSlowLinks() {
    theWindowEndsOnTimeAfterMany(() -> story.crash(ALL));
  }

  @Test
  void afterManyPowerCutsOverSlowLinks() {
    theWindowEndsOnTimeAfterMany(() -> story.reboot(ALL));
  }

  @Test
  void notEarlyAfterManyPowerCutsInEachOfWhichTheSequencersClockJumpsAhead() {
    story.dismissCheckers();
    story.lengthen(Duration.ofMillis(200));
    for (int restart = 0; restart < 10; restart++) {
      story.reboot(ALL);
      story.node(A).jumpWallClock(60_000);
      story.start(ALL);
      story.awaitView(ALL);
    }
    runTo(claimedAt.plus(Duration.ofMinutes(10)));

    assertThat(story.resend(claim, A).getReplayed()).isTrue();
  }

  private void theWindowEndsOnTimeAfterMany(Runnable stop) {
    story.dismissCheckers();
    story.lengthen(Duration.ofMillis(200));
    for (int restart = 0; restart < 6; restart++) {
      stop.run();
      story.start(ALL);
      story.awaitView(ALL);
    }
    runTo(claimedAt.plus(Duration.parse("PT10M2.1S")));

    assertThat(story.resend(claim, A).getFailure().getCode())
        .isEqualTo(ErrorCode.OPERATION_EXPIRED);
  }

  /** The new epoch has lasted too short a time for any replica's timers to have run. */
  @Test
  void afterAColdStartThatCameRightAfterAFailover() {
    story.crash(A);
    View view = story.awaitLogged(C, it -> it.cause() == View.Cause.FAILOVER);
    story.runUntil("the view is delivered", () -> story.views().contains(view));
    coldStartAfter(JUST_OUTSIDE);

    assertRefusedEverywhere(ErrorCode.OPERATION_EXPIRED);
  }

  @Test
  void afterAColdStartFromAnEpochThatOnlyAMinoritySaw() {
    Interception lost = story.intercept(packets().from(B).to(D, E).of(Message.Append.class));
    story.crash(A);
    View view = story.awaitLogged(C, it -> it.cause() == View.Cause.FAILOVER);
    assertThat(view.sequencer()).isEqualTo(B);
    assertThat(story.views()).doesNotContain(view);
    story.reboot(ALL);
    lost.lift();
    coldStartAfter(Duration.ofMinutes(9));

    assertThat(story.views()).contains(view);
    assertTheEdge();
  }

  /** Old messages that arrive late must not set a replica's estimate of the time back. */
  @Test
  void afterAColdStartThatCameRightAfterLateMessages() {
    Interception held = story.intercept(packets().from(A).to(C, D, E).of(Message.Append.class));
    story.runFor(Duration.ofMillis(400));
    story.partition(A, B);
    Interception probes = story.intercept(packets().of(Message.Probe.class));
    story.runFor(Duration.ofSeconds(5));
    assertThat(held.hasCaught()).isTrue();
    held.release();
    story.runFor(Duration.ofMillis(200));
    story.reboot(ALL);
    story.mend();
    probes.lift();
    coldStartAfter(Duration.ofMinutes(9));

    assertTheEdge();
  }

  @Test
  void afterAColdStartInWhichTwoClocksLostTheTime() {
    story.reboot(ALL);
    story.node(A).jumpWallClock(-Duration.ofDays(365).toMillis());
    story.node(D).jumpWallClock(-Duration.ofHours(1).toMillis());
    coldStartAfter(Duration.ofMinutes(9));

    assertTheEdge();
  }

  @Test
  void afterTheSessionHasExpired() {
    coldStartAfter(SESSION_LIFE.minusSeconds(10));
    assertThat(story.resend(claim, B).getFailure().getCode())
        .isEqualTo(ErrorCode.OPERATION_EXPIRED);
    enqueue(A, "keeps the manager's session alive");
    runTo(claimedAt.plus(SESSION_LIFE).plusSeconds(5));

    assertThat(story.await(robot.claim(A)).getFailure().getCode())
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
    enqueue(A, "z");
    story.openSession("robot");
    assertRefusedEverywhere(ErrorCode.SESSION_EXPIRED);
  }

  private void assertTheEdge() {
    runTo(claimedAt.plus(JUST_INSIDE));
    for (NodeId node : ALL) {
      Reply replay = story.resend(claim, node);
      assertThat(replay.getReplayed()).isTrue();
      assertThat(replay.getClaims()).isEqualTo(claim.decision().reply().getClaims());
      assertThat(replay.getClaims().getTasks(0).getPayload())
          .isEqualTo(Verbs.task("x").getPayload());
    }

    runTo(claimedAt.plus(JUST_OUTSIDE));
    assertRefusedEverywhere(ErrorCode.OPERATION_EXPIRED);
  }

  private void assertRefusedEverywhere(ErrorCode code) {
    for (NodeId node : ALL) {
      assertThat(story.send(claim.operation(), node).awaitError()).isEqualTo(code);
      assertThat(story.resolve(claim.operation(), node).awaitError()).isEqualTo(code);
    }
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.COMPLETED);
    assertThat(story.stateOf("y", A)).isEqualTo(TaskState.READY);
    story.finish();
  }

  private void startApartAndJumpWallClocks(Duration jump) {
    Interception lost = story.intercept(packets());
    story.start(ALL);
    story.runFor(Duration.ofSeconds(8));
    jumpWallClocks(jump);
    story.runFor(Duration.ofSeconds(4));
    lost.lift();
  }

  private void jumpWallClocksInAPowerCut(Duration jump) {
    story.reboot(ALL);
    jumpWallClocks(jump);
  }

  private void jumpWallClocks(Duration jump) {
    Stream.of(ALL).forEach(node -> story.node(node).jumpWallClock(jump.toMillis()));
  }
}

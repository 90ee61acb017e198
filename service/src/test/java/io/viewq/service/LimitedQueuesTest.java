package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Device;
import io.viewq.state.LogMessage;
import io.viewq.state.MoveNotices;
import io.viewq.state.Ordered;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.tasks.LogVersion;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A token that is limited to one queue names a task that a running update is moving out of it. */
class LimitedQueuesTest extends GroupScenario {
  private static final String LAST = "t999";
  private static final long WINDOW_MILLIS = 4_000 - MoveNotices.NOTICE_MILLIS;

  @BeforeEach
  void enqueueAWave() {
    // A group takes no token until it has the list of revoked ones.
    a.multicast(
        LogMessage.encode(new Ordered.Revocations(LogVersion.V6, 0, 0, RevokedTokens.NONE)));
    a.send(
        manager.enqueue(IntStream.range(0, 1_000).mapToObj(i -> "t" + i).toArray(String[]::new)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itCanNeitherClaimThatTaskNorMoveItBack(int level) {
    stopJobsAt(level);
    beginMove();

    Update.Builder back = Update.newBuilder().setTask(LAST).setQueue(Device.QUEUE);
    assertThat(c.send(limited(it -> it.setUpdate(back))).error()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(c.send(claimLast()).error()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(c.send(robot.claim()).tasks().getFirst().getQueue()).isEqualTo(Device.QUEUE);
  }

  @Test
  void norIfItsNodeHasYetToHearOfTheUpdate() {
    claimBehindAnUnheardUpdateAt(2);
  }

  @Test
  void norThenAtTheFirstLevel() {
    claimBehindAnUnheardUpdateAt(1);
  }

  /** Whenever the claim is sent, and however late its node hears or sends, it is ordered second. */
  @ParameterizedTest
  @ValueSource(longs = {0, 50, 1_000, 1_450, 1_500})
  void norIfTheClaimIsHeldUpOnItsWay(long millisAfterTheMove) {
    stopJobsAt(1);
    b.send(move());
    group.pass(millisAfterTheMove);

    claimThatIsHeldUp();
  }

  @Test
  void norIfItsNodeHasRestartedSinceTheMoveWasAnnounced() {
    stopJobsAt(1);
    b.send(move());
    group.pass(1_000);
    b.send(robot.claim());
    c.dispatcher.writeBack();
    c.restart();

    claimThatIsHeldUp();
  }

  @Test
  void norIfTheLevelRisesWhileTheClaimIsOnItsWay() {
    group.pass(Dispatcher.TICK_MILLIS);
    c.sending = false;
    Client claim = c.send(claimLast());
    stopJobsAt(2);
    b.send(move());
    c.sending = true;
    group.settle();

    assertThat(claim.error()).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void aMoveWhoseNodeDiesOnlyDelaysAClaim() {
    stopJobsAt(1);
    b.send(move());
    b.restart();
    group.pass(MoveNotices.NOTICE_MILLIS + Dispatcher.TICK_MILLIS);
    group.pass(WINDOW_MILLIS - 1_000);
    Client claim = c.send(claimLast());
    group.pass(1_000);

    assertThat(claim.tasks().getFirst().getQueue()).isEqualTo(Device.QUEUE);
  }

  @Test
  void aQuietGroupDelaysNoClaim() {
    group.pass(10_000);

    assertThat(c.send(claimLast()).taskIds()).containsExactly(LAST);
  }

  @Test
  void aMoveThatIsRefusedDelaysNoClaim() {
    group.pass(Dispatcher.TICK_MILLIS);
    b.send(Device.edit(move(), it -> it.setSession("unknown")));
    Client forbidden =
        b.send(Device.edit(move(), it -> it.setOnlyFrom(QueueSet.newBuilder().addNames("hazmat"))));
    group.pass(MoveNotices.NOTICE_MILLIS + Dispatcher.TICK_MILLIS);

    assertThat(forbidden.error()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(c.send(claimLast()).taskIds()).containsExactly(LAST);
  }

  @Test
  void slowDisksOnlyDelayAMove() {
    sendWhileEachEntryTakesSeconds(move());

    assertThat(a.send(Device.getTask(LAST)).result().getTask().getQueue()).isEqualTo("hazmat");
  }

  @Test
  void andALimitedClaim() {
    sendWhileEachEntryTakesSeconds(claimLast());

    assertThat(stateOf(LAST)).isEqualTo(TaskState.CLAIMED);
  }

  private void sendWhileEachEntryTakesSeconds(Request request) {
    group.pass(10_000);
    for (int i = 0; i < 5; i++) {
      c.hearing = false;
      c.sending = true;
      c.send(request);
      group.pass(2_600);
      c.sending = false;
      c.hearing = true;
      group.settle();
    }
  }

  private void claimThatIsHeldUp() {
    c.sending = false;
    Request request = claimLast();
    c.send(request);
    group.pass(MoveNotices.NOTICE_MILLIS + Dispatcher.TICK_MILLIS);
    c.sending = true;
    group.pass(WINDOW_MILLIS + Dispatcher.TICK_MILLIS);

    assertThat(c.send(request).error()).isEqualTo(ErrorCode.FORBIDDEN);
  }

  private void beginMove() {
    b.send(move());
    group.pass(MoveNotices.NOTICE_MILLIS + Dispatcher.TICK_MILLIS);
  }

  private void claimBehindAnUnheardUpdateAt(int level) {
    stopJobsAt(level);
    c.hearing = false;
    beginMove();
    Client claim = c.send(claimLast());
    c.hearing = true;
    group.settle();
    assertThat(claim.error()).isEqualTo(ErrorCode.FORBIDDEN);
  }

  private void stopJobsAt(int level) {
    a.dispatcher.setLevelSource(() -> level);
    group.pass(Dispatcher.TICK_MILLIS);
    a.sending = false; // Only the sequencer's messages carry an operation on.
  }

  private Request move() {
    Where.Builder all = Where.newBuilder().setQueue(Device.QUEUE);
    return Device.edit(
            manager.claim(),
            it -> it.setUpdate(Update.newBuilder().setWhere(all).setQueue("hazmat")))
        .toBuilder()
        .setBearer(Bearer.newBuilder().setToken(1))
        .build();
  }

  private Request claimLast() {
    return limited(it -> it.setClaimTask(ClaimTask.newBuilder().setTask(LAST)));
  }

  private Request limited(UnaryOperator<Write.Builder> command) {
    QueueSet.Builder own = QueueSet.newBuilder().addNames(Device.QUEUE);
    return Device.edit(robot.claim(), it -> command.apply(it).setOnlyFrom(own));
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Device;
import io.viewq.state.LogMessage;
import io.viewq.state.Ordered;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.tasks.LogVersion;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A token that is limited to one queue names a task that a running update is moving out of it. */
class LimitedQueuesTest extends GroupScenario {
  private static final String LAST = "t999";

  @BeforeEach
  void enqueueAWave() {
    // A group takes no token until it has the list of revoked ones.
    a.multicast(
        LogMessage.encode(new Ordered.Revocations(LogVersion.V7, 0, 0, RevokedTokens.NONE)));
    a.send(
        manager.enqueue(IntStream.range(0, 1_000).mapToObj(i -> "t" + i).toArray(String[]::new)));
  }

  @Test
  void itCanNeitherClaimThatTaskNorMoveItBack() {
    stopJobs();
    b.send(move());

    Update.Builder back = Update.newBuilder().setTask(LAST).setQueue(Device.QUEUE);
    assertThat(c.send(limited(it -> it.setUpdate(back))).error()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(c.send(claimLast()).error()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(c.send(robot.claim()).tasks().getFirst().getQueue()).isEqualTo(Device.QUEUE);
  }

  @Test
  void norIfItsNodeHasYetToHearOfTheUpdate() {
    stopJobs();
    c.hearing = false;
    b.send(move());
    Client claim = c.send(claimLast());
    c.hearing = true;
    group.settle();

    assertThat(claim.error()).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void norIfTheClaimIsHeldUpOnItsWay() {
    stopJobs();
    c.sending = false;
    Client claim = c.send(claimLast());
    b.send(move());
    c.sending = true;
    group.settle();

    assertThat(claim.error()).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void withoutAMoveItGetsTheTask() {
    assertThat(c.send(claimLast()).taskIds()).containsExactly(LAST);
  }

  private void stopJobs() {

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

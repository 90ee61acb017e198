package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A token that is limited to one queue names a task that a running update is moving out of it. */
class LimitedQueuesTest extends GroupScenario {
  private static final String LAST = "t999";

  @BeforeEach
  void enqueueAWave() {
    a.send(
        manager.enqueue(IntStream.range(0, 1_000).mapToObj(i -> "t" + i).toArray(String[]::new)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itCanNeitherClaimThatTaskNorMoveItBack(int level) {
    stopJobsAt(level);
    b.send(move());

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
  @ExpectedToFail(
      value = "entries of level 1 must mean what they do to 0.3.0",
      withExceptions = AssertionError.class)
  void norThenAtTheFirstLevel() {
    claimBehindAnUnheardUpdateAt(1);
  }

  private void claimBehindAnUnheardUpdateAt(int level) {
    stopJobsAt(level);
    c.hearing = false;
    b.send(move());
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
        manager.claim(), it -> it.setUpdate(Update.newBuilder().setWhere(all).setQueue("hazmat")));
  }

  private Request claimLast() {
    return limited(it -> it.setClaimTask(ClaimTask.newBuilder().setTask(LAST)));
  }

  private Request limited(UnaryOperator<Write.Builder> command) {
    QueueSet.Builder own = QueueSet.newBuilder().addNames(Device.QUEUE);
    return Device.edit(robot.claim(), it -> command.apply(it).setOnlyFrom(own));
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.state.Device;
import io.viewq.state.LogMessage;
import io.viewq.state.Ordered;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.tasks.LogVersion;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** At level 1, a limited token claims by id through {@code c}, while {@code b} sends a move. */
class LimitedQueuesInASlowGroupTest extends GroupScenario {
  private static final int TASKS = 1_000;
  private static final long STEP_MILLIS = 200;

  private final Request move =
      Device.edit(
              manager.claim(),
              it ->
                  it.setUpdate(
                      Update.newBuilder()
                          .setWhere(Where.newBuilder().setQueue(Device.QUEUE))
                          .setQueue("hazmat")))
          .toBuilder()
          .setBearer(Bearer.newBuilder().setToken(1))
          .build();
  private int nextTask = TASKS;

  static LongStream seeds() {
    return new Random(1).longs(Long.getLong("viewq.modelSeeds", 100));
  }

  @BeforeEach
  void enqueueAWave() {
    a.multicast(
        LogMessage.encode(new Ordered.Revocations(LogVersion.V6, 0, 0, RevokedTokens.NONE)));
    a.send(
        manager.enqueue(IntStream.range(0, TASKS).mapToObj(i -> "t" + i).toArray(String[]::new)));
    group.pass(10_000);
    a.sending = false; // Only the sequencer's messages carry the move on.
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itGetsNoMovingTaskWhateverTheDelaysAndRestarts(long seed) {
    Random random = new Random(seed);
    int stepsOfADelay = 3 + random.nextInt(12);
    int firstMove = random.nextInt(60);
    for (int step = 0; step < 200; step++) {
      for (FakeGroup.Node node : List.of(b, c)) {
        node.sending ^= random.nextInt(stepsOfADelay) == 0;
        node.hearing ^= random.nextInt(stepsOfADelay) == 0;
        if (random.nextInt(node == b ? 30 : 150) == 0) {
          node.dispatcher.writeBack();
          node.restart();
        }
      }
      if (step >= firstMove && step % 5 == 0) {
        b.send(move);
      }
      if (step % 3 == 0) {
        c.send(nextClaim());
      }
      group.leap(STEP_MILLIS);
    }

    assertThat(held()).extracting(ClaimedTask::getQueue).doesNotContain("hazmat");
  }

  @ParameterizedTest
  @ValueSource(longs = {800, 1_600, 2_600, 3_600})
  void neitherKeepsTheOtherOut(long entryMillis) {
    for (long millis = 0; millis < 40_000; millis += entryMillis) {
      setSendingOrElseHearing(true);
      c.send(nextClaim());
      if (millis > 10_000) {
        assertThat(held()).isNotEmpty();
        b.send(move);
      }
      group.pass(entryMillis);
      setSendingOrElseHearing(false);
    }

    assertThat(a.send(Device.getTask("t0")).result().getTask().getQueue()).isEqualTo("hazmat");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveWaitsOutAReservation(boolean hasItsNodeRestartedSince) {
    c.hearing = false;
    b.send(Device.open("other"));
    group.pass(2_000);
    c.hearing = true;
    group.settle();
    c.send(nextClaim());
    if (hasItsNodeRestartedSince) {
      b.dispatcher.writeBack();
      b.restart();
    }

    c.sending = false;
    c.send(nextClaim());
    b.send(move);
    group.pass(3_000);
    c.sending = true;
    group.settle();

    assertThat(held())
        .extracting(ClaimedTask::getQueue)
        .containsExactly(Device.QUEUE, Device.QUEUE);
  }

  private void setSendingOrElseHearing(boolean isSending) {
    for (FakeGroup.Node node : List.of(b, c)) {
      node.sending = isSending;
      node.hearing = !isSending;
    }
    group.settle();
  }

  private List<ClaimedTask> held() {
    Request.Builder read = Request.newBuilder().setZone(Device.ZONE);
    read.setGetWorker(GetWorker.newBuilder().setWorker("robot"));
    return a.send(read.build()).result().getWorker().getHeldList();
  }

  private Request nextClaim() {
    return Device.edit(
        robot.claim(),
        it ->
            it.setClaimTask(ClaimTask.newBuilder().setTask("t" + --nextTask))
                .setOnlyFrom(QueueSet.newBuilder().addNames(Device.QUEUE)));
  }
}

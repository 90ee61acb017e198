package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Request;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Who waits while a replica's store is behind with its compaction. */
final class BulkBrakeTest extends GroupScenario {
  @Test
  void aBatchIsAnsweredLateAndNobodyElseWaits() {
    b.store.behind = true;
    Client batch = b.send(batch("t", 500));

    assertThat(b.send(robot.claim()).taskIds()).containsExactly("t0");
    assertThat(b.send(robot.enqueue("x")).result().hasEnqueued()).isTrue();
    group.pass(400);
    assertThat(batch.isWaiting()).isTrue();
    group.pass(200);
    assertThat(batch.result().getEnqueued().getTasksCount()).isEqualTo(500);

    b.store.behind = false;
    assertThat(b.send(batch("u", 500)).result().hasEnqueued()).isTrue();
  }

  @Test
  void aSecondCopyDoesNotSlipPast() {
    b.store.behind = true;
    Request batch = batch("t", 100);
    b.submit(batch);
    Client copy = b.send(batch);

    assertThat(copy.isWaiting()).isTrue();
    group.pass(200);
    assertThat(copy.result().hasEnqueued()).isTrue();
  }

  @Test
  void aSlowBatchIsStillAnsweredWithinFourSeconds() {
    b.store.behind = true;
    b.sending = false;
    Client batch = b.send(batch("t", 1_000));
    group.pass(3_500);
    b.sending = true;
    group.settle();
    assertThat(batch.isWaiting()).isTrue();

    group.pass(450);
    assertThat(batch.result().hasEnqueued()).isTrue();
  }

  @Test
  void aReplicaThatDepartsAnswersAtOnce() {
    b.store.behind = true;
    Client batch = b.send(batch("t", 1_000));
    b.dispatcher.depart();

    assertThat(batch.result().hasEnqueued()).isTrue();
  }

  @Test
  void aHeldAnswerOutlastsAViewChangeAndARebuild() {
    b.store.behind = true;
    Client batch = b.send(batch("t", 1_000));
    group.resume(0, 0);
    assertThat(b.rebuildFrom(a)).isCompleted();
    assertThat(batch.isWaiting()).isTrue();

    group.pass(1_000);
    assertThat(batch.result().getEnqueued().getTasksCount()).isEqualTo(1_000);
  }

  @Test
  void aReplicaThatLosesItsQuorumStillGivesTheResult() {
    b.store.behind = true;
    Client batch = b.send(batch("t", 1_000));
    b.setServing(false);
    group.pass(1_000);

    assertThat(batch.result().hasEnqueued()).isTrue();
  }

  @Test
  void aRetryElsewhereGetsTheSameResult() {
    b.store.behind = true;
    Request batch = batch("t", 1_000);
    Client held = b.send(batch);
    Client retry = c.send(batch);
    group.pass(1_000);

    assertThat(retry.result().getEnqueued()).isEqualTo(held.result().getEnqueued());
    assertThat(retry.result().getPosition()).isEqualTo(held.result().getPosition());
  }

  private Request batch(String stem, int tasks) {
    return manager.enqueue(
        IntStream.range(0, tasks).mapToObj(i -> stem + i).toArray(String[]::new));
  }
}

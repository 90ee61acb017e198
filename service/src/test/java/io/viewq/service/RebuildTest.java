package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.rows.Key;
import io.viewq.rows.Table;
import io.viewq.state.Device;
import io.viewq.state.levels.LevelException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebuildTest extends GroupScenario {
  @Test
  void aSnapshotFromBeforeLevel2IsKeptForTheReleaseThatCanServeIt() {
    a.send(manager.enqueue("x"));
    Checkpoint stored = b.dispatcher.writeBack();
    b.store.write(stored, changes -> changes.delete(Table.ROWS, Key.tagged(0xFA).build().bytes()));

    CompletableFuture<Void> installed = c.rebuildFrom(b);
    group.settle();

    assertThat(installed)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(LevelException.class);
    assertThat(c.store.checkpoint()).isEqualTo(stored);
    assertThat(c.send(Device.getTask("x")).isWaiting()).isTrue();
  }

  @Test
  void aSnapshotCarriesTasksAndResultsFromOnePosition() {
    c.hearing = false;
    b.send(manager.enqueue("x", "y"));
    Request claim = robot.claim();
    b.send(claim);

    c.rebuildFrom(b).join();

    assertThat(c.send(claim).taskIds()).containsExactly("x");
    assertThat(c.send(robot.claim()).taskIds()).containsExactly("y");
  }

  @Test
  void whatWasInFlightIsUnknownAndWaitersLookAgain() {
    Client waiter = c.send(robot.claim(30_000));
    c.hearing = false;
    Client inFlight = c.send(manager.enqueue("x"));

    c.rebuildFrom(a).join();

    assertThat(waiter.taskIds()).containsExactly("x");
    group.pass(4_000);
    assertThat(inFlight.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aWriteThatCrossedTheSnapshotDoesNothingAfterItsCallerWasToldToGoOn() {
    c.sending = false;
    Client crossed = c.send(manager.enqueue("x"));
    c.rebuildFrom(a).join();
    for (long millis = 0; crossed.isWaiting() && millis < 4_000; millis += Dispatcher.TICK_MILLIS) {
      group.pass(Dispatcher.TICK_MILLIS);
    }
    assertThat(crossed.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

    group.pass(10);
    c.sending = true;
    group.settle();

    assertThat(a.send(Device.getTask("x")).error()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @Test
  void aMessageThatCrossedTheSnapshotAnswersNobodyElse() {
    c.sending = false;
    Client crossed = c.send(manager.enqueue("x"));
    c.rebuildFrom(a).join();
    Client later = c.send(robot.claim());

    c.sending = true;
    group.settle();

    assertThat(later.taskIds()).containsExactly("x");
    group.pass(4_000);
    assertThat(crossed.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aLargeWriteThatWasLostWithTheSnapshotCanBeSentAgainOnceItHasExpired() {
    String[] ids =
        IntStream.range(0, 1_000).mapToObj("task-%020d"::formatted).toArray(String[]::new);
    Request batch = manager.enqueue(ids);
    c.rebuildFrom(a).join();
    c.sending = false;
    Client lost = c.send(batch);
    c.outbox.clear();
    c.sending = true;

    group.pass(5_000);
    assertThat(lost.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(c.send(robot.claim()).tasks()).isEmpty();
    c.send(batch);

    assertThat(c.send(robot.claim()).taskIds()).containsExactly(ids[0]);
  }

  @Test
  void aMessageThatTheGroupGaveUpIsNoticedAtTheNextDelivery() {
    c.sending = false;
    Client lost = c.send(manager.enqueue("x"));
    c.outbox.clear();
    c.sending = true;

    assertThat(c.send(robot.claim()).tasks()).isEmpty();
    assertThat(lost.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void theStoreIsLeftAloneWhileACommitRuns() {
    long saved = a.dispatcher.writeBack().position();
    a.send(manager.enqueue("pick", Device.task("x").setDelayMs(100)));
    a.store.commitGate = new CompletableFuture<>();
    CompletableFuture<Void> commit = a.rebuildFrom(b);

    Client read = a.send(Device.getTask("x"));
    Client waiter = a.send(robot.claim(30_000));
    group.pass(1_500);
    assertThat(a.dispatcher.writeBack().position()).isEqualTo(saved);
    CompletableFuture<Long> snapshot =
        a.dispatcher.snapshot().thenApply(s -> s.checkpoint().position());
    assertThat(snapshot).isNotDone();
    assertThat(commit).isNotDone();

    a.store.commitGate.complete(null);
    group.pass(Dispatcher.TICK_MILLIS);
    group.pass(Dispatcher.TICK_MILLIS);

    assertThat(commit).isCompleted();
    assertThat(snapshot).isCompletedWithValue(saved + 1);
    assertThat(read.result().getTask().getId()).isEqualTo("x");
    assertThat(waiter.taskIds()).containsExactly("x");
  }

  @Test
  void aFailedCommitIsReportedAndEndsService() {
    c.store.commitGate = CompletableFuture.failedFuture(new IllegalStateException("disk failed"));

    assertThat(c.rebuildFrom(a)).isCompletedExceptionally();
    group.pass(2_000);
    assertThat(c.send(robot.claim()).error()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void aFailureToWriteBackForASnapshotReachesTheThreadWhichStopsTheNode() {
    a.send(manager.enqueue("x"));
    a.store.onWrite =
        () -> {
          throw new IllegalStateException("a broken invariant");
        };

    assertThatIllegalStateException().isThrownBy(() -> a.dispatcher.snapshot().isDone());
    assertThatIllegalStateException().isThrownBy(() -> a.dispatcher.backup().isDone());
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.Device;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replica {@code b} has to wait for its disk whenever a task is named. */
class FetchTest extends GroupScenario {
  @BeforeEach
  void stallTheDisk() {
    a.send(manager.enqueue("x", "y"));
    b.store.disk = new CompletableFuture<>();
  }

  @AfterEach
  void letTheDiskAnswer() {
    b.store.disk.complete(null);
    group.settle();
  }

  @Test
  void otherSessionsGoAheadOfACallThatWaitsForItsRows() {
    Client cancel = b.send(cancel("y"));

    assertThat(b.send(robot.claim()).taskIds()).containsExactly("x");
    assertThat(cancel.isWaiting()).isTrue();
    letTheDiskAnswer();
    assertThat(cancel.result().getChanged().getState()).isEqualTo(TaskState.CANCELLED);
  }

  @Test
  void itsOwnSessionDoesNot() {
    b.send(cancel("x"));

    assertThat(b.send(manager.claim(1_000)).taskIds()).containsExactly("y");
  }

  @Test
  void aCallWhoseRowsNeverComeIsRefusedAndNeverSent() {
    Client cancel = b.send(cancel("x"));

    group.pass(4_000);
    letTheDiskAnswer();

    assertThat(cancel.error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void aReadWaitsForTheDeliveriesBeforeItsBarrier() {
    a.send(cancel("x"));
    a.send(robot.claim());

    Client read = b.send(Device.getWorker("robot"));

    assertThat(read.isWaiting()).isTrue();
    letTheDiskAnswer();
    assertThat(read.result().getWorker().getHeld(0).getId()).isEqualTo("y");
  }

  @Test
  void aViewComesAfterTheDeliveriesThatWait() {
    a.send(cancel("x"));
    assertThat(b.dispatcher.resultDigest()).isNotEqualTo(a.dispatcher.resultDigest());

    group.resume(0, 0);

    assertThat(b.dispatcher.resultDigest()).isEqualTo(a.dispatcher.resultDigest());
  }

  @Test
  void soDoesASnapshot() {
    a.send(cancel("x"));

    var _ = b.rebuildFrom(a);

    assertThat(b.send(robot.claim()).taskIds()).containsExactly("y");
  }

  private Request cancel(String id) {
    return Device.edit(manager.claim(), write -> write.setCancel(Cancel.newBuilder().setTask(id)));
  }
}

package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import org.junit.jupiter.api.Test;

/** A replica's group moves away while it has requests under way. */
final class DepartureTest extends GroupScenario {
  @Test
  void everyCallIsAnsweredWithoutAnotherTick() {
    Client waiting = b.send(robot.claim(60_000));
    b.sending = false;
    Client inFlight = b.send(manager.enqueue("x"));
    b.setServing(false);
    Client pending = b.send(manager.enqueue("y"));

    b.dispatcher.depart();

    assertThat(inFlight.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(waiting.error()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(pending.error()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(b.submit(robot.claim()).error()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void whatWasInFlightLeavesTheNodesBudgets() {
    Request enqueue = manager.enqueue("x");
    b.sending = false;
    b.send(enqueue);
    assertThat(b.memory.busyReplicas).hasValue(1);

    b.setServing(false);
    group.pass(2_500);
    b.dispatcher.depart();

    assertThat(b.memory.busyReplicas).hasValue(0);
  }

  @Test
  void aLateBackupLeavesTheStoreAlone() {
    b.dispatcher.depart();

    assertThat(b.dispatcher.backup()).isCompletedExceptionally();
  }
}

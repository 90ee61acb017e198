package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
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
  void aClaimWhoseWaitEndedDuringTheHandoverIsPassedOnToo() {
    Client parked = b.send(robot.claim(60_000));
    Client ended = b.send(robot.claim(100));
    b.setServing(false);
    group.pass(200);
    List<Caller> passed = new ArrayList<>();

    b.dispatcher.passWaitsTo((_, caller) -> passed.add(caller));

    assertThat(passed).containsExactlyInAnyOrder(parked, ended);
  }

  @Test
  void aClaimWhoseWaitEndedLongAgoKeepsItsDeadline() {
    Client ended = b.send(robot.claim(100));
    b.setServing(false);
    group.pass(1_200);

    b.dispatcher.passWaitsTo((_, _) -> {});
    group.pass(3_000);

    assertThat(ended.error()).isEqualTo(ErrorCode.NO_QUORUM);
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

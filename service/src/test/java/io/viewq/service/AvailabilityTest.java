package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.Device;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AvailabilityTest extends GroupScenario {
  @Test
  void aShortBreakDelaysRequestsAndKeepsTheirOrder() {
    b.setServing(false);
    Client enqueue = b.send(manager.enqueue("x"));
    Client claim = b.send(robot.claim());
    group.pass(1_900);
    assertThat(enqueue.isWaiting()).isTrue();

    b.setServing(true);
    group.settle();

    assertThat(claim.taskIds()).containsExactly("x");
  }

  @Test
  void anOutageRefusesOnlyWhatWasNeverMulticast() {
    b.sending = false;
    Client multicast = b.send(manager.enqueue("x"));
    b.setServing(false);
    Client held = b.send(manager.enqueue("y"));

    group.pass(2_000);

    assertThat(held.error()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(b.submit(Device.getTask("x")).error()).isEqualTo(ErrorCode.NO_QUORUM);

    b.sending = true;
    b.setServing(true);
    group.settle();
    assertThat(multicast.result().getEnqueued().getTasks(0).getCreated()).isTrue();
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
    assertThat(a.send(Device.getTask("y")).error()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @Test
  void aStuckReplicaStillAnswersInTime() {
    b.hearing = false;
    Client write = b.send(manager.enqueue("x"));
    Client read = b.send(Device.getTask("x"));
    Client waiter = b.send(robot.claim(1_000));

    group.pass(4_000);
    assertThat(write.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(read.error()).isEqualTo(ErrorCode.NO_QUORUM);
    group.pass(1_000);
    assertThat(waiter.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aRefusalIsNotRemembered() {
    b.sending = false;
    Device stranger = new Device("unknown");
    for (int i = 0; i < Admission.MAX_REQUESTS; i++) {
      b.submit(stranger.claim());
    }
    group.settle();
    Request enqueue = manager.enqueue("x");

    assertThat(b.send(enqueue).error()).isEqualTo(ErrorCode.OVERLOADED);
    b.sending = true;
    group.settle();
    assertThat(b.send(enqueue).result().getReplayed()).isFalse();
  }

  @Test
  void bulkEnqueuesLeaveRoomForClaims() {
    ByteString payload = ByteString.copyFromUtf8("\"" + "p".repeat(200_000) + "\"");
    List<Client> enqueues = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      enqueues.add(b.submit(manager.enqueue("pick", Device.task("t" + i).setPayload(payload))));
    }

    assertThat(enqueues.getLast().error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(robot.claim()).taskIds()).containsExactly("t0");
  }

  @Test
  void aLowDiskRefusesOnlyNewEnqueues() {
    Request finished = manager.enqueue("x");
    Request refused = manager.enqueue("y");
    b.send(finished);
    b.dispatcher.setDiskLow(true);

    assertThat(b.send(refused).error()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(b.send(finished).result().getReplayed()).isTrue();
    assertThat(b.send(robot.claim()).taskIds()).containsExactly("x");

    b.dispatcher.setDiskLow(false);
    assertThat(b.send(refused).result().getReplayed()).isFalse();
  }

  @Test
  void readsShareABarrierButNeverAnEarlierOne() {
    b.hearing = false;
    a.send(manager.enqueue("x"));
    b.submit(Device.getTask("x"));
    b.send(Device.getTask("x"));
    assertThat(b.barriersAsked).isEqualTo(1);

    long position = a.send(manager.enqueue("y")).result().getPosition();
    Client later = b.send(Device.getTask("y"));
    assertThat(b.barriersAsked).isEqualTo(2);
    b.hearing = true;
    group.settle();

    assertThat(later.result().getPosition()).isEqualTo(position);
  }

  @Test
  void progressIsReportedOnceForARunOfDeliveries() {
    int before = b.appliedReports;

    a.submit(manager.enqueue("x"));
    a.send(manager.enqueue("y"));

    assertThat(b.appliedReports).isEqualTo(before + 1);
  }
}

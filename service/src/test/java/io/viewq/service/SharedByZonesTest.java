package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One zone's load must leave the other zones of its group their part. */
class SharedByZonesTest {
  private static final int WAIT_MILLIS = 60_000;

  private final FakeGroup group = new FakeGroup(new RequestMemory(1 << 20, 0, 1 << 20));
  private final FakeGroup.Node node = group.a;
  private final Device robot = group.open("robot");

  @Test
  void anotherZonesClaimCanStillWait() {
    Reply opened = node.send(elsewhere(Device.open("robot"))).result();
    Device neighbour = new Device(opened.getSessionOpened().getSession());
    Client last;
    do {
      last = node.send(robot.claim(WAIT_MILLIS));
    } while (last.isWaiting());

    assertThat(last.error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(node.send(elsewhere(neighbour.claim(WAIT_MILLIS))).isWaiting()).isTrue();
  }

  @Test
  void anotherZonesReadIsStillAdmitted() {
    Client last;
    do {
      last = node.submit(Device.getTask("x"));
    } while (last.isWaiting());

    assertThat(last.error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(node.send(elsewhere(Device.getTask("x"))).error())
        .isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @Test
  void slowReadsTakeTurnsWithAnotherZonesAndTheirExcessIsOverload() throws Exception {
    ByteString payload = ByteString.copyFromUtf8("1".repeat(100 << 10));
    node.send(robot.enqueue(Device.QUEUE, Device.task("x").setPayload(payload)));
    List<ErrorCode> outcomes = new ArrayList<>();
    Client neighbour = readBehindSlowOnes(outcomes);
    for (int turn = 0; turn < 5; turn++) {
      node.dispatcher.drain();
    }
    assertThat(neighbour.error()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    assertThat(outcomes).as("slow answers, while no time has passed for their rest").hasSize(1);

    while (outcomes.size() < 20) {
      group.stall(Dispatcher.TICK_MILLIS);
      node.dispatcher.tick();
      node.dispatcher.drain();
    }
    assertThat(outcomes).containsOnly(ErrorCode.ERROR_CODE_UNSPECIFIED, ErrorCode.OVERLOADED);
  }

  @Test
  void slowReadsWithSmallAnswersTakeTurnsToo() throws Exception {
    node.send(robot.enqueue("x"));
    List<ErrorCode> outcomes = new ArrayList<>();
    Client neighbour = readBehindSlowOnes(outcomes);

    node.dispatcher.drain();
    node.dispatcher.drain();

    assertThat(neighbour.error()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  /** Returns another zone's read, which shares its barrier with twenty that take 500 ms each. */
  private Client readBehindSlowOnes(List<ErrorCode> outcomes) throws Exception {
    Caller slow =
        new Caller() {
          @Override
          public void reply(Reply reply) {
            outcomes.add(reply.getFailure().getCode());
            group.stall(reply.hasFailure() ? 0 : 500);
          }

          @Override
          public boolean isGone() {
            return false;
          }
        };
    for (int i = 0; i < 20; i++) {
      node.dispatcher.submit(ValidRequest.of(Device.getTask("x")), slow);
    }
    Client neighbour = node.submit(elsewhere(Device.getTask("x")));
    node.dispatcher.drain();
    node.dispatcher.barrierPassed(node.barriersAsked);
    return neighbour;
  }

  private static Request elsewhere(Request request) {
    return request.toBuilder().setZone("elsewhere").build();
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two groups on one node, which has room in flight for one large payload. */
class LargeCallsTest {
  private static final ByteString LARGEST =
      ByteString.copyFromUtf8("1".repeat(Limits.PAYLOAD_BYTES));

  private final RequestMemory memory = new RequestMemory(16 << 20, 0, 100 << 10);
  private final FakeGroup first = new FakeGroup(memory);
  private final FakeGroup second = new FakeGroup(memory);
  private final Device robot = second.open("robot");

  @Test
  void aLargeRequestWaitsForAnotherGroupsAndOnlyItsOwnSessionWaitsBehindIt() {
    Device other = second.open("other");
    occupy();

    Client large = second.a.send(enqueueLarge(robot, "x"));
    Client behind = second.a.send(robot.claim());

    assertThat(large.isWaiting()).isTrue();
    assertThat(behind.isWaiting()).isTrue();
    assertThat(second.a.send(other.claim()).tasks()).isEmpty();
    release();
    assertThat(behind.taskIds()).containsExactly("x");
  }

  @Test
  void aClaimIsLargeIfItsQueueHasLargeTasksWhicheverReplicaTookThem() {
    second.b.send(enqueueLarge(robot, "x"));
    occupy();

    Client claim = second.a.send(robot.claim());

    assertThat(claim.isWaiting()).isTrue();
    release();
    assertThat(claim.taskIds()).containsExactly("x");
  }

  @Test
  void aRetryOfALargeClaimIsLargeButAClaimOnTheEmptiedQueueIsNot() {
    second.b.send(enqueueLarge(robot, "x"));
    Request claim = robot.claim();
    second.b.send(claim);
    occupy();

    assertThat(second.a.send(robot.claim()).tasks()).isEmpty();
    assertThat(second.a.send(claim).isWaiting()).isTrue();
  }

  @Test
  void aCallThatGetsNoTurnInTimeIsRefusedAndHoldsNobodyUp() {
    occupy();
    Client large = second.a.send(enqueueLarge(robot, "x"));

    second.pass(3_000);

    assertThat(large.error()).isEqualTo(ErrorCode.OVERLOADED);
    release();
    assertThat(first.a.send(enqueueLarge(first.open("p"), "y")).result().hasEnqueued()).isTrue();
  }

  @Test
  void aGroupThatLosesItsQuorumGivesItsTurnUp() {
    occupy();
    first.a.setServing(false);
    first.pass(4_000);

    assertThat(second.a.send(enqueueLarge(robot, "x")).result().hasEnqueued()).isTrue();
  }

  @Test
  void largeRequestsThatUseUpTheirMemoryLeaveRoomForSmallOnesInTheSameGroup() {
    Device other = second.open("other");
    occupy();
    List<Client> flood = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      flood.add(second.a.send(enqueueLarge(robot, "x" + i)));
    }

    assertThat(flood.getLast().error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(memory.mayAdmit(Limits.REQUEST_BYTES)).isFalse();
    assertThat(second.a.send(other.enqueue("small")).result().hasEnqueued()).isTrue();
  }

  @Test
  void aReadOrAnOpeningWhoseAnswerCouldNotBeSentIsRefusedBeforeItTakesEffect() {
    second.a.send(enqueueLarge(robot, "x"));
    second.a.send(robot.claim());
    for (Request request : List.of(Device.getTask("x"), Device.open("robot"))) {
      second.a.send(request).result();
      int logSize = second.logSize();
      Client cramped = new Client();
      cramped.roomBytes = 100 << 10;

      second.a.submit(request, cramped);
      second.settle();

      assertThat(cramped.error()).isEqualTo(ErrorCode.OVERLOADED);
      assertThat(second.logSize()).isEqualTo(logSize);
    }
  }

  @Test
  void aLargeTaskThatHasLeftOneQueueMakesNoClaimOnAnotherLarge() {
    Claim.Builder both = Claim.newBuilder().addQueues("urgent").addQueues(Device.QUEUE);
    second.b.send(robot.enqueue("urgent", Device.task("x").setPayload(LARGEST)));
    second.b.send(robot.claim(0, both));
    second.b.send(robot.enqueue("a", "b", "c", "d", "e", "f"));
    occupy();

    Request claim = null;
    for (int i = 0; i < 6; i++) {
      claim = robot.claim(0, both);
      assertThat(second.a.send(claim).tasks()).hasSize(1);
    }
    assertThat(second.a.send(claim).result().getReplayed()).isTrue();
  }

  @Test
  void aClaimIsLargeAlsoIfItsTasksAreOlderThanTheProcess() {
    second.b.send(enqueueLarge(robot, "x"));
    var _ = second.a.rebuildFrom(second.b);
    second.settle();
    second.a.restart();
    second.settle();
    occupy();

    Client claim = second.a.send(robot.claim());

    assertThat(claim.isWaiting()).isTrue();
    release();
    assertThat(claim.taskIds()).containsExactly("x");
  }

  @Test
  void whatIsStuckWithoutAQuorumLeavesRoomForOneLargeRequestAtATime() {
    RequestMemory little = new RequestMemory(1 << 20, 0, 100 << 10);
    FakeGroup stopped = new FakeGroup(little);
    FakeGroup healthy = new FakeGroup(little);
    Device producer = stopped.open("producer");
    Device loader = healthy.open("loader");
    Device other = healthy.open("other");
    stopped.a.sending = false;
    Client stuck = stopped.a.send(enqueueLarge(producer, "x"));
    stopped.a.setServing(false);
    stopped.pass(4_000);
    assertThat(stuck.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

    assertThat(little.mayAdmit(Limits.REQUEST_BYTES)).isTrue();
    Client one = healthy.a.submit(enqueueLarge(loader, "x"));
    Client another = healthy.a.send(enqueueLarge(other, "y"));

    assertThat(one.result().hasEnqueued()).isTrue();
    assertThat(another.error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(healthy.a.send(enqueueLarge(other, "y")).result().hasEnqueued()).isTrue();
  }

  /** Leaves a large request in flight in the first group. */
  private void occupy() {
    Device producer = first.open("producer");
    first.a.sending = false;
    first.a.send(enqueueLarge(producer, "x"));
  }

  private void release() {
    first.a.sending = true;
    first.settle();
    second.settle();
  }

  private static Request enqueueLarge(Device device, String id) {
    return device.enqueue(Device.QUEUE, Device.task(id).setPayload(LARGEST));
  }
}

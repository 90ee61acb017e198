package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.tasks.EntryLimits;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients see of requests that are too much for the entry that they arrive in. */
class DeferralTest extends GroupScenario {
  private static final ByteString LARGEST =
      ByteString.copyFromUtf8("1".repeat(Limits.PAYLOAD_BYTES));

  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void aClaimBehindManyHeldLocksIsSentAgainUntilItIsApplied(int waitMillis) {
    Claim.Builder claim = holdLocksAheadOfTheLastTask();
    int entries = group.logSize();

    assertThat(b.send(robot.claim(waitMillis, claim)).taskIds()).containsExactly("last");

    // Replicas of different builds must agree on this number: see ResultDigestTest.
    assertThat(group.logSize() - entries).isEqualTo(2);
  }

  @Test
  void aDeferredClaimIsUndecidedSoItCanBeAbortedAndItsSuccessorWaits() {
    Request claim = robot.claim(0, holdLocksAheadOfTheLastTask());
    Request successor =
        Device.edit(robot.enqueue("x"), write -> write.setAfter(claim.getWrite().getSeq()));
    Client client = deferOnce(claim);

    assertThat(a.send(successor).error()).isEqualTo(ErrorCode.OUT_OF_ORDER);
    assertThat(a.send(Device.resolve(claim)).result().getResolved().hasOriginal()).isFalse();
    b.sending = true;
    group.settle();

    assertThat(client.error()).isEqualTo(ErrorCode.OPERATION_ABORTED);
    assertThat(stateOf("last")).isEqualTo(TaskState.READY);
  }

  @Test
  void aRetryOnAnotherReplicaGoesOnWhereTheFirstCopyStopped() {
    Request claim = robot.claim(0, holdLocksAheadOfTheLastTask());
    deferOnce(claim);
    b.restart();
    int entries = group.logSize();

    assertThat(c.send(claim).taskIds()).containsExactly("last");
    assertThat(group.logSize() - entries).isEqualTo(1);
  }

  @Test
  void aDeferredClaimRestsAsLongAsItsEntryTookSoThatSlowerReplicasKeepUp() {
    Request claim = robot.claim(0, holdLocksAheadOfTheLastTask());
    c.store.onWrite = () -> group.stall(200); // It has no cache, so it writes after each entry.
    Client client = c.send(claim);

    group.pass(100);
    assertThat(client.isWaiting()).isTrue();
    group.pass(100);
    assertThat(client.taskIds()).containsExactly("last");
  }

  @Test
  void oneEntryBuildsFewLargeAnswersAndTheRestFollowAsReads() {
    b.send(manager.enqueue(Device.QUEUE, Device.task("x").setPayload(LARGEST)));
    Request claim = robot.claim();
    b.send(claim);
    b.sending = false;
    List<Client> clients =
        IntStream.range(0, 10)
            .boxed()
            .flatMap(_ -> Stream.of(Device.open("robot"), Device.resolve(claim)))
            .map(b::send)
            .toList();
    int barriers = b.barriersAsked;

    b.sendOutboxAsOneEntry();
    group.settle();

    assertThat(b.barriersAsked).isGreaterThan(barriers);
    assertThat(clients)
        .allSatisfy(
            it -> assertThat(it.result().getSerializedSize()).isGreaterThan(LARGEST.size()));
  }

  /** Leaves the next copy in the outbox of {@code b}. */
  private Client deferOnce(Request claim) {
    b.sending = false;
    Client client = b.send(claim);
    b.sendOutbox();
    group.settle();
    assertThat(client.isWaiting()).isTrue();
    return client;
  }

  /** Returns a claim with one and a half times as many lanes to park as an operation may. */
  private Claim.Builder holdLocksAheadOfTheLastTask() {
    int eager = 1 + EntryLimits.DEFAULT.lanesPerLock();
    int queues = 16;
    int locks = EntryLimits.DEFAULT.lanesPerEntry() * 3 / 4 / queues;
    Claim.Builder claim = Claim.newBuilder();
    for (int step = 0; step < eager + queues; step++) {
      Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("step-" + step);
      for (int lock = 0; lock < locks; lock++) {
        enqueue.addTasks(Device.task(step + "-" + lock).setLock("pallet-" + lock));
      }
      a.send(Device.edit(manager.claim(), write -> write.setEnqueue(enqueue))).result();
      if (step >= eager) {
        claim.addQueues(enqueue.getQueue());
      }
    }
    a.send(manager.claim(0, Claim.newBuilder().addQueues("step-0").setMax(locks)));
    a.send(manager.enqueue(claim.getQueues(queues - 1), Device.task("last")));
    return claim;
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.Device;
import io.viewq.state.tasks.EntryLimits;
import java.util.ArrayList;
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

  /** The queue that the locks are taken in, and those whose lanes are parked at once. */
  private static final int EAGER_QUEUES = 1 + EntryLimits.DEFAULT.lanesPerLock();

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
  void aSessionsLaterWritesDoNotPassADeferredOne() {
    Request claim = robot.claim(0, holdLocksAheadOfTheLastTask());
    c.sending = false;
    List<Client> clients = new ArrayList<>(List.of(c.send(claim), c.send(robot.enqueue("x"))));
    c.store.onWrite = () -> group.stall(200);
    c.sending = true;
    group.settle();
    c.store.onWrite = () -> {};
    int entries = group.logSize();
    clients.add(c.send(robot.enqueue("y")));
    clients.add(c.send(robot.enqueue("z")));
    assertThat(group.logSize()).as("nothing is sent only to be deferred").isEqualTo(entries);
    c.send(manager.enqueue("of another session")).result();

    group.pass(1_000);

    assertThat(clients.stream().map(it -> it.result().getPosition())).isSorted();
  }

  @Test
  void aWriteGoesOnOnceTheDeferredOneBeforeItIsGivenUp() {
    Request claim = robot.claim(0, holdLocksAheadOfTheLastTask());
    c.store.onWrite = () -> group.stall(200);
    Client deferred = c.send(claim);
    c.store.onWrite = () -> {};
    Client next = c.send(robot.enqueue("x"));

    deferred.leave();
    group.pass(1_000);

    assertThat(next.result().hasEnqueued()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderThatWaitsItsTurnKeepsItsLease(boolean namesItsPredecessor) {
    Claim.Builder slow = holdLocksAheadOfTheLastTask();
    Configure.Builder requeue =
        Configure.newBuilder().setQueue(Device.QUEUE).setOnOverdue(OnOverdue.REQUEUE);
    a.send(Device.edit(manager.claim(), write -> write.setConfigure(requeue)));
    a.send(manager.enqueue("x"));
    ClaimedTask task =
        a.send(robot.claim(0, Claim.newBuilder().addQueues(Device.QUEUE).setLeaseMs(2_000)))
            .tasks()
            .getFirst();
    Request claim = robot.claim(0, slow);
    long after = namesItsPredecessor ? claim.getWrite().getSeq() : 0;
    c.store.onWrite = () -> group.stall(200);
    c.send(claim);
    c.store.onWrite = () -> {};
    c.send(Device.edit(robot.extend(task), write -> write.setAfter(after)));
    c.sending = false;

    group.pass(2_500);

    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
  }

  @Test
  void aHoldersWriteThatAsksForNoOrderPassesADeferredClaim() {
    Claim.Builder slow = holdLocksAheadOfTheLastTask();
    a.send(manager.enqueue("x"));
    ClaimedTask task = a.send(robot.claim()).tasks().getFirst();
    c.store.onWrite = () -> group.stall(200);
    c.send(robot.claim(0, slow));
    c.store.onWrite = () -> {};

    Client renewal = c.send(robot.extend(task));

    assertThat(renewal.result().hasFailure()).isFalse();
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
  void aWokenClaimThatIsDeferredLeavesItsTaskToTheNextInLine() {
    Claim.Builder slow = Claim.newBuilder();
    IntStream.range(0, 16).forEach(step -> slow.addQueues("step-" + (EAGER_QUEUES + step)));
    Client first = c.send(robot.claim(30_000, slow.addQueues(Device.QUEUE)));
    Client second = c.send(group.open("other").claim(30_000));
    c.hearing = false;
    a.send(manager.enqueue("x"));
    holdLocksAheadOfTheLastTask();
    c.sending = false;
    c.hearing = true;
    group.settle();
    c.store.onWrite = () -> group.stall(200);
    c.sending = true;
    group.settle();

    assertThat(second.taskIds()).containsExactly("x");
    assertThat(first.taskIds()).containsExactly("last");
  }

  @Test
  void aFloodOfTimersRestsOnceItHasRunForASecond() {
    a.send(
        Device.edit(
            manager.claim(),
            write ->
                write.setConfigure(
                    Configure.newBuilder()
                        .setQueue(Device.QUEUE)
                        .setOnOverdue(OnOverdue.REQUEUE))));
    for (int batch = 0; batch < 4; batch++) {
      String prefix = batch + "-";
      a.send(
          manager.enqueue(
              IntStream.range(0, 1_000).mapToObj(i -> prefix + i).toArray(String[]::new)));
      a.send(
          robot.claim(0, Claim.newBuilder().addQueues(Device.QUEUE).setMax(1_000).setLeaseMs(9)));
    }
    a.dispatcher.setCacheBytes(0);
    a.store.onWrite = () -> group.stall(600);

    group.leap(50);
    assertThat(stateOf("1-999")).isEqualTo(TaskState.READY);
    assertThat(stateOf("3-999")).isEqualTo(TaskState.CLAIMED);
    group.pass(1_000);
    assertThat(stateOf("3-999")).isEqualTo(TaskState.READY);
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
            .flatMap(_ -> Stream.of(Device.open("robot", "boot"), Device.resolve(claim)))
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
    int queues = 16;
    int locks = EntryLimits.DEFAULT.lanesPerEntry() * 3 / 4 / queues;
    Claim.Builder claim = Claim.newBuilder();
    for (int step = 0; step < EAGER_QUEUES + queues; step++) {
      Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("step-" + step);
      for (int lock = 0; lock < locks; lock++) {
        enqueue.addTasks(Device.task(step + "-" + lock).setLock("pallet-" + lock));
      }
      a.send(Device.edit(manager.claim(), write -> write.setEnqueue(enqueue))).result();
      if (step >= EAGER_QUEUES) {
        claim.addQueues(enqueue.getQueue());
      }
    }
    a.send(manager.claim(0, Claim.newBuilder().addQueues("step-0").setMax(locks)));
    a.send(manager.enqueue(claim.getQueues(queues - 1), Device.task("last")));
    return claim;
  }
}

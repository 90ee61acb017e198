package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.Device;
import io.viewq.state.LogMessage;
import io.viewq.state.RequestTiming;
import io.viewq.state.ResultDigest;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetriesTest extends GroupScenario {
  private static final long WINDOW = FakeGroup.RETRY_WINDOW_MILLIS;

  @Test
  void aWriteKeepsItsResultThoughItsFingerprintHasChangedSinceRelease010()
      throws InvalidRequestException {
    Request enqueue =
        manager.enqueue(
            Device.QUEUE,
            Device.task("twice").setPayload(ByteString.copyFromUtf8("{\"a\":1,\"a\":2}")));
    ValidRequest valid = ValidRequest.of(enqueue);
    assertThat(valid.formerFingerprint()).isNotEqualTo(valid.fingerprint());
    a.multicast(
        new LogMessage(
                LogMessage.Kind.REQUEST, -1, RequestTiming.NONE, valid.formerFingerprint(), enqueue)
            .encode());
    group.settle();

    assertThat(b.send(enqueue).result().getReplayed()).isTrue();
  }

  @Test
  void anOperationThatIsOrderedTwiceIsAppliedOnce() {
    a.send(manager.enqueue("x", "y"));
    Request claim = robot.claim();
    int before = group.logSize();

    Client original = a.submit(claim);
    Client retry = b.send(claim);

    assertThat(group.logSize()).isEqualTo(before + 2);
    assertThat(original.result().getReplayed()).isFalse();
    assertThat(retry.result()).isEqualTo(original.result().toBuilder().setReplayed(true).build());
    assertThat(stateOf("y")).isEqualTo(TaskState.READY);
  }

  @Test
  void aLargeWriteIsOrderedOnceHoweverOftenItIsRetried() {
    Request enqueue = largeEnqueue();
    int before = group.logSize();
    b.sending = false;
    Client original = b.send(enqueue);
    group.pass(1_000);
    assertThat(b.send(enqueue).error()).isEqualTo(ErrorCode.OVERLOADED);
    b.sending = true;
    group.settle();
    group.pass(1_000);

    assertThat(c.send(enqueue).result())
        .isEqualTo(original.result().toBuilder().setReplayed(true).build());
    assertThat(group.logSize()).isEqualTo(before + 1);
  }

  @Test
  void aLargeRetryIsJudgedLikeASmallOne() {
    Request enqueue = largeEnqueue();
    a.send(enqueue);
    Request other =
        Device.edit(
            enqueue, write -> write.setEnqueue(write.getEnqueue().toBuilder().setQueue("other")));

    assertThat(b.send(other).error()).isEqualTo(ErrorCode.OPERATION_MISMATCH);
    assertThat(c.send(enqueue.toBuilder().setActingAs("robot").build()).error())
        .isEqualTo(ErrorCode.FORBIDDEN);
    group.pass(WINDOW + 2_000);
    assertThat(b.send(enqueue).error()).isEqualTo(ErrorCode.OPERATION_EXPIRED);
  }

  @Test
  void noRetryIsOrderedWhileEntriesTakeSeconds() {
    Request enqueue = manager.enqueue("x");
    b.hearing = false;
    Client first = b.send(enqueue);
    group.pass(5_000);
    assertThat(first.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    b.hearing = true;
    group.settle();
    int before = group.logSize();

    assertThat(b.send(enqueue).result().getReplayed()).isTrue();
    assertThat(group.logSize()).isEqualTo(before);
  }

  @Test
  void aLargeWriteOfASupersededSessionIsNotOrdered() {
    group.open("manager");
    int before = group.logSize();

    assertThat(b.send(largeEnqueue()).error()).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
    assertThat(group.logSize()).isEqualTo(before);
  }

  @Test
  void aLargeWriteOfAnExpiredSessionIsNotOrdered() {
    group.pass(Duration.ofHours(25).toMillis());
    int before = group.logSize();

    assertThat(b.send(largeEnqueue()).error()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(group.logSize()).isEqualTo(before);
  }

  @Test
  void aLargeWriteOfASessionThatALaggingReplicaHasYetToHearOfKeepsItsPlace() {
    b.hearing = false;
    Device loader = group.open("loader");
    Client large = b.send(largeEnqueueBy(loader));
    Client claim = b.send(loader.claim());
    b.hearing = true;
    group.settle();

    assertThat(large.result().getEnqueued().getTasks(0).getCreated()).isTrue();
    assertThat(claim.taskIds()).containsExactly("x");
  }

  private Request largeEnqueue() {
    return largeEnqueueBy(manager);
  }

  private static Request largeEnqueueBy(Device device) {
    ByteString payload = ByteString.copyFromUtf8("1".repeat(20 << 10));
    return device.enqueue(Device.QUEUE, Device.task("x").setPayload(payload));
  }

  @Test
  void aCopyThatWasNeverOrderedDoesNotBlockTheRetry() {
    Request enqueue = manager.enqueue("x");
    b.sending = false;
    assertThat(b.send(enqueue).isWaiting()).isTrue();
    b.restart();
    b.sending = true;

    assertThat(b.send(enqueue).result().getReplayed()).isFalse();
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void emptyClaimsAndRefusalsAreResultsLikeAnyOther() {
    Request claim = robot.claim();
    Request release = robot.release("x");
    a.send(claim);
    long refusedAt = a.send(release).answer().getPosition();
    a.send(manager.enqueue("x"));

    assertThat(b.send(claim).tasks()).isEmpty();
    Client retry = c.send(release);
    assertThat(retry.error()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    assertThat(retry.answer().getPosition()).isPositive().isEqualTo(refusedAt);
  }

  @Test
  void anIdBelongsToOneOperation() {
    Request enqueue = manager.enqueue("x");
    a.send(enqueue);
    Request other = Device.edit(manager.enqueue("y"), write -> write.setSeq(1));

    assertThat(b.send(other).error()).isEqualTo(ErrorCode.OPERATION_MISMATCH);
    assertThat(b.send(enqueue).result().getReplayed()).isTrue();
  }

  @Test
  void aResultLastsTheWholeWindowOnRestartedAndRebuiltReplicas() {
    a.send(manager.enqueue("x"));
    Request claim = robot.claim();
    ClaimedTask task = a.send(claim).tasks().getFirst();
    a.send(robot.completeAndClaim(task));
    b.dispatcher.writeBack();
    b.restart();
    c.rebuildFrom(a).join();

    group.leap(WINDOW);
    for (FakeGroup.Node node : group.nodes) {
      assertThat(node.send(claim).tasks()).containsExactly(task);
    }
    group.leap(2_000);
    for (FakeGroup.Node node : group.nodes) {
      assertThat(node.send(claim).error()).isEqualTo(ErrorCode.OPERATION_EXPIRED);
      assertThat(node.send(Device.resolve(claim)).error()).isEqualTo(ErrorCode.OPERATION_EXPIRED);
      assertThat(node.send(Device.lookUp(claim)).error()).isEqualTo(ErrorCode.OPERATION_EXPIRED);
    }
    group.leap(Duration.ofHours(24).toMillis());
    assertThat(a.send(claim).error()).isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void downtimeCountsTowardTheWindow() {
    Request enqueue = manager.enqueue("x");
    a.send(enqueue);

    group.resume(Long.MAX_VALUE, WINDOW - 1_000);
    assertThat(a.send(enqueue).result().getReplayed()).isTrue();
    group.resume(Long.MAX_VALUE, WINDOW + 3_000);
    assertThat(a.send(enqueue).error()).isEqualTo(ErrorCode.OPERATION_EXPIRED);
  }

  @Test
  void resolveRulesOutADelayedOriginal() {
    a.send(manager.enqueue("x"));
    Request claim = robot.claim();
    b.sending = false;
    Client delayed = b.send(claim);

    assertThat(a.send(Device.resolve(claim)).result().getResolved().hasOriginal()).isFalse();
    b.sending = true;
    group.settle();

    assertThat(delayed.error()).isEqualTo(ErrorCode.OPERATION_ABORTED);
    assertThat(c.send(Device.resolve(claim)).result().hasResolved()).isTrue();
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void resolveGivesTheOriginalReply() {
    Request enqueue = manager.enqueue("x");
    Reply original = a.send(enqueue).result();

    assertThat(b.send(Device.resolve(enqueue)).result().getResolved().getOriginal())
        .isEqualTo(original);
  }

  @Test
  void aLookUpLeavesADelayedOriginalFreeToHappen() {
    Request enqueue = manager.enqueue("x");
    b.sending = false;
    Client delayed = b.send(enqueue);

    assertThat(a.send(Device.lookUp(enqueue)).result().getResolved().getUndecided()).isTrue();
    b.sending = true;
    group.settle();

    assertThat(c.send(Device.lookUp(enqueue)).result().getResolved())
        .isEqualTo(Resolved.newBuilder().setOriginal(delayed.result()).build());
  }

  @Test
  void aLookUpKnowsWhatCanNeverHappen() {
    Request aborted = robot.claim();
    Request superseded = robot.claim();
    a.send(Device.resolve(aborted));
    a.send(Device.open("robot"));

    for (Request claim : List.of(aborted, superseded)) {
      Reply reply = b.send(Device.lookUp(claim)).result();
      assertThat(reply.hasResolved()).isTrue();
      assertThat(reply.getResolved()).isEqualTo(Resolved.getDefaultInstance());
    }
  }

  @Test
  void aReplayNamesTheTasksThatItNoLongerHolds() {
    a.send(manager.enqueue("x", "y"));
    Request claim = robot.claim();
    Request complete = robot.completeAndClaim(a.send(claim).tasks().getFirst());
    a.send(complete);
    assertThat(b.send(claim).result().getRevokedList()).containsExactly("x");
    assertThat(b.send(complete).result().getRevokedList()).isEmpty();

    a.send(manager.release("y"));
    assertThat(a.send(robot.claim()).taskIds()).containsExactly("y");

    assertThat(b.send(complete).result().getRevokedList()).containsExactly("y");
  }

  @Test
  void duplicatesInFlightShareOneMulticast() {
    Request enqueue = manager.enqueue("x");
    int before = group.logSize();

    Client first = b.submit(enqueue);
    Client second = b.submit(enqueue);
    Client different = b.send(Device.edit(manager.enqueue("y"), write -> write.setSeq(1)));

    assertThat(group.logSize()).isEqualTo(before + 2);
    assertThat(second.result()).isEqualTo(first.result().toBuilder().setReplayed(true).build());
    assertThat(different.error()).isEqualTo(ErrorCode.OPERATION_MISMATCH);
  }

  @Test
  void aDuplicateOnALaggingReplicaLearnsWhatWasRevokedBeforeItArrived() {
    a.send(manager.enqueue("x"));
    Request claim = robot.claim();
    b.hearing = false;
    b.send(claim);
    a.send(manager.release("x"));
    int before = group.logSize();

    Client duplicate = b.send(claim);
    b.hearing = true;
    group.settle();

    assertThat(group.logSize()).isEqualTo(before);
    assertThat(duplicate.result().getRevokedList()).containsExactly("x");
  }

  @Test
  void anOperationWaitsForExactlyTheOneThatItFollows() {
    Request first = manager.enqueue("x");
    Request second = Device.edit(manager.enqueue("y"), write -> write.setAfter(1));
    a.send(manager.enqueue("z"));

    assertThat(a.send(second).error()).isEqualTo(ErrorCode.OUT_OF_ORDER);
    a.send(first);
    assertThat(a.send(second).result().getReplayed()).isFalse();
  }

  @Test
  void anAbortedOperationLetsNoSuccessorPassThatNeedsItApplied() {
    Request first = manager.enqueue("x");
    Request aborted = manager.enqueue("y");
    Request last = Device.edit(manager.enqueue("z"), write -> write.setAfterApplied(true));
    b.send(Device.resolve(aborted));

    assertThat(a.send(Device.edit(last, write -> write.setAfter(2))).error())
        .isEqualTo(ErrorCode.OUT_OF_ORDER);
    a.send(first);
    assertThat(a.send(Device.edit(last, write -> write.setAfter(1))).result().hasEnqueued())
        .isTrue();
    Request plain = Device.edit(manager.enqueue("w"), write -> write.setAfter(2));
    assertThat(a.send(plain).result().hasEnqueued()).isTrue();
  }

  @Test
  void theDigestTellsDifferentResultsApart() {
    FakeGroup other = new FakeGroup();
    Device otherManager = other.open("manager");
    other.open("robot");

    a.send(manager.enqueue("x"));
    other.a.send(otherManager.enqueue("y"));

    ResultDigest digest = a.dispatcher.resultDigest();
    assertThat(other.a.dispatcher.resultDigest().position()).isEqualTo(digest.position());
    assertThat(other.a.dispatcher.resultDigest().hash()).isNotEqualTo(digest.hash());
  }

  @Test
  void aReplayedExtensionSaysThatItsTaskWasTakenAway() {
    a.send(manager.enqueue("x"));
    Request extend = robot.extend(a.send(robot.claim()).tasks().getFirst());
    Reply first = a.send(extend).result();
    assertThat(b.send(extend).result().getRevokedList()).isEmpty();

    a.send(manager.release("x"));
    a.send(group.open("second").claim());

    assertThat(b.send(extend).result())
        .isEqualTo(first.toBuilder().setReplayed(true).addRevoked("x").build());
  }

  @Test
  void andThatAnotherDeviceHasTakenItsWorkersName() {
    Device replaced = group.open("replaced");
    a.send(manager.enqueue("x"));
    Request claim = replaced.claim();
    Request extend = replaced.extend(a.send(claim).tasks().getFirst());
    Reply first = a.send(extend).result();

    var _ = group.open("replaced");

    assertThat(b.send(extend).result())
        .isEqualTo(first.toBuilder().setReplayed(true).addRevoked("x").build());
    assertThat(b.send(claim).result().getRevokedList()).isEmpty();
  }

  @Test
  void anExtensionThatSharesAFlightHearsOfAReleaseBeforeIt() {
    a.send(manager.enqueue("x"));
    Request extend = robot.extend(a.send(robot.claim()).tasks().getFirst());
    b.hearing = false;
    b.send(extend);
    a.send(manager.release("x"));

    Client duplicate = b.send(extend);
    b.hearing = true;
    group.settle();

    assertThat(duplicate.result().getRevokedList()).containsExactly("x");
  }

  @Test
  void aResolvedClaimListsWhatItNoLongerHolds() {
    a.send(manager.enqueue("x", "y"));
    Request claim = robot.claim(0, Claim.newBuilder().addQueues(Device.QUEUE).setMax(2));
    Reply first = a.send(claim).result();
    a.send(manager.release("y"));

    for (Request question : List.of(Device.resolve(claim), Device.lookUp(claim))) {
      Reply answer = b.send(question).result();
      assertThat(answer.getResolved().getOriginal()).isEqualTo(first);
      assertThat(answer.getRevokedList()).containsExactly("y");
    }
  }

  @Test
  void aLookUpEndsWithTheWindowInAQuietGroupToo() {
    Request first = robot.claim();
    a.send(first);
    group.leap(FakeGroup.RETRY_WINDOW_MILLIS - 1_000);
    a.send(robot.claim());
    group.leap(3_000);

    assertThat(b.send(Device.lookUp(first)).error()).isEqualTo(ErrorCode.OPERATION_EXPIRED);
  }
}

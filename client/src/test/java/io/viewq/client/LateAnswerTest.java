package io.viewq.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.Payloads;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that say that a worker holds a task which it has lost since. */
class LateAnswerTest extends ScriptedTest {
  private static final Duration HEDGE = Duration.ofMillis(200);
  private static final ClaimedTask TASK = ClaimedTask.newBuilder().setId("t").build();

  // An answer is late after 2 s plus the hedge delay, which a slow start raises to about 0.7 s.
  private static final Duration LATE = Duration.ofSeconds(3);

  @Test
  void aReplayedExtensionOfALostTaskFails() {
    cluster.script = copy -> copy.answer(extended().addRevoked("t"));
    assertThatThrownBy(open(cluster.client()).extend(TASK)::run)
        .isInstanceOfSatisfying(
            TaskException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.STALE_TOKEN));
  }

  @Test
  void aReplayedExtensionOfALostTaskFailsThoughItsWholeReplyIsWanted() {
    cluster.script = copy -> copy.answer(extended().addRevoked("t"));
    assertThatThrownBy(open(cluster.client()).extend(TASK).wholeReply()::run)
        .isInstanceOf(TaskException.class);
  }

  @Test
  void aToolThatBuildsItsOwnExtensionGetsTheNodesReply() {
    cluster.script = copy -> copy.answer(extended().addRevoked("t"));
    Write.Builder extension =
        Write.newBuilder().setSession("s").setSeq(1).setExtend(Extend.newBuilder().setTask("t"));
    Request request = Request.newBuilder().setZone("z").setWrite(extension).build();
    assertThat(cluster.client().build().call(request).run().getRevokedList()).containsExactly("t");
  }

  @Test
  void aLateExtensionIsChecked() throws Exception {
    assertThatThrownBy(answerLate(session().extend(TASK), extended(), 1)::get)
        .hasCauseInstanceOf(TaskException.class);
  }

  @Test
  void aHedgedCopysLateAnswerDoesNotPassForTheCheck() throws Exception {
    assertThatThrownBy(answerLate(session().extend(TASK), extended(), 2)::get)
        .hasCauseInstanceOf(TaskException.class);
  }

  /** Its pongs show only when it wrote the answer, and it may have been cut off from its group. */
  @Test
  void aLateExtensionIsCheckedThoughItsNodeHasTalkedAllAlong() throws Exception {
    cluster.placeOn(1);
    var extension = session().extend(TASK).start();
    Received first = nextCopies(1).getFirst();
    Thread.sleep(LATE);

    cluster.script = copy -> copy.answer(extended().addRevoked("t"));
    first.answer(extended());

    assertThatThrownBy(extension::get).hasCauseInstanceOf(TaskException.class);
  }

  @Test
  void soIsTheTaskOfAClaimThatHasWaitedThere() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE).pingInterval(HEDGE));
    var claim = session.claim(Duration.ofMinutes(10), "pick").start();
    Received first = nextCopies(1).getFirst();
    Thread.sleep(LATE);

    cluster.script = copy -> copy.answer(again(copy, claimed("kept", "t").build()).addRevoked("t"));
    first.answer(claimed("kept", "t"));

    assertThat(claim.get()).extracting(ClaimedTask::getId).containsExactly("kept");
  }

  @Test
  void theAnswerToAHedgedCheckIsNoOlderThanTheCheck() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE).pingInterval(Duration.ofHours(1)));
    var claim = session.claim(Duration.ofMinutes(10), "pick").start();
    Received parked = cluster.next(copy -> copy.request().hasWrite());
    Thread.sleep(4_500); // Too long for a first check, if that were as old as the claim.
    parked.answer(claimed("t"));
    Received check = cluster.next(copy -> copy.request().getWithoutPayloads());
    check.node().silent = true;
    cluster.next(copy -> copy.request().getWithoutPayloads());

    check.answer(Reply.newBuilder().setResolved(Resolved.newBuilder().setOriginal(claimed("t"))));

    assertThat(claim).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void aLateClaimIsChecked() throws Exception {
    var claim = session().claim(Duration.ofMinutes(1), "pick");
    assertThat(answerLate(claim, claimed("kept", "t"), 1).get())
        .extracting(ClaimedTask::getId)
        .containsExactly("kept");
  }

  @Test
  void aSecondLateAnswerDoesNotCallOffTheCheckOfAWaitingClaim() throws Exception {
    Duration never = Duration.ofHours(1);
    Session session = open(cluster.client().minHedgeDelay(HEDGE).pingInterval(never));
    var claim = session.claim(Duration.ofMinutes(10), "pick").start();
    Received first = cluster.next();
    Thread.sleep(LATE);
    // A node never answers a copy that has been called off.
    Set<Long> calledOff = ConcurrentHashMap.newKeySet();
    Executor shortly = CompletableFuture.delayedExecutor(100, MILLISECONDS);
    cluster.script =
        copy -> {
          calledOff.add(copy.request().getAbandon().getId());
          shortly.execute(
              () -> {
                if (copy.request().hasGetOperation()
                    && !calledOff.contains(copy.request().getId())) {
                  copy.answer(again(copy, claimed("t").build()));
                }
              });
        };

    first.answer(claimed("t"));
    first.answer(claimed("t")); // As a hedged copy's would come.

    assertThat(claim).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void aCheckSharesItsLinkWithNoAnswerThatItHasOutdated() throws Exception {
    Session session = session();
    setSilent(true);
    var claim = session.claim("pick").start();
    List<Received> copies = nextCopies(2);
    Received spare = copies.getFirst();
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              spare.trickle(claimed("t".repeat(100_000)), 1_000, Duration.ofMillis(50));
              return null;
            }));
    Thread.sleep(LATE);
    setSilent(false);

    copies.getLast().answer(claimed("t"));

    // The node finds that out when it next writes.
    for (int i = 0; i < 500 && !spare.socket().isClosed(); i++) {
      Thread.sleep(10);
    }
    assertThat(spare.socket().isClosed()).isTrue();
    assertThat(claim).isNotDone();
  }

  @Test
  void aResolvedClaimTellsWhatWasRevoked() {
    Resolved.Builder resolved = Resolved.newBuilder().setOriginal(claimed("kept", "t"));
    cluster.script = copy -> copy.answer(Reply.newBuilder().setResolved(resolved).addRevoked("t"));
    Zone zone = cluster.client().build().zone("dock");
    OperationId id = new OperationId("robot", 1);

    assertThat(zone.resolve(id).run().orElseThrow().getRevokedList()).containsExactly("t");
    assertThat(zone.operation(id).run().getOriginal().getRevokedList()).containsExactly("t");
  }

  @Test
  void aLargeAnswerIsSentOnceAndCheckedByASmallRead() throws Exception {
    cluster.placeOn(1);
    var claim = session().claim("pick").start();
    Received first = cluster.next();
    Thread.sleep(LATE);
    first.answer(claimed(held("kept", 1), held("t", 2)));

    Received check = cluster.next();
    assertThat(check.request().getWithoutPayloads()).isTrue();
    assertThat(check.request().getGetOperation())
        .isEqualTo(GetOperation.newBuilder().setSession("robot").setSeq(1).build());
    Resolved.Builder done = Resolved.newBuilder().setOriginal(claimed("kept", "t"));
    check.answer(Reply.newBuilder().setResolved(done).addRevoked("t"));

    assertThat(claim.get()).containsExactly(held("kept", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsWhatAnOpeningSaysIsHeld(boolean isSuperseded) throws Exception {
    cluster.answersOpenings = false;
    cluster.placeOn(1);
    ViewqClient client = cluster.client().minHedgeDelay(HEDGE).build();
    var session = client.zone("dock").openSession("robot").start();
    Received first = cluster.next();
    Thread.sleep(LATE);
    List<ClaimedTask> held = List.of(held("kept", 1), held("lost", 2), held("claimed anew", 3));
    first.answer(
        Reply.newBuilder()
            .setSessionOpened(
                SessionOpened.newBuilder()
                    .setSession("c-0-7")
                    .setWorker("robot")
                    .addAllHeld(held)));

    Received check = cluster.next();
    assertThat(check.request().getGetWorker().getWorker()).isEqualTo("robot");
    WorkerInfo.Builder now =
        WorkerInfo.newBuilder().addHeld(held("kept", 1)).addHeld(held("claimed anew", 4));
    now.setGeneration(isSuperseded ? 8 : 7);
    check.answer(Payloads.leftOutOf(Reply.newBuilder().setWorker(now).build()).toBuilder());

    assertThat(session.get().held()).isEqualTo(isSuperseded ? List.of() : List.of(held("kept", 1)));
  }

  @Test
  void aLateListIsReadAgainIfItsWorkerHasClaimedSince() throws Exception {
    cluster.placeOn(1);
    var list = session().zone().heldBy("robot").start();
    Received first = cluster.next();
    Thread.sleep(LATE);
    Reply now =
        Reply.newBuilder().setWorker(WorkerInfo.newBuilder().addHeld(held("next", 2))).build();
    cluster.script =
        copy ->
            copy.answer(
                (copy.request().getWithoutPayloads() ? Payloads.leftOutOf(now) : now).toBuilder());

    first.answer(Reply.newBuilder().setWorker(WorkerInfo.newBuilder().addHeld(held("done", 1))));

    assertThat(list.get()).containsExactly(held("next", 2));
  }

  @Test
  void anAnswerThatBeginsInTimeAndThenStallsIsChecked() throws Exception {
    cluster.placeOn(1);
    var claim = session().claim("pick").start();
    Received first = nextCopies(1).getFirst();
    cluster.script = copy -> copy.answer(again(copy, claimed("t").build()).addRevoked("t"));

    first.trickle(claimed("t"), 2, LATE);

    assertThat(claim.get()).isEmpty();
  }

  private static ClaimedTask held(String id, long token) {
    ByteString payload = ByteString.copyFromUtf8("1".repeat(100_000));
    return ClaimedTask.newBuilder().setId(id).setToken(token).setPayload(payload).build();
  }

  private static Reply.Builder claimed(ClaimedTask first, ClaimedTask second) {
    return Reply.newBuilder().setClaims(Claims.newBuilder().addTasks(first).addTasks(second));
  }

  /** Returns what a node says of a decided operation, to a retry or to a look-up. */
  private static Reply.Builder again(Received copy, Reply original) {
    return copy.request().hasGetOperation()
        ? Reply.newBuilder().setResolved(Resolved.newBuilder().setOriginal(original))
        : original.toBuilder();
  }

  private Session session() {
    return open(cluster.client().minHedgeDelay(HEDGE));
  }

  /** The network holds the first copies' answers back, and meanwhile the task "t" is taken away. */
  private <T> CompletableFuture<T> answerLate(Call<T> call, Reply.Builder reply, int copies)
      throws Exception {
    setSilent(true);
    CompletableFuture<T> result = call.start();
    List<Received> late = nextCopies(copies);
    Thread.sleep(LATE);
    Reply original = reply.build();
    late.forEach(copy -> copy.answer(original.toBuilder()));
    cluster.script = copy -> copy.answer(again(copy, original).addRevoked("t"));
    setSilent(false);
    return result;
  }

  private List<Received> nextCopies(int count) throws InterruptedException {
    List<Received> copies = new ArrayList<>();
    while (copies.size() < count) {
      Received received = cluster.next();
      if (received.request().hasWrite()) {
        copies.add(received);
      }
    }
    return copies;
  }

  private void setSilent(boolean isSilent) {
    IntStream.rangeClosed(1, 5).forEach(number -> cluster.node(number).silent = isSilent);
  }

  private static Reply.Builder extended() {
    return Reply.newBuilder().setChanged(Changed.newBuilder().setState(TaskState.CLAIMED));
  }
}

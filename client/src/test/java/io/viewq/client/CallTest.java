package io.viewq.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.Framing;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.TaskState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CallTest extends ScriptedTest {
  @Test
  void anIdIsKnownBeforeSendingAndCanBeResolvedByAnotherClient() throws Exception {
    Operation<?> cancel = open(cluster.client()).cancel("t");
    String saved = cancel.id().toString();
    var _ = cancel.start();
    Received sent = cluster.next();
    assertThat(saved).isEqualTo(sent.write().getSession() + ":" + sent.write().getSeq());

    var outcome = cluster.client().build().zone("dock").resolve(OperationId.parse(saved)).start();
    Received resolve = cluster.next();
    assertThat(resolve.request().getResolve().getSeq()).isEqualTo(sent.write().getSeq());
    resolve.answer(Reply.newBuilder().setResolved(Resolved.newBuilder().setOriginal(cancelled())));
    assertThat(outcome.get()).contains(cancelled().build());
  }

  @Test
  void aReplayedClaimLeavesOutRevokedTasks() {
    cluster.script = copy -> copy.answer(claimed("kept", "lost").addRevoked("lost"));
    assertThat(open(cluster.client()).claim("pick").run())
        .extracting(ClaimedTask::getId)
        .containsExactly("kept");
  }

  @Test
  void aRefusalCarriesItsDetails() {
    Failure.Builder held =
        Failure.newBuilder()
            .setCode(ErrorCode.TASK_UNAVAILABLE)
            .setState(TaskState.CLAIMED)
            .setHolder("other");
    cluster.script = copy -> copy.answer(Reply.newBuilder().setFailure(held));
    TaskException e =
        catchThrowableOfType(TaskException.class, open(cluster.client()).claimTask("t")::run);
    assertThat(e.state()).contains(TaskState.CLAIMED);
    assertThat(e.holder()).contains("other");
  }

  @ParameterizedTest
  @EnumSource(names = {"SESSION_EXPIRED", "SESSION_SUPERSEDED"})
  void anUndecidedOperationIsNotMovedToANewSession(ErrorCode end) throws Exception {
    Session session = open(cluster.client());
    // Unlike a write, an opening does not reach the test, so it is counted.
    int openings = cluster.openings.get();
    var cancel = session.cancel("t").start();
    Received lost = cluster.next();
    lost.hangUp();
    Received retry = cluster.next();
    assertThat(retry.write()).isEqualTo(lost.write());
    retry.refuse(end);
    assertThatThrownBy(cancel::get)
        .cause()
        .isInstanceOfSatisfying(ViewqException.class, e -> assertThat(e.code()).isEqualTo(end));

    var _ = session.zone().task("t").start();
    assertThat(cluster.next(next -> !next.request().hasResolve()).request().hasGetTask()).isTrue();
    assertThat(cluster.openings).hasValue(openings);
  }

  @Test
  void waitingOnAnIoThreadFails() throws Exception {
    Session session = open(cluster.client());
    var first = session.cancel("t").start();
    var blocking = first.thenApply(_ -> session.cancel("u").run());
    var joining = first.thenApply(_ -> session.cancel("v").start().thenApply(x -> x).join());
    cluster.next().answer(cancelled());
    assertThatThrownBy(blocking::get).hasCauseInstanceOf(IllegalStateException.class);
    assertThatThrownBy(joining::get).hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void pendingCallsAreBounded() throws Exception {
    Session session = open(cluster.client().maxPending(1));
    var first = session.cancel("t").start();
    assertThat(catchThrowableOfType(ViewqException.class, session.cancel("u")::run).code())
        .isEqualTo(ErrorCode.OVERLOADED);

    cluster.next().answer(cancelled());
    first.get();
    var _ = session.cancel("v").start();
    assertThat(cluster.next().write().getCancel().getTask()).isEqualTo("v");
  }

  @Test
  void closingFailsWhatIsPendingAndWhatFollows() throws Exception {
    ViewqClient client = cluster.client().build();
    Session session = client.zone("dock").openSession("robot").run();
    CompletableFuture<?> pending = session.cancel("t").start();
    cluster.next();
    client.close();
    assertThatThrownBy(pending::get).hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(session.zone().queues()::run).isInstanceOf(NoAnswerException.class);

    cluster.close();
    assertThatThrownBy(session.zone().queues()::run).isInstanceOf(NoAnswerException.class);
  }

  @Test
  void closingDuringTheFirstLookUpFailsTheCallsOfAllClientsOnThoseThreads() throws Exception {
    cluster.node(1).silent = true;
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      ViewqClient client = cluster.client().maxPending(Integer.MAX_VALUE).build();
      calls.add(client.zone("dock").queues().deadline(Duration.ofHours(1)).start());
    }
    while (cluster.node(1).connections() < calls.size()) {
      Thread.sleep(1);
    }

    cluster.close();

    for (CompletableFuture<?> call : calls) {
      assertThatThrownBy(call::get).hasCauseInstanceOf(NoAnswerException.class);
    }
  }

  @Test
  void anInterruptEndsTheWaitWithTheId() {
    Operation<?> cancel = open(cluster.client()).cancel("t");
    Thread.currentThread().interrupt();
    var e = catchThrowableOfType(OutcomeUnknownException.class, cancel::run);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(e.id()).isEqualTo(cancel.id());
  }

  @Test
  void aFutureThatIsEndedFromOutsideEndsItsCall() throws Exception {
    Session session = open(cluster.client());
    List<Consumer<CompletableFuture<List<ClaimedTask>>>> ways =
        List.of(
            claim -> claim.orTimeout(1, MILLISECONDS).exceptionally(_ -> List.of()).join(),
            claim -> claim.completeOnTimeout(List.of(), 1, MILLISECONDS).join());
    for (var end : ways) {
      var claim = session.claim(Duration.ofMinutes(1), "pick").start();
      long seq = cluster.next(copy -> copy.request().hasWrite()).write().getSeq();
      end.accept(claim);
      Received resolve = cluster.next(copy -> copy.request().hasResolve());
      assertThat(resolve.request().getResolve().getSeq()).isEqualTo(seq);
    }
  }

  @Test
  void halfOfASurrogatePairIsRefusedAndNotReplaced() {
    cluster.script = copy -> copy.answer(cancelled());
    Session session = open(cluster.client());
    String whole = "box? \uD83D\uDCE6";
    String cut = whole.substring(0, whole.length() - 1);
    session.cancel(whole).run();

    assertThat(
            Stream.<ThrowingCallable>of(
                () -> session.cancel(cut).run(),
                () -> session.zone().heldBy(cut).run(),
                () -> session.enqueue("q", '"' + cut + '"').run()))
        .extracting(call -> catchThrowableOfType(ViewqException.class, call).code())
        .containsOnly(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void theIdOfAHandMadeRequestIsIgnored() {
    cluster.script = copy -> copy.answer(cancelled());
    Request request =
        Request.newBuilder().setId(1).setZone("dock").setGetTask(GetTask.newBuilder()).build();
    assertThat(cluster.client().build().call(request).run().hasChanged()).isTrue();
  }

  @Test
  void largeMessagesPassAndOversizedOnesAreRefusedHere() {
    cluster.script =
        copy -> {
          Enqueued.Builder echo = Enqueued.newBuilder();
          for (NewTask task : copy.write().getEnqueue().getTasksList()) {
            echo.addTasks(EnqueuedTask.newBuilder().setIdBytes(task.getPayload()));
          }
          copy.answer(Reply.newBuilder().setEnqueued(echo));
        };
    Session session = open(cluster.client());
    String payload = "7".repeat(Limits.PAYLOAD_BYTES);
    NewTask task = NewTask.newBuilder().setPayload(ByteString.copyFromUtf8(payload)).build();

    assertThat(session.enqueue("q", Collections.nCopies(15, task)).run())
        .hasSize(15)
        .allMatch(echoed -> echoed.getId().equals(payload));
    Call<?> oversized = session.enqueue("q", Collections.nCopies(20, task));
    assertThat(catchThrowableOfType(ViewqException.class, oversized::run).code())
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void aMissedDeadlineSaysWhatIsWrongWithTheNodes() {
    cluster.node(1).preamble = Framing.PREAMBLE + 1;
    ViewqClient client = cluster.client().build();
    Call<?> describe = client.describeCluster().deadline(Duration.ofMillis(50));
    String message;
    do {
      message = catchThrowableOfType(NoAnswerException.class, describe::run).getMessage();
    } while (!message.contains("("));
    assertThat(message).contains(cluster.node(1).address() + ": speaks protocol version 2, not 1");
  }

  @Test
  void malformedAddressesAndIdsAreRefused() {
    for (String node : List.of("host", "host:0", "host:65535", "http://host:7400", "")) {
      assertThatThrownBy(() -> ViewqClient.connect(node)).hasMessageContaining("HOST:PORT");
    }
    assertThatThrownBy(() -> OperationId.parse("s:0")).hasMessageContaining("SESSION:SEQ");
  }
}

package io.viewq.api;

import static io.viewq.api.HttpSocket.write;
import static io.viewq.api.TestPorts.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.FakeBackend.Call;
import io.viewq.api.connection.PortLimits;
import io.viewq.group.detector.Waits;
import io.viewq.protocol.Framing;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.service.holders.HolderCommands;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The ports report each way in which they keep a holder waiting. */
class WaitingHoldersTest {
  private static final int GROUP = ZoneTable.of(FakeBackend.GROUPS).groupOf("z");
  private static final int OTHER_GROUP = GROUP + 1;
  private static final int LONG_MILLIS = 1_000;
  private static final String LARGE = "1".repeat(2_000);
  private static final String COMPLETE = "{\"task\":\"t\",\"token\":1,\"result\":" + LARGE + "}";
  private static final Reply.Builder DONE =
      Reply.newBuilder().setChanged(Changed.newBuilder().setState(TaskState.READY));

  @AutoClose private final TestPorts node = new TestPorts();

  @Test
  void aRefusedResolveCountsLikeTheCommandThatItAsksAbout() throws Exception {
    Resolve.Builder resolve = Resolve.newBuilder().setSession("s").setSeq(1);
    node.greeted().send(Request.newBuilder().setId(1).setZone("z").setResolve(resolve));
    node.backend.nextCall().reply(Replies.failure(ErrorCode.OVERLOADED, "again").toBuilder());

    assertOnlyItsGroupIsStopped();
  }

  @Test
  void aLineEndBehindAWaitingClaimIsNoHoldersCommand() throws Exception {
    assertHoldsNothingBehindAWaitingClaim("\r\n");
  }

  @Test
  void norIsAPipelinedRead() throws Exception {
    assertHoldsNothingBehindAWaitingClaim(HttpSocket.head("GET /live"));
  }

  @Test
  void aCommandCountsUntilItIsAnsweredThoughItsClientHasHungUp() throws Exception {
    HttpSocket client = node.http();
    assertThat(client.get("/live").status()).as("the connection has had its turn").isEqualTo(200);
    client.send(write("complete", COMPLETE)).close();
    Call call = node.backend.nextCall();

    eventually(() -> waitOf(GROUP) > LONG_MILLIS && waitOf(OTHER_GROUP) < LONG_MILLIS);
    assertThat(call.caller().isGone()).isFalse();
    call.reply(DONE);
    eventually(() -> waitOf(GROUP) < LONG_MILLIS);
  }

  @Test
  void soDoesOneOnANewConnectionThatHangsUpWhileTheNodeIsBusy() throws Exception {
    CompletableFuture<Void> released = new CompletableFuture<>();
    node.loops.execute(released::join);
    int clients = 20;
    try {
      for (int i = 0; i < clients; i++) {
        node.http().send(write("complete", COMPLETE)).close();
      }
    } finally {
      released.complete(null);
    }

    for (int i = 0; i < clients; i++) {
      node.backend.nextCall().reply(DONE);
    }
  }

  @Test
  void anyOtherRequestOfSuchAConnectionIsGivenUp() throws Exception {
    whileTheLoopIsBusy(() -> node.http().send(write("claim", "{\"queues\":[\"q\"]}")).close());

    assertThat(node.backend.nextCall().caller().isGone()).isTrue();
  }

  @Test
  void aBodyThatTheNodeWasSlowToReadCountsFromWhenItCouldHaveCome() throws Exception {
    String request = write("complete", COMPLETE);
    HttpSocket client = node.http();
    whileTheLoopIsBusy(() -> client.send(request.substring(0, 1_000)));

    assertWaitsStayLong();
    client.send(request.substring(1_000));
    node.backend.nextCall().reply(DONE);
  }

  @Test
  void soDoesARequestWhoseClientWaitsForTheNodesGreeting() throws Exception {
    whileTheLoopIsBusy(() -> node.ungreeted().out.writeInt(Framing.PREAMBLE));

    assertWaitsStayLong();
  }

  @Test
  void aClientThatGivesUpOnSuchABodyHasBeenRefused() throws Exception {
    whileTheLoopIsBusy(
        () -> node.http().send(write("complete", COMPLETE).substring(0, 1_000)).close());

    eventually(() -> waitOf(GROUP) == Waits.UNBOUNDED_MILLIS);
  }

  @Test
  void aClientThatIsSlowByItselfDelaysNothing() throws Exception {
    HttpSocket client = node.http().send(write("complete", COMPLETE).substring(0, 1_000));
    for (int i = 0; i < 20; i++) {
      Thread.sleep(LONG_MILLIS / 10);
      client.send("1");
    }

    eventually(() -> waitOf(GROUP) < LONG_MILLIS);
  }

  @Test
  void whatIsStillPipelinedWhenItsClientHangsUpHasBeenRefused() throws Exception {
    node.http()
        .send(HttpSocket.head("GET /v1/zones/z/queues") + write("complete", COMPLETE))
        .close();

    eventually(() -> waitOf(GROUP) == Waits.UNBOUNDED_MILLIS);
  }

  @Test
  void soHasWhatAStoppingNodeLeavesInItsSockets() throws Exception {
    TestPorts stopped = new TestPorts();
    stopped.close();

    assertThat(stopped.backend.holders.own().millisOf(GROUP)).isEqualTo(Waits.UNBOUNDED_MILLIS);
  }

  @Test
  void aRefusalFromBehindThePortsCounts() throws Exception {
    node.greeted().send(completion(1));
    node.backend.nextCall().reply(Replies.failure(ErrorCode.OVERLOADED, "again").toBuilder());

    assertOnlyItsGroupIsStopped();
  }

  @Test
  void aBodyThatIsDiscardedCountsIfItsPathIsAHolders() throws Exception {
    node.backend.mostRequestBytes = 1_000;
    HttpSocket client = node.http();

    assertThat(client.send(write("enqueue", COMPLETE)).receive().status()).isEqualTo(429);
    assertThat(waitOf(GROUP)).isLessThan(Waits.UNBOUNDED_MILLIS);
    assertThat(client.send(write("complete", COMPLETE)).receive().status()).isEqualTo(429);
    assertOnlyItsGroupIsStopped();
  }

  @Test
  void soDoesAFrameThatBeginsLikeAHolders() throws Exception {
    node.backend.mostRequestBytes = 1_000;
    NativeSocket client = node.greeted();
    NewTask.Builder task = NewTask.newBuilder().setPayload(ByteString.copyFromUtf8(LARGE));
    Request.Builder enqueue =
        request(
            1, Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue("q").addTasks(task)));

    assertThat(client.send(enqueue).receive().hasFailure()).isTrue();
    assertThat(waitOf(GROUP)).isLessThan(Waits.UNBOUNDED_MILLIS);
    assertThat(client.send(completion(2)).receive().hasFailure()).isTrue();
    assertOnlyItsGroupIsStopped();
  }

  @Test
  void aLoopThatReadsNothingCountsForAllGroups() throws Exception {
    CompletableFuture<Void> released = new CompletableFuture<>();
    node.loops.execute(released::join);
    try {
      eventually(() -> waitOf(OTHER_GROUP) > LONG_MILLIS);
    } finally {
      released.complete(null);
    }
    eventually(() -> waitOf(OTHER_GROUP) < LONG_MILLIS);
  }

  @Test
  void soDoesWhatLiesBehindAFullWindow() throws Exception {
    NativeSocket gateway = node.greeted();
    List<Call> window = new ArrayList<>();
    for (int id = 2; id < 2 + PortLimits.standard().requestsInFlight(); id++) {
      gateway.send(NativeSocket.read(id));
      window.add(node.backend.nextCall());
    }

    gateway.send(completion(1));
    eventually(() -> waitOf(OTHER_GROUP) > LONG_MILLIS);
    window.getFirst().reply(DONE);
    Call unread = node.backend.nextCall();

    eventually(() -> waitOf(OTHER_GROUP) < LONG_MILLIS);
    assertThat(waitOf(GROUP)).isGreaterThan(LONG_MILLIS);
    unread.reply(DONE);
    window.stream().skip(1).forEach(call -> call.reply(DONE));
  }

  @Test
  void andWhatIsPipelinedBehindAWaitingClaim() throws Exception {
    String claim = write("claim", "{\"queues\":[\"q\"],\"wait_ms\":50000}");
    node.http().send(claim + write("complete", COMPLETE));
    Call waiting = node.backend.nextCall();

    eventually(() -> waitOf(GROUP) > LONG_MILLIS);
    waiting.reply(DONE);
    Call completion = node.backend.nextCall();

    eventually(() -> waitOf(OTHER_GROUP) < LONG_MILLIS);
    assertThat(waitOf(GROUP)).isGreaterThan(LONG_MILLIS);
    completion.reply(DONE);
  }

  @Test
  void aCommandThatComesInPiecesBehindAWaitAndAReadCountsOnlyForItsOwnGroup() throws Exception {
    String claim = write("claim", "{\"queues\":[\"q\"],\"wait_ms\":50000}");
    String completion = write("complete", COMPLETE);
    HttpSocket client =
        node.http().send(claim + HttpSocket.head("GET /live") + completion.substring(0, 10));
    Call waiting = node.backend.nextCall();

    client.send(completion.substring(10));
    eventually(() -> waitOf(GROUP) > LONG_MILLIS && waitOf(OTHER_GROUP) < LONG_MILLIS);

    waiting.reply(DONE);
    node.backend.nextCall().reply(DONE);
    eventually(() -> waitOf(GROUP) < LONG_MILLIS);
  }

  @Test
  void aWaitEndsOnceMoreIsBehindItThanTheNodeReadsAhead() throws Exception {
    String claim = write("claim", "{\"queues\":[\"q\"],\"wait_ms\":50000}");
    HttpSocket client = node.http().send(claim);
    Call waiting = node.backend.nextCall();
    int behind = 40;

    client.send(write("complete", COMPLETE).repeat(behind));

    Call again = node.backend.nextCall();
    assertThat(waiting.caller().isGone()).isTrue();
    assertThat(again.request().getWrite())
        .isEqualTo(waiting.request().getWrite().toBuilder().clearWaitMs().build());
    waiting.reply(Replies.failure(ErrorCode.NO_QUORUM, "late").toBuilder());
    again.reply(DONE);
    assertThat(client.receive().status()).isEqualTo(200);
    for (int i = 0; i < behind; i++) {
      node.backend.nextCall().reply(DONE);
      assertThat(client.receive().status()).isEqualTo(200);
    }
  }

  @Test
  void suchAClaimIsNeverToldThatItWasNotApplied() throws Exception {
    String claim = write("claim", "{\"queues\":[\"q\"],\"wait_ms\":50000}");
    HttpSocket client = node.http().send(claim);
    var _ = node.backend.nextCall();
    client.send(write("complete", COMPLETE).repeat(40));

    for (int status : List.of(504, 503)) {
      node.backend.nextCall().reply(Replies.failure(ErrorCode.NO_QUORUM, "alone").toBuilder());
      assertThat(client.receive().status()).isEqualTo(status);
    }
  }

  @Test
  void aClientThatAlwaysPipelinesDelaysNothingForLong() throws Exception {
    String request = write("complete", COMPLETE);
    HttpSocket client = node.http().send(request + request);
    long beganNanos = System.nanoTime();

    while (System.nanoTime() - beganNanos < 2_000_000L * LONG_MILLIS
        || waitOf(GROUP) > LONG_MILLIS) {
      assertThat(System.nanoTime() - beganNanos)
          .isLessThan(TestPorts.PATIENCE_SECONDS * 1_000_000_000L);
      node.backend.nextCall().reply(DONE);
      client.send(request).receive();
    }
    node.backend.nextCall().reply(DONE);
    node.backend.nextCall().reply(DONE);
  }

  @Test
  void norDoItsRequestsSeemEverOlderIfTheyAreWaitingClaims() throws Exception {
    String claim = write("claim", "{\"queues\":[\"q\"],\"wait_ms\":20}");
    HttpSocket client = node.http().send(claim + claim);
    long beganNanos = System.nanoTime();
    for (int i = 0; i < 20; i++) {
      Call call = node.backend.nextCall();
      client.send(claim);
      Thread.sleep(100);
      call.reply(DONE);
    }

    long waitedMillis = node.backend.nextCall().caller().waitedMillis();

    assertThat(2_000_000 * waitedMillis).isLessThan(System.nanoTime() - beganNanos);
  }

  @Test
  void aBodyThatLooksLikeABrokenRequestLineIsServedInItsTurn() throws Exception {
    String claim = write("claim", "{\"queues\":[\"q\"],\"wait_ms\":50000}");
    String body = "{\"task\":\"t\",\"token\":1,\"result\":\"POST 47\177 Nord\"\n}";
    node.http().send(claim + write("complete", body));

    node.backend.nextCall().reply(DONE);
    node.backend.nextCall().reply(DONE);

    eventually(() -> waitOf(GROUP) < LONG_MILLIS);
  }

  private interface Step {
    void run() throws IOException;
  }

  /** Takes a step, and keeps the loop from seeing it for a long time. */
  private void whileTheLoopIsBusy(Step step) throws Exception {
    CompletableFuture<Void> released = new CompletableFuture<>();
    node.loops.execute(released::join);
    try {
      eventually(() -> waitOf(GROUP) > LONG_MILLIS / 4);
      step.run();
      eventually(() -> waitOf(GROUP) > 2 * LONG_MILLIS);
    } finally {
      released.complete(null);
    }
    node.settle();
  }

  private void assertHoldsNothingBehindAWaitingClaim(String behind) throws Exception {
    String claim = write("claim", "{\"queues\":[\"q\"],\"wait_ms\":50000}");
    HttpSocket client = node.http().send(claim + behind);
    Call waiting = node.backend.nextCall();

    client.close();
    eventually(waiting.caller()::isGone);
    node.settle();

    assertThat(waitOf(OTHER_GROUP)).isLessThan(Waits.UNBOUNDED_MILLIS);
  }

  private void assertWaitsStayLong() throws InterruptedException {
    for (int i = 0; i < 10; i++) {
      Thread.sleep(HolderCommands.PERIOD_MILLIS);
      assertThat(waitOf(GROUP)).isBetween(LONG_MILLIS, Waits.UNBOUNDED_MILLIS - 1);
    }
  }

  private void assertOnlyItsGroupIsStopped() {
    assertThat(waitOf(GROUP)).isEqualTo(Waits.UNBOUNDED_MILLIS);
    assertThat(waitOf(OTHER_GROUP)).isLessThan(Waits.UNBOUNDED_MILLIS);
  }

  private int waitOf(int group) {
    return node.backend.longestWaitIn(group);
  }

  private static Request.Builder completion(long id) {
    Complete.Builder complete =
        Complete.newBuilder().setTask("t").setToken(1).setResult(ByteString.copyFromUtf8(LARGE));
    return request(id, Write.newBuilder().setComplete(complete));
  }

  private static Request.Builder request(long id, Write.Builder write) {
    return Request.newBuilder().setId(id).setZone("z").setWrite(write.setSession("s").setSeq(id));
  }
}

package io.viewq.api;

import static io.viewq.api.HttpSocket.head;
import static io.viewq.api.HttpSocket.write;
import static io.viewq.api.NativeSocket.ping;
import static io.viewq.api.NativeSocket.read;
import static io.viewq.api.NativeSocket.waitingClaim;
import static io.viewq.api.TestPorts.eventually;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.api.FakeBackend.Call;
import io.viewq.api.HttpSocket.Answer;
import io.viewq.api.connection.PortLimits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class BoundsTest {
  private static final String BUFFERED = "viewq_client_buffered_bytes";
  private static final int MANY = 1_000;
  private static final long PLENTY = 1L << 30;
  private static final Duration LONG = Duration.ofMinutes(10);
  private static final Duration SHORT = Duration.ofMillis(300);

  /** More than the kernel buffers for a socket. */
  private static final Reply.Builder HUGE_REPLY =
      Reply.newBuilder()
          .setTask(TaskInfo.newBuilder().setPayload(ByteString.copyFrom(new byte[32 << 20])));

  @AutoClose private TestPorts node;

  @Test
  void aConnectionIsNotReadWhileItHasTooManyRequestsInFlight() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, LONG, MANY, LONG, 2, MANY));
    node.greeted().send(read(1)).send(read(2)).send(read(3));
    Call first = node.backend.nextCall();
    node.backend.nextCall();
    node.settle();
    assertThat(node.backend.calls).isEmpty();

    first.reply(Reply.newBuilder());

    assertThat(node.backend.nextCall().request().getId()).isEqualTo(3);
  }

  @Test
  void aSessionThatSendsOnAfterARefusalIsRefusedAtThePort() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, LONG, MANY, LONG, MANY, MANY));
    Request.Builder claim = waitingClaim(1);
    claim.setWrite(claim.getWrite().toBuilder().clearWaitMs());
    NativeSocket client = node.greeted().send(claim);
    node.backend.nextCall().reply(Replies.failure(ErrorCode.OVERLOADED, "").toBuilder());
    client.receive();
    for (int id = 2; id < 10; id++) {
      client.send(claim.setId(id));
    }

    assertThat(client.receive().getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(node.backend.calls).hasSize(4);
  }

  @Test
  void waitingClaimsHaveABoundOfTheirOwn() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, LONG, MANY, LONG, 1, 2));
    NativeSocket client = node.greeted();

    client.send(waitingClaim(1)).send(waitingClaim(2)).send(waitingClaim(3)).send(ping(4));

    assertThat(client.receive().getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(client.receive().hasCluster()).isTrue();
    assertThat(node.backend.calls).hasSize(2);
  }

  @Test
  void noRequestIsTakenBehindUnreadReplies() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, LONG, MANY, LONG, MANY, MANY));
    NativeSocket client = node.greeted().send(read(1));
    node.backend.nextCall().reply(HUGE_REPLY);
    eventually(() -> node.gauge(BUFFERED) > 0);

    client.send(read(2));
    node.settle();
    assertThat(node.backend.calls).isEmpty();

    assertThat(client.receive().getId()).isEqualTo(1);
    assertThat(node.backend.nextCall().request().getId()).isEqualTo(2);
  }

  @Test
  void aClientThatNeverReadsIsDropped() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, SHORT, MANY, LONG, MANY, MANY));
    node.greeted().send(read(1));
    Call call = node.backend.nextCall();

    call.reply(HUGE_REPLY);

    eventually(call.caller()::isGone);
  }

  @Test
  void aReplyThatUnreadOnesLeaveNoRoomForIsRefusedAndTheConnectionStays() throws Exception {
    node = new TestPorts(new PortLimits(MANY, 1 << 20, PLENTY, LONG, MANY, LONG, MANY, MANY));
    node.greeted().send(read(1));
    node.backend.nextCall().reply(HUGE_REPLY);
    eventually(() -> node.gauge(BUFFERED) > 0);
    NativeSocket client = node.greeted().send(read(2));
    Call call = node.backend.nextCall();

    assertThat(call.caller().hasRoomFor(1 << 20)).isFalse();
    call.reply(HUGE_REPLY);

    assertThat(client.receive().getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(client.send(ping(3)).receive().hasCluster()).isTrue();
  }

  @Test
  void unreadRepliesCountAgainstTheNodesBuffers() throws Exception {
    node = new TestPorts(new PortLimits(MANY, 1 << 20, PLENTY, LONG, MANY, LONG, MANY, MANY));
    node.greeted().send(read(1)).send(read(2));
    Call first = node.backend.nextCall();
    Call second = node.backend.nextCall();

    first.reply(HUGE_REPLY);
    eventually(() -> node.gauge(BUFFERED) > 0);
    assertThat(second.caller().isGone()).isFalse();
    second.reply(HUGE_REPLY);

    eventually(second.caller()::isGone);
  }

  @Test
  void aFrameThatOutgrowsTheBuffersIsRefusedByItsIdWhileSmallerOnesPass() throws Exception {
    node = new TestPorts(new PortLimits(MANY, 3 << 20, PLENTY, LONG, MANY, LONG, MANY, MANY));
    byte[] large = NativeSocket.frame(enqueue(1, 7).build().toByteArray());
    node.greeted().out.write(large, 0, large.length - 1);
    eventually(() -> node.gauge(BUFFERED) > large.length);

    // A frame that arrives whole within one turn of reading is never buffered, so hold back its
    // end.
    NativeSocket client = node.greeted();
    byte[] second = NativeSocket.frame(enqueue(2, 7).build().toByteArray());
    client.out.write(second, 0, second.length - 1);
    Reply refusal = client.receive();
    client.out.write(second, second.length - 1, 1);
    client.send(enqueue(3, 1));

    assertThat(refusal.getId()).isEqualTo(2);
    assertThat(refusal.getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(node.backend.nextCall().request().getId()).isEqualTo(3);
  }

  @Test
  void aRequestThatCouldNotBeAdmittedIsRefusedUndecodedOnBothPorts() throws Exception {
    node = new TestPorts();
    node.backend.mostRequestBytes = 100 << 10;

    HttpSocket http = node.http().send(write("enqueue", "not JSON".repeat(20_000)));
    NativeSocket client = node.greeted().send(enqueue(1, 1));

    assertThat(http.receive().error()).isEqualTo("429 overloaded");
    assertThat(http.get("/live").status()).isEqualTo(200);
    assertThat(client.receive().getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(client.send(ping(2)).receive().hasCluster()).isTrue();
    assertThat(node.backend.calls).isEmpty();
  }

  @Test
  void largeRepliesThatComeFasterThanTheyAreSentAreReplacedByAnError() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, 16 << 20, LONG, MANY, LONG, MANY, MANY));
    Queue<Call> calls = node.backend.calls;
    node.backend.afterSubmit =
        () -> {
          if (calls.size() == 2) {
            calls.remove().reply(HUGE_REPLY);
            calls.remove().reply(HUGE_REPLY);
          }
        };
    NativeSocket client = node.greeted().send(read(1)).send(waitingClaim(2));

    assertThat(client.receive().hasTask()).isTrue();
    assertThat(client.receive().getFailure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    client.send(read(3)).send(read(4));
    assertThat(client.receive().hasTask()).isTrue();
    assertThat(client.receive().getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void slowRequestsAreCutOffButIdleAndWaitingConnectionsAreNot() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, SHORT, MANY, LONG, MANY, MANY));
    HttpSocket idle = node.http();
    node.http().send(write("claim", "{\"queues\":[\"q\"],\"wait_ms\":9000}") + head("GET /live"));
    Call waiting = node.backend.nextCall();
    HttpSocket slowHead = node.http().send("GET /live HTTP/1.1\r\nHost: a\r\n");
    HttpSocket slowBody = node.http().send(head("POST /live", "Content-Length: 9"));
    NativeSocket slowFrame = node.greeted();
    slowFrame.out.writeInt(9);

    assertThat(slowHead.receive().error()).isEqualTo("408 request_timeout");
    assertThat(slowBody.receive().error()).isEqualTo("408 request_timeout");
    assertThat(slowFrame.receive().getFailure().getMessage()).contains("in time");
    eventually(() -> node.gauge("viewq_client_connections") == 2);
    assertThat(idle.get("/live").status()).isEqualTo(200);
    assertThat(waiting.caller().isGone()).isFalse();
  }

  @Test
  void aWaitingClaimEndsAsSoonAsItsReplyCouldNotBeSent() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, SHORT, MANY, LONG, MANY, MANY));
    NativeSocket client = node.greeted().send(waitingClaim(1));
    Call claim = node.backend.nextCall();
    client.out.writeInt(9);

    assertThat(client.receive().hasFailure()).isTrue();
    assertThat(client.in.read()).isNegative();

    assertThat(claim.caller().isGone()).isTrue();
  }

  @Test
  void whenBuffersAreFullLargeRequestsAreRefusedAndSmallOnesPass() throws Exception {
    node = new TestPorts(new PortLimits(MANY, 1, PLENTY, LONG, MANY, LONG, MANY, MANY));
    String unfinished = head("POST /live", "Content-Length: 999999") + " ".repeat(6_000);
    HttpSocket hog = node.http().send(unfinished);
    eventually(() -> node.gauge(BUFFERED) > 0);

    Answer refusal = node.http().send(unfinished).receive();
    assertThat(refusal.error()).isEqualTo("429 overloaded");
    assertThat(refusal.headers()).containsEntry("Retry-After", "1");
    HttpSocket small = node.http().send("GET /live HTTP/1.1\r\nHost: a\r\n");
    node.settle();
    assertThat(small.send("\r\n").receive().status()).isEqualTo(200);

    hog.close();
    eventually(() -> node.gauge(BUFFERED) == 0);
  }

  @Test
  void longHeadersCountAgainstTheBuffersForAsLongAsTheirClaimWaits() throws Exception {
    node = new TestPorts();
    String claim = write("claim", "{\"queues\":[\"q\"],\"wait_ms\":9000}");
    String cookie = "\r\nCookie: " + "a".repeat(15_000) + "\r\n";
    HttpSocket client = node.http().send(claim.replaceFirst("\r\n", cookie));
    Call waiting = node.backend.nextCall();
    node.settle();
    assertThat(node.gauge(BUFFERED)).isGreaterThan(10_000);

    waiting.reply(Reply.newBuilder().setClaims(Claims.getDefaultInstance()));

    assertThat(client.receive().status()).isEqualTo(200);
    assertThat(client.get("/live").status()).isEqualTo(200);
    assertThat(node.gauge(BUFFERED)).isZero();
  }

  @Test
  void aConnectionBeyondTheLimitIsClosed() throws Exception {
    node = new TestPorts(new PortLimits(1, PLENTY, PLENTY, LONG, MANY, LONG, MANY, MANY));
    NativeSocket first = node.greeted();

    assertThat(node.http().isAtEnd()).isTrue();

    first.close();
    eventually(() -> node.gauge("viewq_client_connections") == 0);
    assertThat(node.http().get("/live").status()).isEqualTo(200);
  }

  @Test
  void closingSendsWhatIsOwedAndDoesNotWaitForWaitingClaims() throws Exception {
    node = new TestPorts();
    HttpSocket busy = node.http().send(write("cancel", "{\"task\":\"a\"}"));
    Call owed = node.backend.nextCall();
    NativeSocket waiting = node.greeted().send(waitingClaim(1));
    node.backend.nextCall();

    CompletableFuture<Void> closed = CompletableFuture.runAsync(node.ports::close);
    assertThat(waiting.in.read()).isNegative();
    // The loop dismisses its connections in any order, a fraction of a millisecond apart.
    node.loops.schedule(() -> {}, 1, MILLISECONDS).sync();
    owed.reply(Reply.newBuilder().setChanged(Changed.getDefaultInstance()));

    assertThat(busy.receive().headers()).containsEntry("Connection", "close");
    assertThat(busy.isAtEnd()).isTrue();
    closed.join();
  }

  @Test
  void openConnectionsAreServedAfterAcceptingHasStopped() throws Exception {
    node = new TestPorts();
    NativeSocket client = node.greeted();

    node.ports.stopAccepting();

    assertThat(client.send(ping(1)).receive().hasCluster()).isTrue();
    ClientPorts.open(
            "127.0.0.1", node.port, node.backend, new PrometheusRegistry(), node.loops, null)
        .close();
  }

  @Test
  void aClientThatIsAskedToMoveIsStillServed() throws Exception {
    node = new TestPorts();
    NativeSocket client = node.greeted();

    CompletableFuture<Void> seenOff = CompletableFuture.runAsync(node.ports::seeOff);

    assertThat(client.receive().getLeaving()).isTrue();
    assertThat(client.send(ping(1)).receive().hasCluster()).isTrue();
    seenOff.join();
  }

  @Test
  void aPortThatIsTakenIsNamed() {
    node = new TestPorts();

    assertThatThrownBy(
            () ->
                ClientPorts.open(
                    "127.0.0.1",
                    node.port,
                    node.backend,
                    new PrometheusRegistry(),
                    node.loops,
                    null))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("127.0.0.1:" + node.port);
  }

  @Test
  void blankLinesBetweenRequestsBeginNone() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, SHORT, MANY, LONG, MANY, MANY));
    HttpSocket idle = node.http().send(head("GET /live") + "\r\n\r");
    assertThat(idle.receive().status()).isEqualTo(200);

    // Each takes the whole patience, so the idle one has been looked at for twice as long.
    assertThat(node.http().send("GET").receive().status()).isEqualTo(408);
    assertThat(node.http().send("GET").receive().status()).isEqualTo(408);

    assertThat(idle.send("\n").get("/live").status()).isEqualTo(200);
  }

  @Test
  @Tag("slow")
  void aClientThatReadsSlowlyGetsAllOfItsReply() throws Exception {
    Duration patience = Duration.ofSeconds(2);
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, patience, MANY, LONG, MANY, MANY));
    NativeSocket client = node.greeted().send(read(1));
    node.backend.nextCall().reply(HUGE_REPLY);

    int left = client.in.readInt();
    for (int step = 0; step < 60; step++) {
      client.in.skipNBytes(64 << 10);
      left -= 64 << 10;
      Thread.sleep(patience.dividedBy(20));
    }
    client.in.skipNBytes(left);

    assertThat(client.send(ping(2)).receive().hasCluster()).isTrue();
  }

  @Test
  @Tag("slow")
  void aFrameThatItsLinkCannotCarryInTimeIsRefusedForGoodButNotOneThatStalled() throws Exception {
    Duration patience = Duration.ofSeconds(6);
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, patience, MANY, LONG, MANY, MANY));
    byte[] frame = NativeSocket.frame(read(7).setZone("z".repeat(100_000)).build().toByteArray());
    NativeSocket stalled = node.greeted();
    NativeSocket slow = node.greeted();
    stalled.out.write(frame, 0, 100);
    for (int sent = 0; slow.in.available() == 0; sent += 10) {
      slow.out.write(frame, sent, 10);
      Thread.sleep(10);
    }

    Reply refusal = slow.receive();
    assertThat(refusal.getId()).isEqualTo(7);
    assertThat(refusal.getFailure().getCode()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(stalled.receive().getId()).isZero();
  }

  @Test
  void refusalsAreSentWhileABurstIsStillBeingTaken() throws Exception {
    node = new TestPorts();
    int clients = 40;
    String tasks = String.join(",", Collections.nCopies(1_000, "{\"payload\":1}"));
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < clients; i++) {
      sockets.add(node.connect(node.port));
    }
    node.settle();
    AtomicInteger taken = new AtomicInteger();
    CompletableFuture<Long> answeredBeforeTheLast = new CompletableFuture<>();
    node.backend.afterSubmit =
        () -> {
          if (taken.incrementAndGet() == clients) {
            answeredBeforeTheLast.complete(sockets.stream().filter(BoundsTest::hasInput).count());
          }
          node.backend.calls.remove().caller().reply(Replies.failure(ErrorCode.OVERLOADED, ""));
        };

    // The loop is held up, so that it finds all the requests in one pass.
    CompletableFuture<Void> allSent = new CompletableFuture<>();
    node.loops.execute(allSent::join);
    for (Socket socket : sockets) {
      new HttpSocket(socket).send(write("enqueue", "{\"queue\":\"q\",\"tasks\":[" + tasks + "]}"));
    }
    allSent.complete(null);

    assertThat(answeredBeforeTheLast.get(TestPorts.PATIENCE_SECONDS, SECONDS))
        .isGreaterThan(clients * 3 / 4);
  }

  @Test
  void aBurstOfRequestsForPagesAsksTheNodeABoundedNumberOfTimes() throws Exception {
    node = new TestPorts();
    List<HttpSocket> clients = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      clients.add(node.http().send(head("GET /v1/node")));
    }
    node.settle();
    node.backend.replicas.complete(List.of());
    for (HttpSocket client : clients) {
      assertThat(client.receive().status()).isEqualTo(200);
    }
    assertThat(node.backend.askedForReplicas).hasValue(1);

    node.backend.replicas = new CompletableFuture<>();
    HttpSocket last = null;
    for (int group = 0; group < 300; group++) {
      last = node.http().send(head("GET /v1/node/groups/" + group));
    }
    assertThat(last.receive().error()).isEqualTo("429 overloaded");
    assertThat(last.get("/metrics").status()).isEqualTo(200);
  }

  @Test
  void aBackupOfAStuckReplicaIsAnsweredAndKeepsNoPlace() throws Exception {
    node = new TestPorts(new PortLimits(MANY, PLENTY, PLENTY, SHORT, MANY, LONG, MANY, MANY));
    node.backend.frozen = new CompletableFuture<>();
    HttpSocket client = node.http();

    for (int i = 0; i < 20; i++) {
      assertThat(client.send(head("POST /v1/node/backup/0")).receive().error())
          .isEqualTo("503 not_ready");
    }
  }

  private static boolean hasInput(Socket socket) {
    try {
      return socket.getInputStream().available() > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an enqueue of so many tasks of 200 KiB. */
  private static Request.Builder enqueue(long id, int tasks) {
    NewTask task =
        NewTask.newBuilder()
            .setPayload(ByteString.copyFromUtf8('"' + "a".repeat(200 << 10) + '"'))
            .build();
    Enqueue.Builder enqueue =
        Enqueue.newBuilder().setQueue("q").addAllTasks(Collections.nCopies(tasks, task));
    Request.Builder request = waitingClaim(id);
    return request.setWrite(request.getWrite().toBuilder().clearWaitMs().setEnqueue(enqueue));
  }
}

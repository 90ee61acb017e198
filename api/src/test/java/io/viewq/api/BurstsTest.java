package io.viewq.api;

import static io.viewq.api.HttpSocket.write;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.FakeBackend.Call;
import io.viewq.group.detector.Waits;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** More batches arrive in one pass of a loop than it has time to decode. */
class BurstsTest {
  private static final int BURST = 200;
  private static final String PAYLOAD = "1".repeat(1_200);

  @AutoClose private final TestPorts node = new TestPorts();

  @Test
  void aBurstOverHttpIsCutShortAndOthersAreServed() throws Exception {
    List<HttpSocket> burst = new ArrayList<>();
    for (int i = 0; i < BURST; i++) {
      burst.add(node.http());
      burst.getLast().get("/live");
    }
    HttpSocket small = node.http();
    HttpSocket holder = node.http();
    HttpSocket neighbour = node.http();
    HttpSocket elsewhere = node.http();
    HttpSocket robot = node.http();
    robot.get("/live");
    holder.get("/live");
    neighbour.get("/live");
    small.get("/live");
    elsewhere.get("/live");
    String batch = write("enqueue", "{\"queue\":\"q\",\"tasks\":[{\"payload\":" + PAYLOAD + "}]}");

    CompletableFuture<Void> sent = holdUpTheLoop();
    for (HttpSocket client : burst) {
      client.send(batch);
    }
    small.send(write("claim", "{\"queues\":[\"q\"]}"));
    String completion =
        write("complete", "{\"task\":\"t\",\"token\":1,\"result\":" + PAYLOAD + "}");
    holder.send(completion);
    robot.send(completion.replace("Idempotency-Key: ", "Idempotency-Key: robot"));
    neighbour.send(batch.replace("Idempotency-Key: ", "Idempotency-Key: other"));
    elsewhere.send(batch.replace("/zones/z/", "/zones/y/"));
    sent.complete(null);

    assertOthersWereServed();
    assertThat(burst.getLast().receive().error()).isEqualTo("429 overloaded");
    burst.getLast().send(batch);
    assertThat(node.backend.nextCall().request().getZone()).isEqualTo("z");
  }

  @Test
  void soIsOneOverTheNativeProtocol() throws Exception {
    List<NativeSocket> burst = new ArrayList<>();
    for (int i = 0; i < BURST; i++) {
      burst.add(node.greeted());
    }
    NativeSocket small = node.greeted();
    NativeSocket holder = node.greeted();
    NativeSocket robot = node.greeted();
    NativeSocket neighbour = node.greeted();
    NativeSocket elsewhere = node.greeted();
    Complete.Builder complete =
        Complete.newBuilder().setTask("t").setToken(1).setResult(ByteString.copyFromUtf8(PAYLOAD));
    Write write = batch("z").getWrite();

    CompletableFuture<Void> sent = holdUpTheLoop();
    for (NativeSocket client : burst) {
      client.send(batch("z"));
    }
    small.send(NativeSocket.waitingClaim(1));
    holder.send(batch("z").setWrite(write.toBuilder().setSeq(2).setAfter(1).setComplete(complete)));
    robot.send(batch("z").setWrite(write.toBuilder().setSession("robot").setComplete(complete)));
    neighbour.send(batch("z").setWrite(write.toBuilder().setSession("other")));
    elsewhere.send(batch("y"));
    sent.complete(null);

    assertOthersWereServed();
    Reply refusal = burst.getLast().receive();
    assertThat(refusal.getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(refusal.getId()).isEqualTo(7);
    burst.getLast().send(batch("z"));
    assertThat(node.backend.nextCall().request().getZone()).isEqualTo("z");
  }

  /** Once the future is completed, the loop goes on, and takes 10 ms over each request. */
  private CompletableFuture<Void> holdUpTheLoop() {
    CompletableFuture<Void> held = new CompletableFuture<>();
    CompletableFuture<Void> sent = new CompletableFuture<>();
    node.backend.afterSubmit = () -> LockSupport.parkNanos(MILLISECONDS.toNanos(10));
    node.loops.execute(
        () -> {
          held.complete(null);
          sent.join();
        });
    held.join();
    return sent;
  }

  private void assertOthersWereServed() throws Exception {
    List<Call> calls = new ArrayList<>();
    while (calls.stream().noneMatch(call -> call.request().getZone().equals("y"))) {
      calls.add(node.backend.nextCall());
    }
    node.settle();
    node.backend.calls.drainTo(calls);
    calls.forEach(call -> call.reply(Reply.newBuilder().setEnqueued(Enqueued.newBuilder())));
    assertThat(calls).anyMatch(call -> call.request().getWrite().hasClaim());
    assertThat(calls).anyMatch(call -> call.request().getWrite().hasComplete());
    assertThat(node.backend.longestWaitIn(ZoneTable.of(FakeBackend.GROUPS).groupOf("z")))
        .as("the holder, which was refused with the rest of its session, stops requeues")
        .isEqualTo(Waits.UNBOUNDED_MILLIS);
    assertThat(calls).anyMatch(call -> call.request().getWrite().getSession().startsWith("other"));
    assertThat(calls.size()).isLessThan(BURST);
  }

  private static Request.Builder batch(String zone) {
    NewTask.Builder task = NewTask.newBuilder().setPayload(ByteString.copyFromUtf8(PAYLOAD));
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("q").addTasks(task);
    return Request.newBuilder()
        .setId(7)
        .setZone(zone)
        .setWrite(Write.newBuilder().setSession("s").setSeq(1).setEnqueue(enqueue));
  }
}

package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.FakeNode.Received;
import io.viewq.client.worker.Worker;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A recovery has given a worker's task a new token. The first answer that the worker gets is to a
 * renewal that was kept, and so does not say that its session has expired.
 */
class WorkerInNewEraTest extends ScriptedTest {
  private static final ClaimedTask TASK =
      ClaimedTask.newBuilder()
          .setId("t")
          .setEnqueuedAtMs(1)
          .setToken(5)
          .setLeaseMs(600_000)
          .build();
  private static final ClaimedTask KEPT = TASK.toBuilder().setToken(6).setLeaseMs(0).build();

  private final CountDownLatch mayFinish = new CountDownLatch(1);
  private final AtomicInteger runs = new AtomicInteger();
  private Received renewal;

  @BeforeEach
  void workUpToARenewal() throws InterruptedException {
    Worker worker =
        Worker.builder(
                cluster.client().build().zone("dock"),
                "robot",
                List.of("pick"),
                job -> {
                  mayFinish.await();
                  return "\"run %d, resumed %s\""
                      .formatted(runs.incrementAndGet(), job.isResumed());
                })
            .lease(Duration.ofMillis(TASK.getLeaseMs()))
            .heartbeat(Duration.ofMillis(100))
            .lockDirectory(null)
            .build();
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              worker.run();
              return null;
            }));
    cluster
        .next(copy -> copy.request().getWrite().hasClaim())
        .answer(Reply.newBuilder().setClaims(Claims.newBuilder().addTasks(TASK)));
    renewal = cluster.next(copy -> copy.request().getWrite().hasExtend());
    cluster.answersOpenings = false;
    mayFinish.countDown();
  }

  @Test
  void itsResultOutlastsAReplayThatCallsTheTaskRevoked() throws Exception {
    renewal.answer(Reply.newBuilder().setChanged(Changed.getDefaultInstance()).addRevoked("t"));

    assertThat(resultInNewSession()).isEqualTo("\"run 1, resumed false\"");
  }

  @Test
  void andAReadThatShowsTheNewToken() throws Exception {
    renewal.refuse(ErrorCode.OPERATION_EXPIRED);
    Received read = cluster.next(copy -> copy.request().hasGetWorker());
    read.answer(Reply.newBuilder().setWorker(WorkerInfo.newBuilder().addHeld(KEPT)));

    assertThat(resultInNewSession()).isEqualTo("\"run 1, resumed false\"");
  }

  private String resultInNewSession() throws InterruptedException {
    while (true) {
      Received copy = cluster.next();
      Write write = copy.request().getWrite();
      if (copy.request().hasOpenSession()) {
        var opened = SessionOpened.newBuilder().setSession("second");
        copy.answer(
            Reply.newBuilder().setSessionOpened(opened.addHeld(KEPT.toBuilder().setResumed(1))));
      } else if (copy.request().hasGetWorker()) {
        copy.answer(Reply.newBuilder().setWorker(WorkerInfo.newBuilder().addHeld(KEPT)));
      } else if (!write.getSession().equals("second")) {
        copy.refuse(ErrorCode.SESSION_EXPIRED);
      } else if (write.hasComplete()) {
        return write.getComplete().getResult().toStringUtf8();
      } else {
        copy.answer(Reply.newBuilder());
      }
    }
  }
}

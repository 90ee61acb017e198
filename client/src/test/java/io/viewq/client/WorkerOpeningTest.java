package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.FakeNode.Received;
import io.viewq.client.worker.Worker;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.SessionOpened;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Each new session counts as a restart against the tasks that a worker holds. */
class WorkerOpeningTest extends ScriptedTest {
  @Test
  void aWorkerKeepsItsKeyIfAReadAfterItsOpeningFails() throws Exception {
    cluster.answersOpenings = false;
    Zone zone = cluster.client().build().zone("dock");
    Worker worker = Worker.builder(zone, "robot", List.of("pick"), job -> null).build();
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              worker.run();
              return null;
            }));
    Received first = cluster.next();
    ClaimedTask held = ClaimedTask.newBuilder().setId("t").setQueue("pick").build();
    first.answer(
        Reply.newBuilder()
            .setSessionOpened(SessionOpened.newBuilder().setSession("s").addHeld(held)));

    cluster
        .next(copy -> copy.request().hasGetQueue())
        .answer(
            Reply.newBuilder()
                .setFailure(Failure.newBuilder().setCode(ErrorCode.OPERATION_ABORTED)));

    Received second = cluster.next(copy -> copy.request().hasOpenSession());
    worker.stop(Duration.ZERO);
    assertThat(second.request().getOpenSession().getKey())
        .isEqualTo(first.request().getOpenSession().getKey());
  }
}

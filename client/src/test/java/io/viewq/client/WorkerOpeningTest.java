package io.viewq.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.FakeNode.Received;
import io.viewq.client.worker.Job;
import io.viewq.client.worker.StopReason;
import io.viewq.client.worker.Worker;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.SessionOpened;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** Each new session counts as a restart against the tasks that a worker holds. */
class WorkerOpeningTest extends ScriptedTest {
  @Test
  void aWorkerKeepsItsKeyIfAReadAfterItsOpeningFails() throws Exception {
    cluster.answersOpenings = false;
    Zone zone = cluster.client().build().zone("dock");
    Worker worker = Worker.builder(zone, "robot", List.of("pick"), job -> null).build();
    var _ = start(worker);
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

  @Test
  void itLeavesItsNameToAProcessThatTookItOverADayAgo() throws Exception {
    FutureTask<Void> running = findAfterExpiry(9);

    assertThatThrownBy(() -> running.get(60, SECONDS))
        .cause()
        .isInstanceOfSatisfying(
            SessionEndedException.class,
            ended -> assertThat(ended.code()).isEqualTo(ErrorCode.SESSION_SUPERSEDED));
  }

  @Test
  void itReplacesAnOlderSessionThatARecoveryHasBroughtBack() throws Exception {
    var _ = findAfterExpiry(7);

    assertThat(cluster.next().request().getOpenSession().getReplaces()).isEqualTo(7);
  }

  @Test
  void aJobStopsFromItsSessionsExpiryUntilItsTaskIsRenewed() throws Exception {
    BlockingQueue<Job> runs = new LinkedBlockingQueue<>();
    CompletableFuture<StopReason> stop = new CompletableFuture<>();
    Worker.Handler handler =
        job -> {
          runs.add(job);
          try {
            job.sleep(Duration.ofHours(1));
          } finally {
            job.stopReason().ifPresent(stop::complete);
          }
          return null;
        };
    Zone zone = cluster.client().build().zone("dock");
    Worker.Builder worker = Worker.builder(zone, "robot", List.of("pick"), handler);
    var _ = start(worker.lease(Duration.ofHours(1)).heartbeat(Duration.ofMillis(100)).build());
    var task = ClaimedTask.newBuilder().setId("t").setToken(5).setLeaseMs(3_600_000);
    cluster.next().answer(Reply.newBuilder().setClaims(Claims.newBuilder().addTasks(task)));
    runs.take();
    cluster.answersOpenings = false;

    cluster.next(copy -> copy.request().getWrite().hasExtend()).refuse(ErrorCode.SESSION_EXPIRED);

    assertThat(stop.get(20, SECONDS)).isEqualTo(StopReason.LAPSED);
    var opened = SessionOpened.newBuilder().setSession("second").addHeld(task.setToken(6));
    cluster
        .next(copy -> copy.request().hasOpenSession())
        .answer(Reply.newBuilder().setSessionOpened(opened));
    Received renewal = cluster.next(copy -> copy.request().getWrite().getExtend().getToken() == 6);
    assertThat(runs).isEmpty();
    renewal.answer(Reply.newBuilder());
    assertThat(runs.take().isResumed()).isTrue();
  }

  /** Runs a worker whose session of generation 8 expires, and which then meets that generation. */
  private FutureTask<Void> findAfterExpiry(long generation) throws Exception {
    cluster.answersOpenings = false;
    Zone zone = cluster.client().build().zone("dock");
    Worker worker = Worker.builder(zone, "robot", List.of("pick"), job -> null).build();
    FutureTask<Void> running = start(worker);
    SessionOpened.Builder opened =
        SessionOpened.newBuilder().setSession("c-0-8").setWorker("robot");
    cluster.next().answer(Reply.newBuilder().setSessionOpened(opened));
    Failure.Builder refusal = Failure.newBuilder().setCode(ErrorCode.SESSION_EXPIRED);
    cluster.next().answer(Reply.newBuilder().setFailure(refusal));
    refusal.setCode(ErrorCode.GENERATION_MISMATCH).setGeneration(generation);
    cluster
        .next(copy -> copy.request().hasOpenSession())
        .answer(Reply.newBuilder().setFailure(refusal));
    return running;
  }

  private static FutureTask<Void> start(Worker worker) {
    FutureTask<Void> running =
        new FutureTask<>(
            () -> {
              worker.run();
              return null;
            });
    Thread.startVirtualThread(running);
    return running;
  }
}

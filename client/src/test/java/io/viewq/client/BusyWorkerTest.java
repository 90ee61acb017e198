package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.FakeNode.Received;
import io.viewq.client.worker.GiveBackException;
import io.viewq.client.worker.Job;
import io.viewq.client.worker.Worker;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A worker that meets trouble while it has several tasks. */
class BusyWorkerTest extends ScriptedTest {
  private static final List<ClaimedTask> TASKS = List.of(task(1), task(2), task(3));

  private Worker worker;

  @Test
  void itRenewsWhileItReadsItsTokensAndThenFindsWhatARecoveryHasGivenBack() throws Exception {
    var _ = work(BusyWorkerTest::runUntilStopped, Duration.ofMillis(50));
    next(copy -> renews(copy, 1)).refuse(ErrorCode.STALE_TOKEN);

    Received read = next(copy -> copy.request().hasGetWorker());
    assertThat(read.request().getWithoutPayloads()).isTrue();
    for (int i = 0; i < 3; i++) {
      next(copy -> renews(copy, 2)).answer(Reply.newBuilder());
    }

    WorkerInfo.Builder all = WorkerInfo.newBuilder().addAllHeld(TASKS);
    Received copy = read;
    for (; !renews(copy, 1); copy = next(it -> it.request().hasGetWorker() || renews(it, 1))) {
      copy.answer(Reply.newBuilder().setWorker(all));
    }
  }

  @Test
  void itLooksForWhatARecoveryHasGivenBackThoughNothingIsRefused() throws Exception {
    var _ = work(BusyWorkerTest::runUntilStopped, Duration.ofMillis(10));

    assertThat(next(copy -> copy.request().hasGetWorker()).request().getWithoutPayloads()).isTrue();
  }

  @Test
  void itRenewsWhileItReadsAllItsTasks() throws Exception {
    var _ = work(BusyWorkerTest::runUntilStopped, Duration.ofMillis(50));
    next(copy -> renews(copy, 1)).refuse(ErrorCode.OPERATION_EXPIRED);

    next(copy -> copy.request().hasGetWorker() && !copy.request().getWithoutPayloads());

    Set<Long> renewals = new HashSet<>();
    while (renewals.size() < 3) {
      Received renewal = next(copy -> renews(copy, 2));
      renewals.add(renewal.write().getSeq());
      accept(renewal);
    }
  }

  @Test
  void itReportsWhileItReadsAllItsTasks() throws Exception {
    CountDownLatch isReading = new CountDownLatch(1);
    var _ = work(job -> String.valueOf(isReading.await(1, TimeUnit.HOURS)), Duration.ofMillis(50));
    next(copy -> renews(copy, 1)).refuse(ErrorCode.OPERATION_EXPIRED);
    next(copy -> copy.request().hasGetWorker() && !copy.request().getWithoutPayloads());

    isReading.countDown();

    Received report = next(copy -> copy.request().getWrite().hasComplete());
    assertThat(report.write().getComplete().hasNext()).isFalse();
  }

  @Test
  void aRefusedReportDoesNotHoldUpTheRead() throws Exception {
    var _ =
        work(job -> job.task().getToken() == 1 ? "1" : runUntilStopped(job), Duration.ofMillis(50));
    next(copy -> copy.request().getWrite().hasComplete()).refuse(ErrorCode.DISK_FULL);
    boolean hasExpired = false;

    for (Received copy = cluster.next();
        !copy.request().hasGetWorker() || copy.request().getWithoutPayloads();
        copy = cluster.next()) {
      if (copy.request().getWrite().hasComplete()) {
        copy.refuse(ErrorCode.DISK_FULL);
      } else if (renews(copy, 2) && !hasExpired) {
        hasExpired = true;
        copy.refuse(ErrorCode.OPERATION_EXPIRED);
      } else {
        accept(copy);
      }
    }

    assertThat(hasExpired).isTrue();
  }

  @Test
  void aStopThatEndsItsWaitingClaimNeedsNoReadBeforeTheReports() throws Exception {
    var _ =
        work(job -> job.task().getToken() == 1 ? "1" : runUntilStopped(job), Duration.ofHours(1));
    next(copy -> copy.request().getWrite().hasClaim());

    Thread.startVirtualThread(new FutureTask<>(() -> worker.stop(Duration.ofSeconds(1))));

    Received then = next(it -> it.request().hasGetWorker() || it.request().getWrite().hasRequeue());
    assertThat(then.request().hasGetWorker()).isFalse();
  }

  @Test
  void aReasonThatAFullDiskRefusesIsCutShort() throws Exception {
    var _ = work(BusyWorkerTest::giveUpAtLength, Duration.ofHours(1));

    Received requeue = next(copy -> copy.request().getWrite().hasRequeue());
    assertThat(requeue.write().getRequeue().getReason()).hasSize(50);
    while (requeue.write().getRequeue().getReason().length() == 50) {
      requeue.refuse(ErrorCode.OVERLOADED);
      requeue = next(copy -> copy.request().getWrite().hasRequeue());
    }
    assertThat(requeue.write().getRequeue().getReason()).isEqualTo("€".repeat(42));
  }

  @Test
  void aReasonThatIsOnlyUnansweredStaysWhole() throws Exception {
    var _ = work(BusyWorkerTest::giveUpAtLength, Duration.ofHours(1));

    for (int i = 0; i < 20; i++) {
      Received requeue = next(copy -> copy.request().getWrite().hasRequeue());
      assertThat(requeue.write().getRequeue().getReason()).hasSize(50);
      Thread.sleep(100);
      requeue.refuse(ErrorCode.OUTCOME_UNKNOWN);
    }
  }

  @Test
  void anExceptionThatCannotBeDescribedStillRequeuesItsTask() throws Exception {
    var _ =
        work(
            job -> {
              throw new Indescribable();
            },
            Duration.ofHours(1));

    assertThat(next(it -> it.request().getWrite().hasRequeue()).write().getRequeue().getReason())
        .endsWith("Indescribable");
  }

  private static final class Indescribable extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException();
    }
  }

  @Test
  void itReportsAllItsTasksThoughItMayNoLongerClaim() throws Exception {
    CountDownLatch isForbidden = new CountDownLatch(1);
    CountDownLatch reports = new CountDownLatch(TASKS.size());
    FutureTask<?> running =
        work(
            job -> {
              isForbidden.await();
              return job.task().getToken() == 3 ? runUntilStopped(job) : "1";
            },
            Duration.ofHours(1));
    cluster.script =
        copy -> {
          Write write = copy.request().getWrite();
          if (write.hasClaim() || write.getComplete().hasNext()) {
            copy.refuse(ErrorCode.FORBIDDEN);
            return;
          }
          if (write.hasComplete() || write.hasRequeue()) {
            reports.countDown();
          }
          accept(copy);
        };

    isForbidden.countDown();

    assertThatThrownBy(running::get).hasCauseInstanceOf(AccessException.class);
    assertThat(reports.await(20, TimeUnit.SECONDS)).isTrue();
  }

  private FutureTask<?> work(Worker.Handler handler, Duration heartbeat) throws Exception {
    worker =
        Worker.builder(cluster.client().build().zone("dock"), "robot", List.of("pick"), handler)
            .concurrency(TASKS.size())
            .lease(Duration.ofMinutes(10))
            .heartbeat(heartbeat)
            .build();
    FutureTask<?> running =
        new FutureTask<>(
            () -> {
              worker.run();
              return null;
            });
    Thread.startVirtualThread(running);
    cluster.next().answer(Reply.newBuilder().setClaims(Claims.newBuilder().addAllTasks(TASKS)));
    return running;
  }

  private Received next(Predicate<Received> wanted) throws InterruptedException {
    Received copy = cluster.next();
    for (; !wanted.test(copy); copy = cluster.next()) {
      accept(copy);
    }
    return copy;
  }

  /** A claim or a read is left to wait. */
  private static void accept(Received copy) {
    if (copy.request().hasResolve()) {
      copy.answer(Reply.newBuilder().setResolved(Resolved.getDefaultInstance()));
    } else if (!copy.request().getWrite().hasClaim() && !copy.request().hasGetWorker()) {
      copy.answer(Reply.newBuilder());
    }
  }

  private static boolean renews(Received copy, long token) {
    return copy.request().getWrite().getExtend().getToken() == token;
  }

  private static String runUntilStopped(Job job) throws InterruptedException {
    job.sleep(Duration.ofHours(1));
    return "1";
  }

  private static String giveUpAtLength(Job job) {
    throw GiveBackException.dead("€".repeat(50));
  }

  private static ClaimedTask task(long token) {
    return ClaimedTask.newBuilder().setId("t" + token).setToken(token).setLeaseMs(600_000).build();
  }
}

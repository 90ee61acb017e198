package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.FakeNode.Received;
import io.viewq.client.worker.Worker;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker whose first completion meets trouble. Each result is whether its job was resumed. */
class WorkerDoubtsTest extends ScriptedTest {
  private static final ClaimedTask TASK =
      ClaimedTask.newBuilder().setId("t").setToken(5).setLeaseMs(600_000).build();

  private Received completion;

  @BeforeEach
  void workUpToTheCompletion() throws InterruptedException {
    Zone zone = cluster.client().build().zone("dock");
    Worker worker =
        Worker.builder(zone, "robot", List.of("pick"), job -> String.valueOf(job.isResumed()))
            .lease(Duration.ofMillis(TASK.getLeaseMs()))
            .heartbeat(Duration.ofHours(1))
            .build();
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              worker.run();
              return null;
            }));
    nextWrite().answer(Reply.newBuilder().setClaims(Claims.newBuilder().addTasks(TASK)));
    completion = nextWrite();
  }

  @Test
  void aBadResultMakesItsTaskDeadThoughACopyWasLost() throws Exception {
    completion.hangUp();

    Received write = nextWrite();
    for (; write.write().hasComplete(); write = nextWrite()) {
      write.refuse(ErrorCode.INVALID_REQUEST);
    }

    assertThat(write.write().getRequeue().getDead()).isTrue();
  }

  @Test
  void aTaskWhoseCompletionARecoveryHasUndoneIsResumed() throws Exception {
    completion.answer(Reply.newBuilder());

    nextWrite(Write::hasClaim).refuse(ErrorCode.OPERATION_EXPIRED);

    nextWrite(Write::hasExtend).answer(Reply.newBuilder());
    assertThat(nextWrite().write().getComplete().getResult().toStringUtf8()).isEqualTo("true");
  }

  @Test
  void aTaskThatAnotherProcessHasHadMeanwhileWaitsForItsLease() throws Exception {
    cluster.answersOpenings = false;
    completion.refuse(ErrorCode.SESSION_EXPIRED);

    var inherited = TASK.toBuilder().setResumed(2).setLeaseMs(900_000);
    var opened = SessionOpened.newBuilder().setSession("second").addHeld(inherited);
    cluster
        .next(copy -> copy.request().hasOpenSession())
        .answer(Reply.newBuilder().setSessionOpened(opened));

    // A restart can hide a fifteenth of the lease.
    assertThat(nextWrite().write().getExtend().getLeaseMs()).isGreaterThan(910_000);
  }

  @Test
  void itsResultIsReportedAfterThatWaitAndItsHandlerDoesNotRunAgain() throws Exception {
    cluster.answersOpenings = false;
    completion.refuse(ErrorCode.SESSION_EXPIRED);

    var inherited = TASK.toBuilder().setResumed(2).setLeaseMs(0).setToken(6);
    var opened = SessionOpened.newBuilder().setSession("second").addHeld(inherited);
    cluster
        .next(copy -> copy.request().hasOpenSession())
        .answer(Reply.newBuilder().setSessionOpened(opened));
    Received write = nextWrite();
    for (; write.write().getComplete().getToken() != 6; write = nextWrite()) {
      write.answer(Reply.newBuilder());
    }

    assertThat(write.write().getComplete().getResult().toStringUtf8()).isEqualTo("false");
  }

  @Test
  void aCrashLoopDoesNotLengthenThatLeaseAtEachTurn() throws Exception {
    cluster.answersOpenings = false;
    completion.refuse(ErrorCode.SESSION_EXPIRED);

    var inherited = TASK.toBuilder().setResumed(4).setLeaseMs(900_000);
    var opened = SessionOpened.newBuilder().setSession("second").addHeld(inherited);
    cluster
        .next(copy -> copy.request().hasOpenSession())
        .answer(Reply.newBuilder().setSessionOpened(opened));

    assertThat(nextWrite().write().getExtend().getLeaseMs()).isEqualTo(900_000);
  }

  @Test
  void anEarlierTaskOfTheSameIdThatARestoreBringsBackIsNotCompletedUndone() throws Exception {
    cluster.answersOpenings = false;
    completion.refuse(ErrorCode.SESSION_EXPIRED);

    var earlier = TASK.toBuilder().setEnqueuedAtMs(1).setResumed(1);
    var opened = SessionOpened.newBuilder().setSession("second").addHeld(earlier);
    cluster
        .next(copy -> copy.request().hasOpenSession())
        .answer(Reply.newBuilder().setSessionOpened(opened));

    assertThat(nextWrite().write().hasExtend()).isTrue();
  }

  @Test
  void aRestoreCannotHideThatAnotherProcessHasHadATask() throws Exception {
    cluster.answersOpenings = false;
    Received write = completion;
    for (long leaseMillis : new long[] {0, 900_000}) {
      write.refuse(ErrorCode.SESSION_EXPIRED);
      var held = TASK.toBuilder().setResumed(2).setLeaseMs(leaseMillis);
      var opened = SessionOpened.newBuilder().setSession("s" + leaseMillis).addHeld(held);
      cluster
          .next(copy -> copy.request().hasOpenSession())
          .answer(Reply.newBuilder().setSessionOpened(opened));
      write = cluster.next(it -> it.request().getWrite().getSession().equals(opened.getSession()));
    }

    assertThat(write.write().getExtend().getLeaseMs()).isGreaterThan(800_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "FORBIDDEN"})
  void aCompletionWhoseClaimIsRationedIsPassedByAPlainOne(ErrorCode refusal) throws Exception {
    Received write = completion;
    for (; write.write().getComplete().hasNext(); write = nextWrite()) {
      write.refuse(refusal);
    }

    assertThat(write.write().hasComplete()).isTrue();
    assertThat(write.write().getAfter()).isZero();
  }

  @Test
  void aStaleTokenMakesItFindWhatARecoveryHasGivenBack() throws Exception {
    completion.refuse(ErrorCode.STALE_TOKEN);

    assertThat(nextWrite(write -> !write.hasComplete()).write().hasExtend()).isTrue();
  }

  @Test
  void aTaskBeyondTheEndOfACutListIsKept() throws Exception {
    Received copy = completion;
    for (; !copy.request().hasGetWorker(); copy = cluster.next()) {
      copy.refuse(ErrorCode.OPERATION_EXPIRED);
    }

    copy.answer(Reply.newBuilder().setWorker(WorkerInfo.newBuilder().setHeldTruncated(true)));

    assertThat(nextWrite().write().hasComplete()).isTrue();
  }

  /** A slow test may see a second completion. */
  private Received nextWrite(Predicate<Write> wanted) throws InterruptedException {
    Received copy = nextWrite();
    for (; !wanted.test(copy.write()); copy = nextWrite()) {
      copy.refuse(ErrorCode.STALE_TOKEN);
    }
    return copy;
  }

  /** Until then, each resolved operation was aborted, and the worker holds the task. */
  private Received nextWrite() throws InterruptedException {
    while (true) {
      Received copy = cluster.next();
      if (copy.request().hasWrite()) {
        return copy;
      }
      copy.answer(
          copy.request().hasResolve()
              ? Reply.newBuilder().setResolved(Resolved.getDefaultInstance())
              : Reply.newBuilder().setWorker(WorkerInfo.newBuilder().addHeld(TASK)));
    }
  }
}

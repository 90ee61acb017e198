package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.group.View;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies of one operation that meet a flush, or a replica that lags. */
final class RetryScenariosTest extends DeviceStory {
  @Test
  void anOriginalThatSurvivesTheFlushAndItsRetryAreAppliedOnce() {
    enqueue(A, "x", "y");
    story.runFor(Duration.ofMillis(100));
    Checkpoint before = story.node(B).delivered(0);
    Operation claim = robot.prepare(Verbs.claim());
    Interception acks = story.intercept(packet -> packet.to().equals(A));
    Copy original = story.send(claim, A);
    story.runUntil("B holds the original", () -> story.syncedIndex(B) > before.index());

    story.node(B).jumpWallClock(60_000); // With any seed, B must then set the group's wall clock.
    story.crash(A);
    acks.lift();
    Reply retry = story.send(claim, B).await();

    assertThat(original.isAnswered()).isFalse();
    assertThat(causes()).containsExactly(View.Cause.FAILOVER);
    assertThat(story.node(B).delivered(0).position())
        .as("the original, the view, the new sequencer's wall clock and the retry")
        .isEqualTo(before.position() + 4);
    assertThat(retry.getReplayed()).isTrue();
    assertThat(retry.getPosition()).isEqualTo(before.position() + 1);
    assertThat(retry.getClaims().getTasksList())
        .extracting(ClaimedTask::getId)
        .containsExactly("x");
    assertThat(story.stateOf("y", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aWriteInASessionThatWasNeverOpenedDoesNothing() {
    story.dismissCheckers(); // They take every session for one that was opened.
    Write.Builder write = Verbs.enqueue(Queues.PICK, Verbs.task("x"));
    String opened = robot.prepare(Verbs.claim()).request().getWrite().getSession();
    Operation stray =
        story.prepare(Request.newBuilder().setWrite(write.setSession(opened + "0").setSeq(1)));

    assertThat(story.send(stray, A).awaitError()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
  }

  @Test
  void anIdWhoseEntryWasCutNeitherAnswersNorBlocksTheRetry() {
    Operation enqueue = manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("x")));
    cutFromTheLog(enqueue);

    story.crash(A);
    story.start(A);
    story.mend();
    story.awaitView(ALL);
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);

    Reply retry = story.send(enqueue, A).await();
    assertThat(retry.getReplayed()).isFalse();
    assertThat(retry.getEnqueued().getTasks(0).getCreated()).isTrue();
    story.finish();
  }

  @Test
  void aNodeThatStillHasTheCutOriginalInFlightAnswersWithTheRetrysResult() {
    Operation enqueue = manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("x")));
    Copy original = cutFromTheLog(enqueue);

    Copy duplicate = story.send(enqueue, A);
    Reply retry = story.send(enqueue, B).await();
    assertThat(retry.getReplayed()).isFalse();
    assertThat(List.of(original, duplicate)).noneMatch(Copy::isAnswered);

    story.mend();
    assertThat(original.await().getPosition()).isEqualTo(retry.getPosition());
    assertThat(duplicate.await().getPosition()).isEqualTo(retry.getPosition());
    story.finish();
  }

  @Test
  void aLaggingReplicaReplaysAClaimWithWhatWasRevoked() {
    enqueue(A, "x");
    Call claim = robot.claim(C);
    Reply original = story.await(claim);
    Interception toC = story.intercept(packet -> packet.to().equals(C));
    succeed(manager, A, Verbs.release("x"));
    Reply taken = succeed(story.openSession("another robot"), A, Verbs.claim());
    assertThat(taken.getClaims().getTasks(0).getId()).isEqualTo("x");

    Copy replay = story.send(claim.operation(), C);
    story.runFor(Duration.ofMillis(500));
    assertThat(story.node(C).delivered(0).position()).isEqualTo(original.getPosition());
    assertThat(replay.isAnswered()).isFalse();

    toC.release();
    assertThat(replay.await().getClaims()).isEqualTo(original.getClaims());
    assertThat(replay.await().getRevokedList()).containsExactly("x");
    story.finish();
  }

  /** Has only A log the operation, and runs until the others have gone on without it. */
  private Copy cutFromTheLog(Operation operation) {
    story.runFor(Duration.ofMillis(100));
    long before = story.syncedIndex(A);
    story.partition(A);
    Copy original = story.send(operation, A);
    story.runUntil("the others flush", () -> causes().contains(View.Cause.FAILOVER));
    assertThat(story.syncedIndex(A)).isEqualTo(before + 1);
    assertThat(story.views().getLast().index()).isEqualTo(before + 1);
    return original;
  }
}

package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.clients.Retrying;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests that a node passes on. {@code A} to {@code C} have the group, and the rest nothing. */
final class RelayScenariosTest extends DeviceStory {
  RelayScenariosTest() {
    super(Setup.plain(3).withSpares(3).relayed());
  }

  @Test
  void aRequestWhoseNodeDiesIsAppliedOnceThroughAnother() {
    Interception acks = story.intercept(packets().to(A));
    Copy copy = story.send(enqueueOf("x"), D);
    story.awaitHolders("x", A, B, C);
    assertThat(copy.isAnswered()).isFalse();

    story.reboot(A);
    acks.lift();

    Reply reply = copy.await();
    assertThat(reply.hasEnqueued()).isTrue();
    assertThat(reply.getReplayed()).isTrue();
    assertThat(story.node(D).passedOn()).isOne();
    story.finish();
  }

  @Test
  void afterALostCopyNoRefusalSaysThatNothingWasApplied() {
    story.intercept(packets().to(A));
    Copy copy = story.send(enqueueOf("x"), D);
    story.awaitHolders("x", A, B, C);

    story.crash(A, B, C);

    assertThat(copy.awaitError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    story.finish();
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.READY);
  }

  @Test
  void afterALostCopyOfAnEnqueueWithoutASessionAMissingStepIsNotFinal() {
    enqueue(D, "opens the link");
    story.partition(A);
    NewTask.Builder pack =
        NewTask.newBuilder()
            .setId("pack")
            .setPayload(ByteString.copyFromUtf8("0"))
            .addAfter("pick");
    Write.Builder write =
        Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue("pack").addTasks(pack));
    List<Reply> replies = new ArrayList<>();

    Retrying.sendOneCopy(
        story.clients(),
        story.node(D),
        Request.newBuilder().setZone("webhook").setWrite(write).build(),
        replies::add);
    story.runUntil("it is answered", () -> !replies.isEmpty());

    assertThat(replies.getFirst().getFailure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    story.finish();
  }

  @Test
  void aRequestThatNoReplicaHasSeenIsRefusedForSure() {
    story.crash(A, B, C);

    assertThat(story.send(enqueueOf("x"), D).awaitError()).isEqualTo(ErrorCode.NO_QUORUM);
    story.finish();
  }

  @Test
  void aRequestThatWaitedAtAPausedReplicaIsNotAppliedLate() {
    enqueue(D, "opens the link");
    story.node(A).setPaused(true);
    story.crash(B, C);
    assertThat(story.send(enqueueOf("x"), D).awaitError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    story.runFor(Duration.ofSeconds(5));

    story.start(B, C);
    story.runFor(Duration.ofMillis(50));
    story.node(A).setPaused(false);
    story.awaitView(A, B, C);
    story.runFor(Duration.ofSeconds(5));

    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
    story.finish();
  }

  @Test
  void aRequestThatMetACutIsNotAppliedLateThoughItsNodeHasDied() {
    enqueue(D, "opens the link");
    story.runFor(Duration.ofSeconds(1));
    story.cut(D, A);
    story.send(enqueueOf("x"), D);
    story.runFor(Duration.ofMillis(100));
    story.crash(D);
    story.runFor(Duration.ofSeconds(8));

    story.mend();
    story.runFor(Duration.ofSeconds(2));

    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
    story.finish();
  }

  @Test
  void aWaitingClaimFollowsItsGroupToOtherNodes() {
    Copy claim = story.send(robot.prepare(Verbs.claim().setWaitMs(50_000)), A);
    story.runFor(Duration.ofMillis(100));

    story.wish(D, E, F);
    story.awaitMove();
    story.runUntil("A has dropped the group", () -> !story.node(A).holds(0));
    assertThat(claim.isAnswered()).isFalse();
    enqueue(D, "x");

    assertThat(claim.await().getClaims().getTasks(0).getId()).isEqualTo("x");
    story.finish();
  }

  /** Each of two dials takes seconds, and then the request waits for a map that never comes. */
  @Test
  void aRequestForAGroupOfOneThatIsStuckInAMoveIsAnsweredInTime() {
    Scenario lone = Scenario.founded(Setup.plain(1).withSpares(2).relayed());
    Session device = lone.openSession("device");
    lone.intercept(packets().to(B));
    lone.wish(B);
    lone.runFor(Duration.ofSeconds(2));
    lone.node(A).setPaused(true);
    lone.node(B).setPaused(true);

    Duration sentAt = lone.now();
    Copy copy = lone.send(device.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("x"))), C);

    assertThat(copy.awaitError()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(lone.now().minus(sentAt)).isLessThan(Duration.ofSeconds(5));
    lone.finish();
  }

  private Operation enqueueOf(String task) {
    return manager.prepare(Verbs.enqueue(Queues.PICK, Session.newTask(task).toBuilder()));
  }
}

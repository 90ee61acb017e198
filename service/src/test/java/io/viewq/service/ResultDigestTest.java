package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Device;
import io.viewq.state.sessions.OperationVerdict;
import io.viewq.state.sessions.SessionTable;
import io.viewq.state.tasks.StoredResult;
import org.junit.jupiter.api.Test;

class ResultDigestTest extends GroupScenario {
  @Override
  int level() {
    return 2;
  }

  /**
   * Replicas compare this digest, and one that differs stops. During a rolling upgrade, old and new
   * versions deliver the same messages, so a version that computes or encodes any result
   * differently would stop as soon as it joined. It would also disagree with its own log after a
   * restart.
   *
   * <p>So do not just update the number. Keep the old behaviour for the messages that exist, and
   * bring in the new with a new field or a new {@link io.viewq.state.tasks.LogVersion}. Then this
   * workload's messages go to {@link EarlierLogsTest}, and only then does it get a new number.
   */
  @Test
  void theDigestOfAFixedWorkloadNeverChanges() {
    send(
        Write.newBuilder()
            .setConfigure(Configure.newBuilder().setQueue(Device.QUEUE).setMaxAttempts(2)));
    a.send(manager.enqueue("x", "y", "z", "x"));
    a.send(
        manager.enqueue(
            Device.QUEUE,
            Device.task("").clearId().setPriority(-1).setLock("pallet").setReplyTo("done")));
    ClaimedTask madeUp = a.send(robot.claim()).tasks().getFirst();
    group.stall(1_000); // A tick would put a timer message in the workload.
    ClaimedTask x = a.send(robot.completeAndClaim(madeUp)).tasks().getFirst();
    send(Write.newBuilder().setExtend(Extend.newBuilder().setTask("x").setToken(x.getToken())));
    send(
        Write.newBuilder()
            .setRequeue(Requeue.newBuilder().setTask("x").setToken(x.getToken()).setDelayMs(5)));
    send(Write.newBuilder().setUpdate(Update.newBuilder().setTask("y").setPriority(9)));
    send(Write.newBuilder().setCancel(Cancel.newBuilder().setTask("z")));
    send(Write.newBuilder().setClaimTask(ClaimTask.newBuilder().setTask("y")));
    assertThat(send(Write.newBuilder().setClaimTask(ClaimTask.newBuilder().setTask("y"))).error())
        .isEqualTo(ErrorCode.TASK_UNAVAILABLE);
    assertThat(a.send(robot.completeAndClaim(x)).error()).isEqualTo(ErrorCode.STALE_TOKEN);
    assertThat(a.send(manager.release("none")).error()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    a.send(manager.release("y"));
    a.send(Device.resolve(robot.claim()));
    group.leap(1_000);
    assertThat(
            a.send(
                    robot.claim(
                        0, Claim.newBuilder().addQueues("done").addQueues(Device.QUEUE).setMax(9)))
                .tasks())
        .hasSize(3);

    assertThat(a.dispatcher.resultDigest().hash()).isEqualTo(6619811016882293712L);
  }

  @Test
  void aRefusalIsStoredWithoutItsWordsAndAlwaysSentWithThem() {
    Request refused = manager.release("none");
    Failure first = a.send(refused).answer().getFailure();

    assertThat(first.getMessage()).contains("no such task");
    assertThat(b.send(refused).answer().getFailure()).isEqualTo(first);
    assertThat(c.send(Device.resolve(refused)).result().getResolved().getOriginal().getFailure())
        .isEqualTo(first);
    Checkpoint stored = a.dispatcher.writeBack();
    String session = refused.getWrite().getSession();
    OperationVerdict verdict =
        new SessionTable(a.store, "", FakeGroup.RETRY_WINDOW_MILLIS, 0)
            .check(Device.ZONE, session, 1, stored.elapsedMillis());
    ByteString result = ((OperationVerdict.Done) verdict).result().get();
    assertThat(StoredResult.decode(result).getFailure()).isEqualTo(first);
    assertThat(result.toStringUtf8()).doesNotContain("no such task");
  }

  private Client send(Write.Builder command) {
    return a.send(
        Device.edit(
            manager.claim(),
            write -> command.setSession(write.getSession()).setSeq(write.getSeq())));
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Device;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Operations that take several entries, as their callers see them. */
class RunningOperationsTest extends GroupScenario {
  private static final int TASKS = 3_000;
  private static final Where WAVE = Where.newBuilder().setTag("wave").build();

  @Override
  int level() {
    return 2;
  }

  @BeforeEach
  void enqueueAWave() {
    for (int first = 0; first < TASKS; first += 1_000) {
      Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(Device.QUEUE);
      IntStream.range(first, first + 1_000)
          .forEach(n -> enqueue.addTasks(Device.task("t" + n).setTag("wave")));
      a.send(write(manager, it -> it.setEnqueue(enqueue))).result();
    }
    a.sending = false; // Only the sequencer's messages carry an operation on.
  }

  private static Request write(Device device, UnaryOperator<Write.Builder> command) {
    return Device.edit(device.claim(), command);
  }

  private Request recall() {
    return write(manager, it -> it.setCancel(Cancel.newBuilder().setWhere(WAVE)));
  }

  private void letItEnd() {
    a.sending = true;
    group.pass(Dispatcher.TICK_MILLIS);
  }

  @Test
  void retriesAndResolveWaitForItsOneResult() {
    Request recall = recall();
    Client first = b.send(recall);
    Client retry = c.send(recall);
    Client resolve = c.send(Device.resolve(recall));
    assertThat(List.of(first, retry, resolve)).allMatch(Client::isWaiting);
    assertThat(b.send(Device.lookUp(recall)).error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(
            b.send(Device.edit(recall, it -> it.setCancel(Cancel.newBuilder().setTask("t0"))))
                .error())
        .isEqualTo(ErrorCode.OPERATION_MISMATCH);
    long between =
        b.send(robot.enqueue(Device.QUEUE, Device.task("late").setTag("wave")))
            .result()
            .getPosition();

    letItEnd();

    assertThat(first.result().getRecalled().getCancelled()).isEqualTo(TASKS);
    assertThat(first.result().getReplayed()).isFalse();
    assertThat(first.result().getPosition()).isGreaterThan(between);
    assertThat(retry.result())
        .isEqualTo(first.result().toBuilder().setReplayed(true).build())
        .isEqualTo(a.send(recall).result());
    assertThat(resolve.result().getResolved().getOriginal()).isEqualTo(first.result());
    assertThat(stateOf("late")).isEqualTo(TaskState.READY);
  }

  @Test
  void aClaimOnAWhollyRecalledQueueDoesNotWaitForTheRecall() {
    Client recall = b.send(recall());
    assertThat(c.send(robot.claim()).tasks()).isEmpty();
    Client waiting = c.send(robot.claim(30_000));
    assertThat(c.send(Device.getTask("t2999")).result().getTask().getState())
        .isEqualTo(TaskState.CANCELLED);
    assertThat(recall.isWaiting()).isTrue();

    letItEnd();
    a.send(manager.enqueue("next"));
    assertThat(waiting.taskIds()).containsExactly("next");
  }

  @Test
  void itOutlastsItsRequestItsSessionAndTheWindowsOfLaterOperations() {
    Request recall = recall();
    Client first = b.send(recall);
    b.send(manager.enqueue("later")).result();
    b.send(Device.open("manager")).result();
    group.leap(2 * FakeGroup.RETRY_WINDOW_MILLIS);
    assertThat(first.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    Client retry = c.send(recall);
    assertThat(retry.isWaiting()).isTrue();

    letItEnd();

    assertThat(retry.result().getRecalled().getCancelled()).isEqualTo(TASKS);
    assertThat(b.send(recall).result()).isEqualTo(retry.result());
  }

  @Test
  void itEndsWithoutACallerAfterEveryReplicaHasRestarted() {
    Request recall = recall();
    b.send(recall).leave();
    group.nodes.forEach(node -> node.dispatcher.writeBack());
    group.restartAll();

    letItEnd();

    assertThat(
            c.send(Device.lookUp(recall))
                .result()
                .getResolved()
                .getOriginal()
                .getRecalled()
                .getCancelled())
        .isEqualTo(TASKS);
  }

  @Test
  void snapshotsCarryItAndItsResult() {
    Client first = b.send(recall());
    c.rebuildFrom(a).join();
    b.hearing = false;
    letItEnd();
    assertThat(first.isWaiting()).isTrue();

    b.rebuildFrom(c).join();
    group.pass(Dispatcher.TICK_MILLIS);

    assertThat(first.result().getRecalled().getCancelled()).isEqualTo(TASKS);
  }

  @Test
  void operationsOnTheSameTasksAndThoseOfOneSessionKeepTheirOrder() {
    a.sending = true;
    Request update =
        write(manager, it -> it.setUpdate(Update.newBuilder().setWhere(WAVE).setQueue("express")));
    Client moved = b.submit(update);
    Client pipelined =
        b.submit(Device.edit(manager.enqueue("x"), it -> it.setAfter(update.getWrite().getSeq())));
    Client recalled =
        c.submit(
            write(
                robot,
                it ->
                    it.setCancel(
                        Cancel.newBuilder().setWhere(Where.newBuilder().setQueue("express")))));

    letItEnd();

    assertThat(moved.result().getUpdated()).isEqualTo(TASKS);
    assertThat(recalled.result().getRecalled().getCancelled()).isEqualTo(TASKS);
    assertThat(pipelined.result().getPosition()).isGreaterThan(moved.result().getPosition());
  }

  @Test
  void aWriteThatWaitsForItLetsALaggingSequencerCatchUp() {
    a.setServing(false);
    a.hearing = false;
    Request update =
        write(manager, it -> it.setUpdate(Update.newBuilder().setWhere(WAVE).setPriority(1)));
    Client updated = b.send(update);
    b.sending = false;
    Client next =
        b.send(Device.edit(manager.enqueue("x"), it -> it.setAfter(update.getWrite().getSeq())));

    orderEachMillisecondForASecond(b);
    int entries = group.logSize();
    orderEachMillisecondForASecond(b);
    assertThat(group.logSize() - entries).as("copies in a second").isBetween(1, 4);

    a.hearing = true;
    a.setServing(true);
    b.sending = true;
    letItEnd();
    group.pass(250);
    assertThat(updated.result().getUpdated()).isEqualTo(TASKS);
    assertThat(next.result().getPosition()).isGreaterThan(updated.result().getPosition());
  }

  @Test
  void itsJobRestsWellBeforeItHasRunForASecond() {
    Client recall = b.send(recall());
    a.dispatcher.setCacheBytes(0);
    a.store.onWrite = () -> group.stall(150); // With no cache, it writes after each entry.

    letItEnd();
    assertThat(recall.isWaiting()).isTrue();
    assertThat(c.dispatcher.hasJobs()).isTrue();

    group.pass(1_000);
    assertThat(recall.result().getRecalled().getCancelled()).isEqualTo(TASKS);
    assertThat(c.dispatcher.hasJobs()).isFalse();
  }

  private void orderEachMillisecondForASecond(FakeGroup.Node sender) {
    for (int millis = 0; millis < 1_000; millis++) {
      sender.sendOutbox();
      group.leap(1);
    }
  }

  @Test
  @KnownIssue("recalled tasks stay in claim order until the recall reaches them")
  void aClaimOfATaskBehindTheWaveWaitsForTheRecall() {
    b.send(manager.enqueue("behind")).result();
    b.send(recall());
    Client claim = c.submit(robot.claim());
    c.dispatcher.drain();
    c.sendOutbox();
    c.sending = false; // It gets one entry.
    group.settle();
    assertThat(claim.isWaiting()).isTrue();

    c.sending = true;
    letItEnd();
    assertThat(claim.taskIds()).containsExactly("behind");
  }

  @Test
  void aWaitingClaimGetsATaskThatJoinsTheLockOfARecalledOne() {
    b.send(manager.enqueue("lift", Device.task("old").setTag("wave").setLock("pallet")));
    b.send(recall());
    Client waiting = c.send(robot.claim(30_000, Claim.newBuilder().addQueues("lift")));
    b.send(manager.enqueue("lift", Device.task("new").setLock("pallet")));
    assertThat(waiting.taskIds()).containsExactly("new");
  }

  @Test
  void aRecallEndsThoughACompletionOfManyOfItsTasksWaitsForIt() {
    Claim.Builder many = Claim.newBuilder().addQueues(Device.QUEUE).setMax(1_000).setLeaseMs(5_000);
    Complete.Builder all = Complete.newBuilder();
    for (ClaimedTask task : b.send(manager.claim(0, many)).tasks()) {
      all.addTasks(Completion.newBuilder().setTask(task.getId()).setToken(task.getToken()));
    }
    Request recall = recall();
    Client recalled = b.send(recall);
    b.sending = false;
    b.send(write(manager, it -> it.setComplete(all).setAfter(recall.getWrite().getSeq())));

    for (int messages = 0; messages < 30; messages++) { // Steps for five times as many tasks.
      a.sendOutbox();
      b.sendOutbox();
      group.leap(1);
    }

    assertThat(recalled.isWaiting()).as("the recall still runs").isFalse();
  }

  /** See {@link ResultDigestTest}. It also pins which tasks each entry changes. */
  @Test
  void theDigestOfAWavesWorkloadNeverChanges() {
    a.sending = true;
    a.send(robot.claim()).result();
    a.send(write(manager, it -> it.setUpdate(Update.newBuilder().setWhere(WAVE).setPriority(1))))
        .result();
    a.send(recall()).result();
    assertThat(a.dispatcher.resultDigest().hash()).isEqualTo(9010918306138628873L);
  }

  @Test
  void aCompletionOfManyIsAllOrNothing() {
    List<ClaimedTask> held =
        b.send(robot.claim(0, Claim.newBuilder().addQueues(Device.QUEUE).setMax(3))).tasks();
    Complete.Builder all =
        Complete.newBuilder().setNext(Claim.newBuilder().addQueues(Device.QUEUE));
    held.forEach(
        task ->
            all.addTasks(Completion.newBuilder().setTask(task.getId()).setToken(task.getToken())));
    Complete.Builder stale = all.clone().setTasks(2, all.getTasks(2).toBuilder().setToken(1));

    Failure refusal = b.send(write(robot, it -> it.setComplete(stale))).answer().getFailure();
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.STALE_TOKEN);
    assertThat(refusal.getTask()).isEqualTo("t2");
    assertThat(
            b.send(
                    write(manager, it -> it.setComplete(all)).toBuilder()
                        .setActingAs("manager")
                        .build())
                .error())
        .isEqualTo(ErrorCode.FORBIDDEN);

    Client done = b.send(write(robot, it -> it.setComplete(all)));
    assertThat(done.result().getCompleted().getCount()).isEqualTo(3);
    assertThat(done.taskIds()).containsExactly("t3");
  }
}

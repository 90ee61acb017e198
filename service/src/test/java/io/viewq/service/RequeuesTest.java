package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.Device;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leases that end in queues that requeue, while holders wait and while none does. */
class RequeuesTest extends GroupScenario {
  private static final long LEASE_MILLIS = 1_000;
  private static final String LAPSING = "lapsing";

  @BeforeEach
  void watchHolders() {
    group.watchHolders();
    configure(LAPSING, OnOverdue.REQUEUE);
  }

  @Test
  @KnownIssue("a refusal for overload or delay stops all of its zone's requeues, whatever it names")
  void aRefusalKeepsALeaseThatItsWriteCouldNotExtend() {
    ClaimedTask held = claim(LAPSING, "x");

    refuseFor(LEASE_MILLIS + 500, held.toBuilder().setToken(held.getToken() + 1).build());

    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
  }

  @Test
  void aRefusedHolderKeepsItsTaskAndStopsNoOtherZonesRequeues() {
    ClaimedTask held = claim(LAPSING, "x");
    refuseFor(3_000, held);
    Device lost = new Device(inTheYard(Device.open("lost")).getSessionOpened().getSession());
    Configure.Builder requeues =
        Configure.newBuilder().setQueue(LAPSING).setOnOverdue(OnOverdue.REQUEUE);
    inTheYard(Device.edit(lost.claim(), write -> write.setConfigure(requeues)));
    inTheYard(lost.enqueue(LAPSING, Device.task("y")));
    inTheYard(lost.claim(0, Claim.newBuilder().addQueues(LAPSING).setLeaseMs(LEASE_MILLIS)));

    refuseFor(LEASE_MILLIS + 1_000, held);
    assertThat(inTheYard(Device.getTask("y")).getTask().getState()).isEqualTo(TaskState.READY);

    int entries = group.logSize();
    refuseFor(20_000, held);
    assertThat(group.logSize() - entries).isLessThan(100);
    assertThat(b.send(robot.extend(held)).result().hasChanged()).isTrue();
  }

  private Reply inTheYard(Request request) {
    return a.send(request.toBuilder().setZone("yard").build()).result();
  }

  @Test
  void aHealthyGroupRequeuesWithinHalfASecond() {
    claim(LAPSING, "x");

    group.pass(LEASE_MILLIS + 500);

    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
    assertThat(a.dispatcher.requeueDelayMillis()).isZero();
  }

  @Test
  void aCommandThatIsKeptWaitingHoldsBackOnlyTheLeasesThatEndedAfterItCame() {
    claim(LAPSING, "earlier");
    group.pass(500);
    ClaimedTask held = claim(LAPSING, "x");
    group.pass(LEASE_MILLIS - Dispatcher.TICK_MILLIS);
    b.sending = false;

    Client extension = b.send(robot.extend(held));
    group.pass(3_000);
    assertThat(stateOf("earlier")).isEqualTo(TaskState.READY);
    b.sending = true;
    group.settle();

    assertThat(extension.result().hasChanged()).isTrue();
  }

  @Test
  void aHolderThatHangsUpWhileItWaitsIsStillServed() {
    ClaimedTask held = claim(LAPSING, "x");
    b.sending = false;
    b.send(robot.completeAndClaim(held)).leave();
    group.pass(3_000);
    b.sending = true;
    group.settle();
    assertThat(stateOf("x")).isEqualTo(TaskState.COMPLETED);

    claim(LAPSING, "y");
    group.pass(LEASE_MILLIS + 500);
    assertThat(stateOf("y")).isEqualTo(TaskState.READY);
  }

  @Test
  void refusalsHoldRequeuesVisiblyWhileOtherQueuesShowTheirOverdueTasksOnTime() {
    ClaimedTask held = claim(LAPSING, "x");
    group.pass(100);
    claim("holding", "y");
    refuseFor(2_000, held);
    assertThat(stateOf("y")).isEqualTo(TaskState.OVERDUE);

    refuseFor(60_000, held);
    group.nodes.forEach(node -> node.dispatcher.writeBack());
    c.restart();
    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
    assertThat(c.dispatcher.requeueDelayMillis()).isBetween(60_000L, 62_000L);

    group.pass(HolderWaits.RETRY_MILLIS);
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
    assertThat(c.dispatcher.requeueDelayMillis()).isZero();
  }

  @Test
  void aRefusedHolderKeepsItsTaskIfItsQueueBeginsToRequeueBeforeItsNextTry() {
    ClaimedTask held = claim("holding", "x");
    refuseFor(900, held);
    configure("holding", OnOverdue.REQUEUE);
    group.pass(4_000);

    assertThat(b.send(robot.extend(held)).result().hasChanged()).isTrue();
  }

  @Test
  void aQueueThatBeginsToHoldShowsItsPostponedTaskAsOverdueAtOnce() {
    refuseFor(2_000, claim(LAPSING, "x"));

    configure(LAPSING, OnOverdue.HOLD);

    assertThat(stateOf("x")).isEqualTo(TaskState.OVERDUE);
  }

  @Test
  void aCommandThatIsOutOfOrderKeepsItsOwnLeaseAndNoOther() {
    Request extension = robot.extend(claim(LAPSING, "x"));
    claim(LAPSING, "y");
    Write write = extension.getWrite().toBuilder().setSeq(100).setAfter(99).build();

    assertThat(b.send(extension.toBuilder().setWrite(write).build()).error())
        .isEqualTo(ErrorCode.OUT_OF_ORDER);
    group.pass(LEASE_MILLIS + 500);

    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
    assertThat(stateOf("y")).isEqualTo(TaskState.READY);
  }

  @Test
  void aTaskThatDiesByItsLeaseSaysSoAndKeepsItsEarlierReason() {
    requeue(claim(LAPSING, "x"), Requeue.newBuilder().setReason("aisle blocked"));
    claimFrom(LAPSING);
    group.pass(LEASE_MILLIS + 500);

    assertDead("x", "Its lease ran out on its last attempt. Before that: aisle blocked");
  }

  @Test
  void theReasonOutlastsEveryLapse() {
    Configure.Builder configure = Configure.newBuilder().setQueue(LAPSING).setMaxAttempts(3);
    a.send(Device.edit(manager.claim(), write -> write.setConfigure(configure))).result();
    requeue(claim(LAPSING, "x"), Requeue.newBuilder().setReason("aisle blocked"));
    for (int lapse = 0; lapse < 2; lapse++) {
      claimFrom(LAPSING);
      group.pass(LEASE_MILLIS + 500);
    }

    assertDead("x", "Its lease ran out on its last attempt. Before that: aisle blocked");
  }

  @Test
  void aTaskThatDiesByARequeueWithoutAReason() {
    requeue(claim(LAPSING, "x"), Requeue.newBuilder());
    requeue(claimFrom(LAPSING), Requeue.newBuilder());
    requeue(claim(LAPSING, "y"), Requeue.newBuilder().setReason("first"));
    requeue(claimFrom(LAPSING), Requeue.newBuilder().setReason("second"));

    assertDead("x", "It was requeued on its last attempt.");
    assertDead("y", "second");
  }

  private void assertDead(String id, String reason) {
    TaskInfo task = a.send(Device.getTask(id)).result().getTask();
    assertThat(task.getState()).isEqualTo(TaskState.DEAD);
    assertThat(task.getReason()).isEqualTo(reason);
  }

  private void requeue(ClaimedTask held, Requeue.Builder requeue) {
    requeue.setTask(held.getId()).setToken(held.getToken());
    a.send(Device.edit(robot.claim(), write -> write.setRequeue(requeue))).result();
  }

  /** The holder asks at the start of each second, and its node refuses the request as too old. */
  private void refuseFor(long millis, ClaimedTask held) {
    Request extension = robot.extend(held);
    for (long left = millis; left > 0; left -= 1_000) {
      Client client = new Client();
      client.waitedMillis = 3_000;
      assertThat(b.submit(extension, client).error()).isEqualTo(ErrorCode.NO_QUORUM);
      group.pass(Math.min(left, 1_000));
    }
  }

  private void configure(String queue, OnOverdue onOverdue) {
    Configure.Builder settings =
        Configure.newBuilder().setQueue(queue).setOnOverdue(onOverdue).setMaxAttempts(2);
    a.send(Device.edit(manager.claim(), write -> write.setConfigure(settings))).result();
  }

  private ClaimedTask claim(String queue, String id) {
    a.send(manager.enqueue(queue, Device.task(id)));
    return claimFrom(queue);
  }

  private ClaimedTask claimFrom(String queue) {
    Claim.Builder claim = Claim.newBuilder().addQueues(queue).setLeaseMs(LEASE_MILLIS);
    return a.send(robot.claim(0, claim)).tasks().getFirst();
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.state.Device;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingClaimsTest extends GroupScenario {
  private static final int WAIT = 30_000;

  @Test
  void idleWaitersTouchNeitherLogNorStore() {
    int logSize = group.logSize();
    List<Client> waiters = waiters(c, 100);

    waiters(b, 100);
    group.pass(Dispatcher.TICK_MILLIS);
    int storeCalls = b.store.calls;

    group.pass(WAIT - 1_000);

    assertThat(waiters).allMatch(Client::isWaiting);
    assertThat(group.logSize()).isEqualTo(logSize);
    assertThat(b.store.calls).isEqualTo(storeCalls);
  }

  @Test
  void theStepsOfARecallWakeNobodyButATaskThatItSparesDoes() {
    for (int i = 0; i < 1_000; i++) {
      a.send(manager.enqueue(Device.QUEUE, Device.task("t" + i).setLock("pallet-" + i / 2)));
    }
    Cancel all = Cancel.newBuilder().setWhere(Where.newBuilder().setQueue(Device.QUEUE)).build();
    a.sending = false;
    b.send(Device.edit(manager.claim(), it -> it.setCancel(all)));
    List<Client> waiters = waiters(b, 50);
    b.sending = false;

    a.sendOutbox();
    group.settle();
    assertThat(b.dispatcher.hasJobs()).isTrue();
    assertThat(b.outbox).isEmpty();

    b.sending = true;
    b.send(manager.enqueue("spared"));
    a.sending = true;
    group.pass(500);
    assertThat(waiters)
        .filteredOn(it -> !it.isWaiting())
        .flatMap(Client::taskIds)
        .containsExactly("spared");
  }

  @Test
  void oneTaskWakesOneWaiterOnEachReplicaAndTheLosersKeepTheirPlace() {
    List<Client> onB = waiters(b, 50);
    List<Client> onC = waiters(c, 50);
    int before = group.logSize();

    a.send(manager.enqueue("x"));

    assertThat(group.logSize()).isEqualTo(before + 3);
    assertThat(onB.getFirst().taskIds()).containsExactly("x");
    assertThat(onC).allMatch(Client::isWaiting);

    b.hearing = false;
    a.send(manager.enqueue("y"));
    assertThat(onC.getFirst().taskIds()).containsExactly("y");
  }

  @Test
  void everyTaskOfAWaveFindsAWaiter() {
    List<Client> waiters = waiters(b, 10);
    waiters.addAll(waiters(c, 10));

    a.send(manager.enqueue(IntStream.range(0, 15).mapToObj(i -> "t" + i).toArray(String[]::new)));

    assertThat(waiters.stream().filter(w -> !w.isWaiting()).flatMap(w -> w.taskIds().stream()))
        .hasSize(15)
        .doesNotHaveDuplicates();
  }

  @Test
  void aWaiterThatTakesAnotherTaskPassesItsTurnOn() {
    Client either =
        b.send(robot.claim(WAIT, Claim.newBuilder().addQueues("urgent").addQueues("pick")));
    Client pickOnly = b.send(robot.claim(WAIT));
    b.sending = false;
    a.send(manager.enqueue("x"));
    a.send(manager.enqueue("urgent", Device.task("u")));

    b.sending = true;
    group.settle();

    assertThat(either.taskIds()).containsExactly("u");
    assertThat(pickOnly.taskIds()).containsExactly("x");
  }

  @Test
  void aWaitEndsWithAnEmptyResultThatIsReplayedAtOnce() {
    Request claim = robot.claim(1_000);
    Client waiter = b.send(claim);

    group.pass(999);
    assertThat(waiter.isWaiting()).isTrue();
    group.pass(1);

    assertThat(waiter.tasks()).isEmpty();
    assertThat(c.send(claim).result().getReplayed()).isTrue();
  }

  @Test
  void aClaimThatCannotBeAppliedDoesNotWait() {
    Request early = Device.edit(robot.claim(WAIT), write -> write.setSeq(5).setAfter(4));
    assertThat(b.send(early).error()).isEqualTo(ErrorCode.OUT_OF_ORDER);

    group.open("robot");
    assertThat(b.send(robot.claim(WAIT)).error()).isEqualTo(ErrorCode.SESSION_SUPERSEDED);

    group.leap(Duration.ofHours(25).toMillis());
    assertThat(b.send(manager.claim(WAIT)).error()).isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void resolveADuplicateAndSupersessionEachEndTheWait() {
    Request toResolve = robot.claim(WAIT);
    Request toRepeat = robot.claim(WAIT);
    Client resolved = b.send(toResolve);
    Client repeated = b.send(toRepeat);
    Client superseded = b.send(robot.claim(WAIT));

    a.send(Device.resolve(toResolve));
    assertThat(resolved.error()).isEqualTo(ErrorCode.OPERATION_ABORTED);
    a.send(Device.edit(toRepeat, write -> write.setWaitMs(0)));
    assertThat(repeated.result().getReplayed()).isTrue();
    assertThat(superseded.isWaiting()).isTrue();
    group.open("robot");
    assertThat(superseded.error()).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
  }

  @Test
  void copiesThatWaitOnTwoReplicasTakeOneTask() {
    Request claim = robot.claim(WAIT);
    List<Client> copies = List.of(b.send(claim), b.send(claim), c.send(claim));

    a.send(manager.enqueue("x", "y"));

    assertThat(copies).allSatisfy(copy -> assertThat(copy.taskIds()).containsExactly("x"));
    assertThat(stateOf("y")).isEqualTo(TaskState.READY);
  }

  @Test
  void aWaiterThatHasLeftTakesNoTaskAndLeavesItsIdUnused() {
    Request claim = robot.claim(1_000);
    b.send(claim).leave();
    b.send(robot.claim(1_000, Claim.newBuilder().addQueues("other"))).leave();
    Client next = b.send(manager.claim(WAIT));

    a.send(manager.enqueue("x"));
    int logSize = group.logSize();
    group.pass(2_000);

    assertThat(next.taskIds()).containsExactly("x");
    assertThat(group.logSize()).isEqualTo(logSize);
    assertThat(a.send(Device.edit(claim, w -> w.setWaitMs(0))).result().getReplayed()).isFalse();
  }

  @Test
  void anOutageSendsWaitersElsewhereAndNeverDeniesAMulticast() {
    Client probed = b.send(robot.claim(WAIT));
    Client untouched = b.send(robot.claim(WAIT));
    Client winner = a.send(manager.claim(WAIT));
    a.send(manager.enqueue("x"));
    assertThat(winner.taskIds()).containsExactly("x");

    b.setServing(false);
    group.pass(2_000);

    assertThat(probed.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(untouched.error()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void waitersAreBoundedApartFromOtherRequests() {
    List<Client> waiters = waiters(b, Admission.MAX_REQUESTS);

    assertThat(b.send(robot.claim(WAIT)).error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(robot.claim()).tasks()).isEmpty();

    waiters.getLast().leave();
    group.pass(Dispatcher.TICK_MILLIS);
    assertThat(b.send(robot.claim(WAIT)).isWaiting()).isTrue();
  }

  private List<Client> waiters(FakeGroup.Node node, int count) {
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      clients.add(node.submit(robot.claim(WAIT)));
    }
    group.settle();
    return clients;
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.rows.Table;
import io.viewq.state.Device;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimerMessagesTest extends GroupScenario {
  @Test
  void anIdleGroupMarksTheTimeEachSecondWhileATimerRunsAndNotOtherwise() {
    a.send(manager.enqueue("pick", Device.task("x").setDelayMs(5_000)));
    Client waiter = b.send(robot.claim(10_000));
    int logSize = group.logSize();

    group.pass(4_950);
    assertThat(group.logSize()).isEqualTo(logSize + 4);
    assertThat(waiter.isWaiting()).isTrue();
    group.pass(1_000);
    assertThat(waiter.taskIds()).containsExactly("x");

    a.send(robot.completeAndClaim(waiter.tasks().getFirst()));
    logSize = group.logSize();
    group.pass(60_000);
    assertThat(group.logSize()).isEqualTo(logSize);
  }

  @ParameterizedTest
  @CsvSource({"300000, 15", "3600000, 3"})
  void aLeaseThatIsFarOffIsMarkedSeldom(long leaseMillis, int entries) {
    a.send(manager.enqueue("x"));
    claimFor(leaseMillis);
    int logSize = group.logSize();

    group.pass(190_000);

    assertThat(group.logSize()).isEqualTo(logSize + entries);
    assertThat(remainingLease()).isEqualTo(leaseMillis - 190_000);
  }

  @Test
  void theLongBeatOfOneLeaseIsNoStallForTheNext() {
    a.send(manager.enqueue("x", "y"));
    claimFor(3_600_000);
    group.pass(61_000 + 50_000);
    claimFor(100);
    group.pass(150);

    assertThat(stateOf("y")).isEqualTo(TaskState.OVERDUE);
  }

  @ParameterizedTest
  @ValueSource(longs = {8_000, 20_000, 36_000, 40_000, 50_000, 100_000})
  void noBeatHidesAStallFromALeaseThatNeedsTheGrace(long leaseMillis) {
    a.send(manager.enqueue("x"));
    claimFor(leaseMillis);
    group.leap(5_001);
    group.pass(29_950);

    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
  }

  @Test
  void aRestartInALongBeatMakesNoLeaseGrowAndShowsANewOneNearlyWhole() {
    a.send(manager.enqueue("x", "y"));
    claimFor(3_600_000);
    group.pass(59_000);
    long before = remainingLease();

    group.restartAll();
    claimFor(30_000);

    WorkerInfo worker = b.send(Device.getWorker("robot")).result().getWorker();
    assertThat(worker.getHeld(0).getLeaseMs()).isBetween(before - 1_250, before);
    assertThat(worker.getHeld(1).getLeaseMs()).isBetween(27_000L, 30_000L);
  }

  @Test
  void aGroupThatFallsQuietWritesOnceMoreToDropItsResults() {
    a.send(manager.enqueue("x"));
    group.leap(FakeGroup.RETRY_WINDOW_MILLIS / 2);
    a.send(robot.claim(0, Claim.newBuilder().addQueues("other")));
    a.dispatcher.writeBack();
    a.restart();
    assertThat(a.store.contents.size(Table.RESULTS)).isPositive();
    int logSize = group.logSize();

    for (int minutes = 0; minutes < 30; minutes++) {
      group.leap(60_000);
    }

    assertThat(group.logSize()).isEqualTo(logSize + 1);
    a.dispatcher.writeBack();
    assertThat(a.store.contents.size(Table.RESULTS)).isZero();
  }

  @Test
  void onlyTheSequencerSendsATimerAndOneAtATime() {
    a.send(manager.enqueue("pick", Device.task("x").setDelayMs(100)));
    int logSize = group.logSize();
    a.sending = false;

    group.pass(1_500);

    assertThat(a.outbox).hasSize(1);
    assertThat(group.logSize()).isEqualTo(logSize);
  }

  @Test
  void aLongOutageEarnsLeasesAGraceAndAShortOneDoesNot() {
    a.send(manager.enqueue("x", "y"));
    claimFor(1_000);
    group.resume(5_000, 0);
    group.pass(2_000);
    assertThat(stateOf("x")).isEqualTo(TaskState.OVERDUE);

    claimFor(1_000);
    group.resume(5_001, 0);
    group.pass(29_950);
    assertThat(stateOf("y")).isEqualTo(TaskState.CLAIMED);
    group.pass(1_000);
    assertThat(stateOf("y")).isEqualTo(TaskState.OVERDUE);
  }

  @Test
  void theLeasesWithWhichARestoredGroupIsFoundedGetTheGrace() {
    a.send(manager.enqueue("x"));
    claimFor(1_000);

    group.orderView(View.Cause.FOUNDED, 0, 0);

    assertGraceOf("x");
  }

  @Test
  void aLeaseThatFallsDueAfterTheMajorityHasGoneGetsTheGrace() {
    a.send(manager.enqueue("x"));
    claimFor(200);
    group.nodes.forEach(
        node -> node.hearing = false); // The sequencer orders, and nothing is stable.
    group.pass(12_000);
    group.resume(12_000, 0);
    group.nodes.forEach(node -> node.hearing = true);

    assertGraceOf("x");
  }

  @Test
  void aStallThatNoViewRecordsEarnsTheGraceToo() {
    a.send(manager.enqueue("x"));
    claimFor(3_000);
    group.leap(5_001);

    assertGraceOf("x");
  }

  @Test
  void soDoesAnOutageThatOnlyWallClocksShow() {
    a.send(manager.enqueue("x"));
    claimFor(3_000);
    group.resume(0, 12_000);

    assertGraceOf("x");
  }

  @Test
  void aQuietTimeWithoutTimersIsNoStall() {
    a.send(manager.enqueue("x"));
    group.pass(60_000);
    claimFor(100);
    group.pass(150);

    assertThat(stateOf("x")).isEqualTo(TaskState.OVERDUE);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4_000})
  void aRestartOfAllReplicasMakesNoLeaseGrow(long unloggedMillis) {
    a.send(manager.enqueue("x"));
    claimFor(100_000);
    group.pass(85_900);
    a.sending = unloggedMillis == 0;
    group.pass(unloggedMillis);
    long before = remainingLease();
    assertThat(before).isBetween(13_000L, 14_100L);

    a.sending = true;
    group.restartAll();

    assertThat(remainingLease()).isBetween(13_000L, before);
    assertThat(b.send(Device.open("robot")).result().getSessionOpened().getHeld(0).getLeaseMs())
        .isBetween(13_000L, before);
  }

  private long remainingLease() {
    return b.send(Device.getWorker("robot")).result().getWorker().getHeld(0).getLeaseMs();
  }

  private void assertGraceOf(String task) {
    group.pass(29_950);
    assertThat(stateOf(task)).isEqualTo(TaskState.CLAIMED);
    group.pass(1_000);
    assertThat(stateOf(task)).isEqualTo(TaskState.OVERDUE);
  }

  @Test
  void writingBackAnIdleGroupLeavesTheStoreAlone() {
    b.dispatcher.writeBack();
    int calls = b.store.calls;

    assertThat(b.dispatcher.writeBack().position()).isEqualTo(group.logSize());
    assertThat(b.store.calls).isEqualTo(calls);
  }

  private void claimFor(long leaseMillis) {
    a.send(robot.claim(0, Claim.newBuilder().addQueues("pick").setLeaseMs(leaseMillis)));
  }

  @Test
  void anIdIsFreeAgainAfterADayInWhichTheGroupWasDown() {
    a.send(manager.enqueue("x"));
    a.send(robot.completeAndClaim(a.send(robot.claim()).tasks().getFirst()));
    group.resume(86_400_001, 86_400_001);

    assertThat(
            b.send(group.open("manager").enqueue("x"))
                .result()
                .getEnqueued()
                .getTasks(0)
                .getCreated())
        .isTrue();
  }
}

package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.store.Table;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.TaskState;
import org.junit.jupiter.api.Test;

class TimerMessagesTest extends GroupScenario {
  @Test
  void anIdleGroupWritesNothingUntilATimerIsDue() {
    a.send(manager.enqueue("pick", Device.task("x").setDelayMs(5_000)));
    Client waiter = b.send(robot.claim(10_000));
    int logSize = group.logSize();

    group.pass(4_950);
    assertThat(group.logSize()).isEqualTo(logSize);
    group.pass(1_000);

    assertThat(waiter.taskIds()).containsExactly("x");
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

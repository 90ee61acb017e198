package io.viewq.state.tasks;

import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;
import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.rows.Table;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimersTest {
  private static final long KEEP_FINISHED_MILLIS = 1_000;

  private final TestBoard board = new TestBoard(KEEP_FINISHED_MILLIS, 1 << 20);

  private ClaimedTask takeFor(long leaseMillis) {
    return board.apply(claimOf("pick").setLeaseMs(leaseMillis)).getClaims().getTasks(0);
  }

  @Test
  void aDelayEndsOnlyOnceItHasSurelyPassedAndTheTaskQueuesFromThen() {
    board.enqueue("pick", task("delayed").setDelayMs(100));
    board.pass(100);
    assertThat(board.state("delayed")).isEqualTo(DELAYED);
    board.enqueue("pick", task("before"));
    board.pass(1);
    board.enqueue("pick", task("after"));
    assertThat(ids(board.claim(10, "pick"))).containsExactly("before", "delayed", "after");
  }

  @Test
  void anOverdueTaskKeepsItsHolderLockAndToken() {
    board.enqueue("pick", task("a").setLock("pallet"), task("b").setLock("pallet"));
    ClaimedTask claim = takeFor(100);
    board.pass(60);
    assertThat(board.board.worker("zone", "robot", 60).getHeldList().getFirst().getLeaseMs())
        .isEqualTo(40);
    board.pass(40);
    assertThat(board.state("a")).isEqualTo(CLAIMED);
    board.pass(1);
    assertThat(board.state("a")).isEqualTo(OVERDUE);
    assertThat(board.claim(1, "pick")).isEmpty();
    assertThat(board.board.firstRunningTimerMillis()).isEqualTo(Long.MAX_VALUE);

    board.apply(Extend.newBuilder().setTask("a").setToken(claim.getToken()).setLeaseMs(10));
    assertThat(board.state("a")).isEqualTo(CLAIMED);
    assertThat(board.board.nextTimerMillis()).isEqualTo(112);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "500, false", "500, true"})
  void aGraceLimitsTheWaitForHoldersAndAfterAnOutage(long graceMillis, boolean hadOutage) {
    board.apply(Configure.newBuilder().setQueue("patient").setOnOverdue(OnOverdue.REQUEUE));
    board.apply(
        Configure.newBuilder()
            .setQueue("pick")
            .setOnOverdue(OnOverdue.REQUEUE)
            .setRequeueGraceMs(graceMillis));
    board.enqueue("patient", task("p"));
    board.enqueue("pick", task("a"));
    board.apply(claimOf("patient").setLeaseMs(10));
    ClaimedTask claim = takeFor(10);
    board.board.putOff("zone", List.of(new Hold("a", claim.getToken())), board.version, 0);
    board.board.holdLeasesUntil(hadOutage ? 30_000 : 0);

    runTimersWhileHoldersWait(10 + graceMillis);
    assertThat(board.state("a")).isEqualTo(CLAIMED);
    assertThat(board.board.nextTimerMillis()).isEqualTo(11 + graceMillis);
    board.restart();
    runTimersWhileHoldersWait(11 + graceMillis);

    assertThat(board.state("a")).isEqualTo(READY);
    assertThat(board.state("p")).isEqualTo(CLAIMED);
  }

  @Test
  void aGraceDoesNotEndInAQuarantine() {
    board.apply(
        Configure.newBuilder()
            .setQueue("pick")
            .setOnOverdue(OnOverdue.REQUEUE)
            .setRequeueGraceMs(0));
    board.enqueue("pick", task("a"));
    takeFor(10);
    board.beginEra(1);
    board.board.holdLeasesUntil(30_000);

    board.pass(1_000);
    assertThat(board.state("a")).isEqualTo(CLAIMED);
    board.board.resume(ZonePrefix.of(""));
    board.pass(1);

    assertThat(board.state("a")).isEqualTo(READY);
  }

  private void runTimersWhileHoldersWait(long nowMillis) {
    board.nowMillis = nowMillis;
    board.board.beginEntry();
    board.board.runTimers(
        board.version,
        nowMillis,
        nowMillis,
        RequeuesDue.by(0),
        Integer.MAX_VALUE,
        /* mayPurge= */ true);
  }

  @Test
  void aLapsedLeaseActsAsARequeueWhereTheQueueSaysSo() {
    board.apply(
        Configure.newBuilder().setQueue("pick").setOnOverdue(OnOverdue.REQUEUE).setMaxAttempts(2));
    board.enqueue("pick", task("a"));
    takeFor(10);
    board.pass(11);
    assertThat(board.state("a")).isEqualTo(READY);
    takeFor(10);
    board.pass(11);
    assertThat(board.state("a")).isEqualTo(DEAD);
  }

  @Test
  void aTaskThatIsAlreadyOverdueStaysWithItsHolderWhenItsQueueBeginsToRequeue() {
    board.enqueue("pick", task("a"), task("b"));
    takeFor(10);
    takeFor(20);
    board.pass(11);
    board.apply(Configure.newBuilder().setQueue("pick").setOnOverdue(OnOverdue.REQUEUE));
    board.pass(10);

    assertThat(board.state("a")).isEqualTo(OVERDUE);
    assertThat(board.state("b")).isEqualTo(READY);
  }

  @Test
  void downtimeCountsTowardsForgettingFromTheFirstOperationAfterAnUpgrade() {
    TestBoard kept = new TestBoard(1_000, 1 << 20);

    kept.enqueue("pick", task("old"), task("new"));
    kept.cancel("old");
    kept.board.tables().ledger().countsDowntime = false; // As in a store of release 0.1.0.
    kept.board.noteDowntime(5_000);
    kept.pass(400);
    kept.apply(TestBoard.completion(kept.take("pick")).setResult(TestBoard.jsonOfBytes(2_000)));
    kept.restart();

    kept.board.noteDowntime(5_600);
    assertThat(kept.lookUp("old").hasTask()).isTrue();
    kept.board.noteDowntime(5_601);
    assertThat(kept.lookUp("old").hasTask()).isFalse();
    kept.restart();
    kept.board.noteDowntime(0); // As after a restore.
    kept.board.noteDowntime(399);
    assertThat(kept.lookUp("new").getTask().getResult()).hasSize(2_000);
    kept.board.noteDowntime(2_000);
    assertThat(kept.lookUp("new").hasTask()).isFalse();
    kept.pass(0);
    kept.writeBack();
    assertThat(kept.store.contents(Table.ARCHIVE)).isEmpty();
    assertThat(kept.store.contents(Table.FINISHED)).isEmpty();
  }

  @Test
  void graceHoldsLeasesButNotDelaysAndSurvivesARestart() {
    board.enqueue("pick", task("held"), task("delayed").setDelayMs(20));
    takeFor(10);
    board.board.holdLeasesUntil(30_000);
    board.board.holdLeasesUntil(5);
    board.restart();
    board.pass(29_999);
    assertThat(board.state("held")).isEqualTo(CLAIMED);
    assertThat(board.state("delayed")).isEqualTo(READY);
    board.pass(1);
    assertThat(board.state("held")).isEqualTo(OVERDUE);
  }

  @Test
  void theLongestDurationsDoNotOverflow() {
    board.pass(Limits.EXACT_INTEGER);
    board.enqueue("pick", task("held"), task("delayed").setDelayMs(Limits.EXACT_INTEGER));
    assertThat(takeFor(Limits.EXACT_INTEGER).getLeaseMs()).isEqualTo(Limits.EXACT_INTEGER);
    board.restart();
    assertThat(board.board.firstRunningTimerMillis()).isEqualTo(2 * Limits.EXACT_INTEGER + 1);
    board.pass(Limits.EXACT_INTEGER / 2); // Until then, the events' expiry is the next timer.
    assertThat(board.board.nextTimerMillis()).isEqualTo(2 * Limits.EXACT_INTEGER + 1);
  }

  @Test
  void delaysEndInAllQueuesAtOnceThoughTheirAlarmsTakeSeveralRuns() {
    for (int i = 0; i <= Timers.ALARMS_PER_RUN; i++) {
      board.enqueue("queue-" + i, task().setDelayMs(1));
    }
    String last = "queue-" + Timers.ALARMS_PER_RUN;
    board.nowMillis = 2;
    board.runTimers();
    assertThat(board.queue(last).getReady()).isEqualTo(1);
    assertThat(board.board.claimable(board.zone, last)).isEqualTo(1);
    assertThat(board.announced).hasSize(Timers.ALARMS_PER_RUN);
    board.pass(0);
    assertThat(board.announced).contains(board.zone + "/" + last);
  }

  @Test
  void aDelayedTaskOvertakesTheOthersOfItsLockOnceItIsDue() {
    board.enqueue(
        "pick",
        task("ready").setLock("pallet").setPriority(5),
        task("soon").setLock("pallet").setPriority(3).setDelayMs(10),
        task("late").setLock("pallet").setPriority(1).setDelayMs(20),
        task("other").setPriority(2),
        task("last").setPriority(4));
    board.pass(11);
    assertThat(ids(board.claim(10, "pick"))).containsExactly("other", "soon", "last");
  }

  @Test
  void anIdIsTakenForExactlyTheKeepFinishedTimeWhetherOrNotTimersRun() {
    board.pass(123);
    board.enqueue("pick", task("a"));
    board.apply(completion(board.take("pick")));
    board.pass(KEEP_FINISHED_MILLIS);
    assertThat(board.state("a")).isEqualTo(COMPLETED);
    assertThat(board.enqueue("pick", task("a")).getFirst().getCreated()).isFalse();
    board.nowMillis++;
    assertThat(board.enqueue("pick", task("a")).getFirst().getCreated()).isTrue();
  }

  @Test
  void finishedTasksAreDroppedByRange() {
    // With a setting of its own, the queue stays.
    board.apply(Configure.newBuilder().setQueue("pick").setMaxAttempts(3));
    for (int i = 0; i < 100; i++) {
      board.cancel(board.enqueue("pick", task()).getFirst().getId());
    }
    board.writeBack();
    assertThat(board.store.contents(Table.ARCHIVE)).hasSize(1);
    board.pass(2 * KEEP_FINISHED_MILLIS);
    board.writeBack();
    assertThat(board.store.contents(Table.ARCHIVE)).isEmpty();
    assertThat(board.store.contents(Table.HASHES)).isEmpty();
    assertThat(board.store.deletes).isZero();
    assertThat(board.store.rangeDeletes).as("blocks, their index, and rows").isEqualTo(3);
  }
}

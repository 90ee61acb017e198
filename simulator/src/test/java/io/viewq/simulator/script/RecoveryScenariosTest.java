package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A, B and C lose their disks while D and E cannot be reached, and an operator has them go on. That
 * breaks the promises about what came before, so these stories do their own judging.
 */
final class RecoveryScenariosTest extends DeviceStory {
  /** What A, B and C are left with. */
  enum Loss {
    EMPTY_DISKS,
    OLD_DISKS
  }

  private List<Node.Image> backups;

  @BeforeEach
  void backUp() {
    enqueue(A, "backed up");
    story.runFor(Duration.ofSeconds(2));
    backups = Stream.of(A, B, C).map(node -> story.node(node).image()).toList();
  }

  @Test
  void isRefusedWhereItIsNotNeededOrCannotHelp() {
    assertThat(story.node(A).recover(0, Consent.TO_ANY_LOG)).isFalse();
    assertThat(story.node(B).recover(0, Consent.TO_ANY_LOG)).isFalse();

    story.partition(D, E);
    story.runFor(Duration.ofSeconds(2));
    assertThat(story.node(D).recover(0, Consent.TO_ANY_LOG)).isFalse();
    story.finish();
    assertThat(causes()).doesNotContain(View.Cause.NEW_ERA);
  }

  @ParameterizedTest
  @CsvSource({"EMPTY_DISKS, false", "EMPTY_DISKS, true", "OLD_DISKS, false", "OLD_DISKS, true"})
  void absentReplicasWithALongerHistoryAreRebuilt(Loss loss, boolean restarted) {
    enqueue(A, "lost");
    outgrowTheLog();
    Session device = recoverFrom(loss);
    story.await(device.enqueue(A, "after"));
    assertThat(story.syncedIndex(D)).isGreaterThan(story.syncedIndex(A));

    if (restarted) {
      story.crash(D, E);
      story.start(D, E);
    }
    story.mend();
    story.awaitView(ALL);

    assertThat(snapshotsInstalledOn(D)).hasSize(1);
    assertThat(snapshotsInstalledOn(E)).hasSize(1);
    assertOnlyTheNewHistoryIsLeft();
    assertThat(story.stateOf("backed up", E) == TaskState.READY).isEqualTo(loss == Loss.OLD_DISKS);
  }

  @ParameterizedTest
  @EnumSource
  void theLongerHistoryLosesEvenIfItReturnsDuringAColdStart(Loss loss) {
    enqueue(A, "lost");
    fill(A, 20);
    story.await(recoverFrom(loss).enqueue(A, "after"));

    story.reboot(A, B, C);
    story.mend();
    story.start(A, B, C);
    story.awaitView(ALL);

    assertOnlyTheNewHistoryIsLeft();
  }

  @ParameterizedTest
  @EnumSource
  void absentReplicasDoNotVoteBeforeTheyAreRebuilt(Loss loss) {
    enqueue(A, "lost");
    story.await(recoverFrom(loss).enqueue(A, "after"));

    story.crash(A, B);
    story.mend();
    assertNoViewForms(C, D, E);

    story.start(A, B);
    story.awaitView(ALL);
    assertOnlyTheNewHistoryIsLeft();
  }

  @ParameterizedTest
  @EnumSource
  void aSecondRecoveryOutranksTheFirstAlthoughItsDisksKnowNothingOfThat(Loss loss) {
    Session device = recoverFrom(loss);
    story.mend();
    story.awaitView(ALL);
    story.await(device.enqueue(A, "lost"));
    coldStartAfter(Duration.ZERO);

    story.await(recoverFrom(loss).enqueue(A, "after"));
    story.mend();
    story.awaitView(ALL);

    assertOnlyTheNewHistoryIsLeft();
  }

  @Test
  void aLostSessionIsNotGivenToAnotherWorker() {
    Operation before = robot.prepare(Verbs.claim());
    story.send(before, A).await();
    story.await(recoverFrom(Loss.EMPTY_DISKS).enqueue(A, "after"));

    for (int i = 0; i < 10; i++) {
      story.openSession("worker " + i);
    }

    assertThat(story.send(before, A).awaitError()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(story.await(manager.claim(A)).getFailure().getCode())
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void aLostTokenDoesNotCompleteAnotherWorkersTask() {
    ClaimedTask lost = succeed(robot, A, Verbs.claim()).getClaims().getTasks(0);
    Session device = recoverFrom(Loss.OLD_DISKS);
    story.resume(0, A);

    ClaimedTask again = succeed(device, A, Verbs.claim()).getClaims().getTasks(0);

    assertThat(again.getId()).isEqualTo(lost.getId());
    assertThat(again.getToken()).isGreaterThan(lost.getToken());
    assertThat(story.await(device.write(A, Verbs.complete(lost))).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_TOKEN);
  }

  /** Runs until A, B and C serve again, and returns a session that they have opened. */
  private Session recoverFrom(Loss loss) {
    story.runFor(Duration.ofMillis(100));
    story.partition(D, E);
    story.dismissCheckers();
    switch (loss) {
      case EMPTY_DISKS -> story.wipe(A, B, C);
      case OLD_DISKS ->
          Stream.of(A, B, C).forEach(it -> story.node(it).rollBack(backups.get(it.number() - 1)));
    }
    story.reboot(A, B, C);
    story.start(A, B, C);
    assertNoViewForms(ALL);

    assertThat(story.node(A).recover(0, Consent.TO_ANY_LOG)).isTrue();
    story.runUntil("A, B and C serve", () -> Stream.of(A, B, C).allMatch(story::isReady));
    assertThat(story.node(A).delivered(0).views())
        .anyMatch(it -> it.view().cause() == View.Cause.NEW_ERA);
    return story.openSession("device");
  }

  /** Shows it on all five, also after a power cut, and then with D and E as most of the group. */
  private void assertOnlyTheNewHistoryIsLeft() {
    story.runFor(Duration.ofSeconds(2));
    coldStartAfter(Duration.ZERO);
    story.crash(A, B);
    story.awaitView(C, D, E);
    story.finish();

    for (NodeId node : ALL) {
      assertThat(story.node(node).delivered(0)).isEqualTo(story.node(A).delivered(0));
      assertThat(story.stateOf("after", node)).isEqualTo(TaskState.READY);
      assertThat(story.stateOf("lost", node)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
    }
  }
}

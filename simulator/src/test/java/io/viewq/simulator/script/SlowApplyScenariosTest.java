package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Operation;
import io.viewq.state.tasks.EntryLimits;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Long jobs, the calls that wait for them, and replicas that apply more slowly than the others. */
final class SlowApplyScenariosTest extends DeviceStory {
  /** Each takes a timer message of its own to recall. */
  private static final int TASKS = 1_000;

  private static final Duration QUICK = Duration.ofNanos(40_000);

  SlowApplyScenariosTest() {
    super(Setup.plain(3).with(new EntryLimits(2, 4, /* workPerZone= */ 4)));
    Stream.of(A, B, C).forEach(node -> story.node(node).setApplyPass(QUICK));
  }

  @Test
  void aSequencerThatLagsInApplyingHandsOverAndGetsItsRoleBackOnlyOnceItKeepsUp() {
    story.node(A).setApplyPass(Duration.ofSeconds(3));
    succeed(manager, B, Verbs.enqueue(Queues.PICK, Verbs.task("x").setDelayMs(3_000)));
    writeFor(Duration.ofSeconds(4));

    assertThat(story.sequencer()).contains(B);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
    writeFor(Duration.ofSeconds(30));
    assertThat(causes()).hasSize(1);

    story.node(A).setApplyPass(QUICK);
    writeFor(Duration.ofSeconds(30));
    assertThat(story.sequencer()).contains(A);
    story.finish();
  }

  @Test
  void theRolePassesOverAFollowerThatLagsToo() {
    Stream.of(A, B).forEach(node -> story.node(node).setApplyPass(Duration.ofSeconds(3)));
    writeFor(Duration.ofSeconds(10));

    assertThat(story.sequencer()).contains(C);
    assertThat(causes()).hasSize(1);
    story.finish();
  }

  @Test
  void aCallThatWaitsForAJobIsSeldomLoggedAndGoesOnAsTheJobEnds() {
    Call recall = beginRecall();
    story.node(A).setApplyPass(Duration.ofMillis(1));
    long before = story.syncedIndex(B);
    Call next = manager.enqueueAfter(recall, B, "next");

    story.await(recall);
    Duration end = story.now();
    assertThat(story.await(next).hasFailure()).isFalse();
    assertThat(story.now().minus(end)).isLessThan(Duration.ofMillis(10));
    assertThat(story.syncedIndex(B) - before).isLessThan(TASKS + TASKS / 10);
    story.finish();
  }

  @Test
  void aRecallBehindARunningUpdateStillMeetsEveryTask() {
    int tasks = 100;
    Enqueue.Builder wave = Enqueue.newBuilder().setQueue(Queues.PICK);
    IntStream.range(0, tasks).forEach(i -> wave.addTasks(Verbs.task("w" + i)));
    succeed(manager, A, Write.newBuilder().setEnqueue(wave));
    Where all = Where.newBuilder().setQueue(Queues.PICK).build();

    Call update =
        manager.write(
            A, Write.newBuilder().setUpdate(Update.newBuilder().setWhere(all).setPriority(1)));
    story.runFor(Duration.ofMillis(10));
    assertThat(update.isDecided()).isFalse();
    Reply recall =
        succeed(robot, A, Write.newBuilder().setCancel(Cancel.newBuilder().setWhere(all)));

    assertThat(story.await(update).getUpdated()).isEqualTo(tasks);
    assertThat(recall.getRecalled().getCancelled()).isEqualTo(tasks);
    story.finish();
  }

  @Test
  void callsThatWaitForAJobDoNotKeepASlowSequencerFromEndingIt() {
    Call recall = beginRecall();
    story.node(A).setApplyPass(Duration.ofMillis(10));
    Call next = manager.enqueueAfter(recall, B, "next");

    assertThat(story.await(next).hasFailure()).isFalse();
    story.finish();
  }

  /** Each copy spends most of its time parked, and its deadline comes at another point of that. */
  @Test
  void callsThatWaitForAJobKeepTheirDeadlines() {
    Call recall = beginRecall();
    story.node(A).setApplyPass(Duration.ofMillis(10));
    Operation next = manager.enqueueAfter(recall, C, "next").operation();

    for (int i = 0; i < 3; i++) {
      Duration sent = story.now();
      assertThat(story.send(next, B).awaitError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      assertThat(story.now().minus(sent)).isLessThan(Duration.ofSeconds(4));
    }
    story.finish();
  }

  /** The simulator fails a request whose dispatcher has not answered it by its deadline. */
  @Test
  void aFollowerThatLagsBehindAJobKeepsItsDeadlines() {
    beginRecall();
    story.node(C).setApplyPass(Duration.ofMillis(200));
    story.runFor(Duration.ofMillis(100));

    for (int i = 0; i < 3; i++) {
      Write.Builder write = Verbs.enqueue(Queues.PICK, Verbs.task("x" + i));
      assertThat(story.send(robot.prepare(write), C).await().hasFailure()).isTrue();
    }
    story.finish();
  }

  @Test
  void aFollowerThatIsSecondsBehindInApplyingIsNotReadyUntilItHasCaughtUp() {
    beginRecall();
    story.node(C).setApplyPass(Duration.ofMillis(200));
    story.runFor(Duration.ofSeconds(5));
    assertThat(story.node(C).isServing()).isFalse();

    story.node(C).setApplyPass(QUICK);
    story.runUntil("C serves", story.node(C)::isServing);
    story.finish();
  }

  @Test
  void aFollowerWithAsManyTurnsAsItsSequencerCatchesUpDuringAJob() {
    beginRecall();
    Stream.of(A, C).forEach(node -> story.node(node).setApplyPass(Duration.ofMillis(50)));
    story.node(C).setApplyBlocked(true);
    story.runFor(Duration.ofSeconds(4));
    story.node(C).setApplyBlocked(false);

    story.runFor(Duration.ofSeconds(2));

    assertThat(story.node(C).isServing()).isTrue();
    story.finish();
  }

  @Test
  @KnownIssue("a job goes at its sequencer's pace")
  void aJobLeavesBehindAFollowerThatIsMuchSlower() {
    beginRecall();
    story.node(C).setApplyPass(Duration.ofMillis(30));

    story.runFor(Duration.ofSeconds(6));

    assertThat(story.node(A).isServing()).isTrue();
    assertThat(story.node(C).isRunning()).isTrue();
    assertThat(story.node(C).isServing()).isFalse();
  }

  @Test
  void aFormerSequencerDoesNotTakeItsBacklogForAnOutage() {
    hold("x", Duration.ofSeconds(34));
    story.runFor(Duration.ofSeconds(1));
    story.node(A).setApplyPass(Duration.ofSeconds(2));
    for (int i = 0; i < 200; i++) {
      enqueue(C, "burst" + i);
    }
    writeFor(Duration.ofSeconds(10));
    story.node(A).setApplyPass(QUICK);
    runTo(Duration.ofSeconds(35));

    assertThat(story.sequencer()).contains(A);

    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.OVERDUE);
    story.finish();
  }

  @Test
  void replicasThatLagInTurnDoNotPassTheRoleRound() {
    for (int turn = 1; turn <= 12; turn++) {
      var slow = story.node(List.of(A, B, C).get(turn % 3));
      slow.setApplyBlocked(true);
      story.await(manager.enqueue(turn % 3 == 0 ? B : A, "t" + turn));
      story.runFor(Duration.ofMillis(2_500));
      slow.setApplyBlocked(false);
    }

    assertThat(causes()).isEmpty();
    story.finish();
  }

  /** As on saturated machines, where leading is what puts a node behind. */
  @Test
  @KnownIssue("a replica that keeps up as a follower is taken for a better sequencer")
  void replicasThatLagOnlyWhileTheyLeadPassTheRoleRoundForEver() {
    int writes = 0;
    for (int half = 0; half < 2; half++) {
      int before = story.views().size();
      for (int i = 0; i < 150; i++) {
        NodeId leader = story.sequencer().orElseThrow();
        Stream.of(A, B, C).forEach(it -> story.node(it).setApplyBlocked(it.equals(leader)));
        enqueue(leader.equals(C) ? B : C, "t" + ++writes);
        story.runFor(Duration.ofMillis(200));
      }
      assertThat(story.views().stream().skip(before).map(View::reason))
          .filteredOn(reason -> reason.endsWith("lags in applying"))
          .hasSizeGreaterThanOrEqualTo(10);
    }
    Stream.of(A, B, C).forEach(it -> story.node(it).setApplyBlocked(false));
    story.finish();
  }

  private Call beginRecall() {
    Enqueue.Builder wave = Enqueue.newBuilder().setQueue(Queues.PUT);
    IntStream.range(0, TASKS).forEach(i -> wave.addTasks(Verbs.task("w" + i, 1)));
    succeed(manager, B, Write.newBuilder().setEnqueue(wave));
    Cancel.Builder all = Cancel.newBuilder().setWhere(Where.newBuilder().setQueue(Queues.PUT));
    Call recall = manager.write(B, Write.newBuilder().setCancel(all));
    story.runFor(Duration.ofMillis(20));
    return recall;
  }

  private void writeFor(Duration time) {
    for (Duration end = story.now().plus(time); story.now().compareTo(end) < 0; ) {
      enqueue(C, "t" + story.now().toMillis());
      story.runFor(Duration.ofMillis(100));
    }
  }
}

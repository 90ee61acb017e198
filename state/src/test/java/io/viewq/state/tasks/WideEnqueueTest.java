package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Enqueues that await more tasks than one entry may look up. See {@link StepSurveys}. */
class WideEnqueueTest {
  private static final int KEEP_MILLIS = 20_000;
  private static final int PACKS = 20;
  private static final int PICKS_PER_PACK = 100;
  private static final int PICKS = PACKS * PICKS_PER_PACK;
  private static final EntryLimits LIMITS = new EntryLimits(8, 1_024, 64);

  private final TestBoard board = new TestBoard(KEEP_MILLIS, LIMITS, 16 << 20);
  private final List<String> picks =
      new ArrayList<>(IntStream.range(0, PICKS).mapToObj(i -> "pick-" + i).toList());

  WideEnqueueTest() {
    for (int from = 0; from < PICKS; from += 1_000) {
      board.enqueue(
          "pick",
          picks.subList(from, from + 1_000).stream()
              .map(TestBoard::task)
              .toArray(NewTask.Builder[]::new));
    }
    Collections.shuffle(picks, new Random(1));
  }

  @Test
  void noEntryLooksUpOrLinksMoreThanAFewPicks() {
    byte[] sent = board.send(packs());
    Runs runs = board.board.tables().runs();
    assertThat(runs.taskCount()).isGreaterThan(PICKS / 2);

    assertThat(tryOnce(sent)).isNull();
    runSmallTimers();
    assertThat(board.lookUp("pack-0").hasTask()).isFalse();
    board.restart();
    board.store.resetCounts();
    assertThat(tryOnce(sent).getEnqueued().getTasksCount()).isEqualTo(PACKS);

    assertThat(board.store.gets).isLessThan(PICKS / 10);
    assertThat(board.board.tables().budget().workDone()).isLessThan(LIMITS.workPerZone());
    assertThat(board.lookUp("pack-0").getTask().getWaitingForCount()).isEqualTo(PICKS_PER_PACK);
    runSmallTimers();
    picks.subList(0, PICKS_PER_PACK).forEach(this::complete);
    assertThat(board.state("pack-0")).isEqualTo(TaskState.READY);
  }

  @Test
  void whatHappensBeforeItsPacksAreLinkedReachesThemLater() {
    tryOnce(survey(packs()));

    picks.subList(PICKS - PICKS_PER_PACK + 1, PICKS).forEach(this::complete);
    board.cancel(picks.get(PICKS - PICKS_PER_PACK));
    board.cancel("pack-1");
    Update.Builder addition = Update.newBuilder().setTask("pack-2").addAddAfter(picks.get(200));
    assertThat(tryOnce(board.send(addition))).isNull();
    board.restart();
    board.pass(0);

    assertThat(board.state("pack-" + (PACKS - 1))).isEqualTo(TaskState.READY);
    assertThat(tryOnce(board.send(addition)).hasChanged()).isTrue();
    BoardAudit.check(board);
  }

  @Test
  void aRepeatConflictsOnlyWhereAPickWasReopened() {
    board.apply(packs());
    board.cancel(picks.get(0));
    board.pass(0);
    board.apply(
        Enqueue.newBuilder()
            .setQueue("pick")
            .setReopenCancelled(true)
            .addTasks(task(picks.get(0))));

    assertThat(tryOnce(survey(packs())).getEnqueued().getTasksList())
        .filteredOn(EnqueuedTask::getConflict)
        .map(EnqueuedTask::getId)
        .containsExactly("pack-0");
  }

  @Test
  void itsFinishedPicksAreNotReadAgain() {
    for (int i = 0; i < PICKS; i += 1_000) {
      board.claim(1_000, "pick").forEach(it -> board.apply(completion(it)));
    }
    board.restart();
    byte[] sent = survey(packs());
    board.restart();
    board.store.resetCounts();

    assertThat(tryOnce(sent).getEnqueued().getTasksCount()).isEqualTo(PACKS);

    assertThat(board.store.gets).isLessThan(PICKS / 10);
    assertThat(board.state("pack-0")).isEqualTo(TaskState.READY);
  }

  @Test
  void anotherCopyGetsTheRefusalAtOnce() {
    picks.set(PICKS - 1, "not-sent-yet");
    long inRuns = board.board.tables().runs().taskCount();
    survey(packs());
    assertThat(board.board.tables().runs().taskCount()).isEqualTo(inRuns);

    Reply reply = tryOnce(board.send(packs()));

    assertThat(reply.getFailure().getCode()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    assertThat(board.lookUp("pack-0").hasTask()).isFalse();
    assertThat(tryOnce(board.send(packs()))).as("if that answer was lost").isEqualTo(reply);
    board.enqueue("pick", task("not-sent-yet"));
    assertThat(tryOnce(survey(packs())).getEnqueued().getTasksCount()).isEqualTo(PACKS);
  }

  @Test
  void itSeesWhatHasHappenedSinceItsSurvey() {
    String reopened = picks.get(0);
    board.cancel(reopened);
    byte[] sent = survey(packs());

    board.apply(
        Enqueue.newBuilder().setQueue("pick").setReopenCancelled(true).addTasks(task(reopened)));
    picks.subList(1, PICKS_PER_PACK).forEach(this::complete);
    tryOnce(sent);

    assertThat(board.lookUp("pack-0").getTask().getWaitingForList()).containsExactly(reopened);
  }

  @Test
  void andThatAPickHasBeenForgotten() {
    complete(picks.get(0));
    byte[] sent = survey(packs());

    board.pass(KEEP_MILLIS + 1_000);

    assertThat(tryOnce(sent).getFailure().getTask()).isEqualTo(picks.get(0));
  }

  @Test
  void surveysThatAreLeftBehindMakeWayAndKeepNoOtherZoneOut() {
    survey(packs().removeTasks(0));
    survey(packs().removeTasks(1));
    byte[] third = board.send(packs());
    assertThat(tryOnce(third)).isNull();
    assertThat(board.board.isSurveying(board.zone)).isFalse();

    String zone = board.zone;
    board.zone = "other";
    assertThat(board.apply(packs()).getFailure().getCode()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    board.zone = zone;
    board.pass(StepSurveys.KEPT_MILLIS);

    assertThat(board.apply(third).getEnqueued().getTasksCount()).isEqualTo(PACKS);
  }

  private void runSmallTimers() {
    while (board.board.hasJobs()) {
      board.runTimers();
      assertThat(board.board.tables().budget().workDone()).isLessThanOrEqualTo(PICKS_PER_PACK);
    }
  }

  /** Sends it once, and runs the timers until its survey is done. */
  private byte[] survey(Enqueue.Builder enqueue) {
    byte[] sent = board.send(enqueue);
    assertThat(tryOnce(sent)).isNull();
    board.pass(0);
    return sent;
  }

  private Reply tryOnce(byte[] sent) {
    board.board.beginEntry();
    return board.applyInThisEntry(sent);
  }

  private void complete(String id) {
    board.apply(
        completion(board.apply(ClaimTask.newBuilder().setTask(id)).getClaims().getTasks(0)));
  }

  private Enqueue.Builder packs() {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("pack");
    for (int pack = 0; pack < PACKS; pack++) {
      enqueue.addTasks(
          task("pack-" + pack)
              .addAllAfter(picks.subList(pack * PICKS_PER_PACK, (pack + 1) * PICKS_PER_PACK))
              .setOnCancelled(OnCancelled.CONTINUE));
    }
    return enqueue;
  }
}

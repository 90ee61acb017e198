package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that {@link EntryLimits} does not bound. It is counted, so speed plays no part. */
class UnboundedWorkTest {
  private static final int KEEP_MILLIS = 20_000;
  private static final int PICKS_PER_PACK = 100;
  private static final int REFILLS = 50;
  private static final EntryLimits LIMITS = new EntryLimits(8, 1_024, 64);

  private final TestBoard board = new TestBoard(KEEP_MILLIS, LIMITS, 16 << 20);

  @Test
  @KnownIssue("the budget is asked only before an enqueue begins, however many links it makes")
  void oneEntryLinksAllPicksOfAWideEnqueue() {
    int packs = 20;
    byte[] sent = board.send(enqueuePicksOf(packs));

    board.board.beginEntry();

    assertThat(board.applyInThisEntry(sent).getEnqueued().getTasksCount()).isEqualTo(packs);
    assertThat(
            board.list("out", TaskState.BLOCKED, packs).stream()
                .mapToInt(TaskInfo::getWaitingForCount)
                .sum())
        .isGreaterThan(30 * LIMITS.workPerZone());
  }

  @Test
  @KnownIssue("a claim's search stops when its lanes run out, and never for its work")
  void oneClaimLooksAtAllUrgentTasksAgainForEachThatItPasses() {
    setCapacity("gate", 0);
    List<String> stations = IntStream.range(0, 16).mapToObj(i -> "station-" + i).toList();
    for (String station : stations) {
      for (int i = 0; i < KeptLocks.FIRST_IN_LINE; i++) {
        board.enqueue(station, task().addLocks("junction").addLocks("gate").setPriority(-1));
      }
    }
    board.enqueue("count", task("count").setLock("pallet"));
    board.take("count");
    DockRoutes.enqueue(board, "junction");
    stations.forEach(station -> assertThat(board.claim(1, station)).isEmpty());
    byte[] sent = board.send(claimOf("move"));

    board.board.beginEntry();

    assertThat(board.applyInThisEntry(sent).hasClaims()).isTrue();
    assertThat(board.board.tables().budget().workDone()).isGreaterThan(100L * LIMITS.workPerZone());
  }

  @Test
  void tasksShareOneWalkThroughTheStepsBeforeThem() {
    assertThat(timerEntriesToRememberStepsOf(9)).isLessThan(REFILLS / 5);
  }

  @Test
  @KnownIssue("a walk that is cut short does not move the shared step's alarm on")
  void eachTaskWalksThroughOverAThousandStepsByItselfAndNothingIsForgottenMeanwhile() {
    assertThat(timerEntriesToRememberStepsOf(11)).isGreaterThanOrEqualTo(REFILLS);
  }

  /** Returns how many entries with timers it takes until another zone forgets a finished task. */
  private int timerEntriesToRememberStepsOf(int packs) {
    board.apply(enqueuePicksOf(packs));
    NewTask.Builder truck = task("truck");
    IntStream.range(0, packs).forEach(pack -> truck.addAfter("pack-" + pack));
    board.enqueue("out", truck);
    IntStream.range(0, REFILLS).forEach(_ -> board.enqueue("refill", task().addAfter("truck")));
    while (board.state("truck") != TaskState.COMPLETED) {
      board.apply(completion(board.take("out")));
      board.pass(0);
    }
    board.pass(1_000);
    board.zone = "other";
    board.enqueue("count", task("count"));
    board.apply(completion(board.take("count")));
    board.nowMillis += 2 * KEEP_MILLIS;

    int entries = 0;
    for (; board.lookUp("count").hasTask(); entries++) {
      assertThat(entries).isLessThan(100 * REFILLS);
      board.runTimers();
    }
    return entries;
  }

  /** Returns the enqueue of the packs that wait for those picks. */
  private Enqueue.Builder enqueuePicksOf(int packs) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("out");
    for (int pack = 0; pack < packs; pack++) {
      String prefix = "pick-" + pack + "-";
      List<String> picks = IntStream.range(0, PICKS_PER_PACK).mapToObj(i -> prefix + i).toList();
      board.enqueue("out", picks.stream().map(TestBoard::task).toArray(NewTask.Builder[]::new));
      enqueue.addTasks(task("pack-" + pack).addAllAfter(picks));
    }
    return enqueue;
  }

  private void setCapacity(String lock, int capacity) {
    board.apply(Configure.newBuilder().setLock(lock).setCapacity(capacity));
  }
}

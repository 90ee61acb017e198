package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Searches and walks that must not grow with the state. It counts their work, not their time. */
class BoundedSearchesTest {
  private static final int KEEP_MILLIS = 20_000;
  private static final int PICKS_PER_PACK = 100;
  private static final int REFILLS = 50;
  private static final EntryLimits LIMITS = new EntryLimits(8, 1_024, 64);

  private final TestBoard board = new TestBoard(KEEP_MILLIS, LIMITS, 16 << 20);

  @Test
  void aClaimDoesNotLookAtAllUrgentTasksAgainForEachThatItPasses() {
    setCapacity("gate", 0);
    List<String> stations = IntStream.range(0, 16).mapToObj(i -> "station-" + i).toList();
    for (String station : stations) {
      for (int i = 0; i < LockNeeds.FIRST_IN_LINE; i++) {
        board.enqueue(station, task().addLocks("junction").addLocks("gate").setPriority(-1));
      }
    }
    board.enqueue("count", task("count").setLock("pallet"));
    board.take("count");
    DockRoutes.enqueue(board, "junction");
    stations.forEach(station -> assertThat(board.claim(1, station)).isEmpty());

    assertThat(mostWorkOfAnEntry(claimOf("move"))).isLessThan(40L * LIMITS.workPerZone());
  }

  @Test
  void aClaimByPriorityJudgesOnlyTheOfferThatItWouldTake() {
    setCapacity("gate", 0);
    String[] queues = IntStream.range(0, 32).mapToObj(i -> "dock-" + i).toArray(String[]::new);
    for (String queue : queues) {
      for (int i = 0; i < LockNeeds.FIRST_IN_LINE; i++) {
        board.enqueue("station", task().addLocks(queue).addLocks("gate").setPriority(-1));
      }
      board.enqueue(queue, task().setLock(queue));
    }
    assertThat(board.claim(1, "station")).isEmpty();

    assertThat(mostWorkOfAnEntry(claimOf(queues).setOrder(ClaimOrder.PRIORITY)))
        .isLessThan(LIMITS.workPerZone());
  }

  /** Sends the command until it is applied, with timers in between. */
  private long mostWorkOfAnEntry(MessageLite.Builder command) {
    byte[] sent = board.send(command);
    long most = 0;
    for (int entries = 0; entries < 1_000; entries++) {
      board.board.beginEntry();
      Reply reply = board.applyInThisEntry(sent);
      most = Math.max(most, board.board.tables().budget().workDone());
      if (reply != null) {
        return most;
      }
      board.runTimers();
      most = Math.max(most, board.board.tables().budget().workDone());
    }
    throw new AssertionError("the command does not end");
  }

  @Test
  void tasksShareOneWalkThroughTheStepsBeforeThem() {
    assertThat(timerEntriesToRememberStepsOf(9)).isLessThan(REFILLS / 5);
  }

  @Test
  void andSoTheyDoThroughOverAThousand() {
    assertThat(timerEntriesToRememberStepsOf(11)).isLessThan(REFILLS / 5);

    board.zone = "zone";
    assertThat(board.state("truck")).isEqualTo(TaskState.COMPLETED);
    assertThat(board.state("pick-0-0")).isEqualTo(TaskState.COMPLETED);
    assertThat(board.state("pick-9-0")).isEqualTo(TaskState.COMPLETED);
  }

  @Test
  void andAlsoIfEachHasAStepOfItsOwnInBetween() {
    assertThat(timerEntriesToRememberStepsOf(11, /* hasOwnSteps= */ true)).isLessThan(REFILLS / 5);
  }

  /** Returns how many entries with timers it takes until another zone forgets a finished task. */
  private int timerEntriesToRememberStepsOf(int packs) {
    return timerEntriesToRememberStepsOf(packs, /* hasOwnSteps= */ false);
  }

  private int timerEntriesToRememberStepsOf(int packs, boolean hasOwnSteps) {
    board.apply(enqueuePicksOf(packs));
    NewTask.Builder truck = task("truck");
    IntStream.range(0, packs).forEach(pack -> truck.addAfter("pack-" + pack));
    board.enqueue("out", truck);
    String last = "truck";
    for (int i = 0; i < REFILLS; i++) {
      if (hasOwnSteps) {
        last = "unload-" + i;
        board.enqueue("out", task(last).addAfter("truck"));
      }
      board.enqueue("refill", task().addAfter(last));
    }
    while (board.state(last) != TaskState.COMPLETED) {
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

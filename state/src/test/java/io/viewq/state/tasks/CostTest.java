package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.Where;
import io.viewq.rows.CountingStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Counts what operations ask of the store. {@code -Dviewq.backlog=N} sets the large backlog. */
class CostTest {
  private static final int SMALL_BACKLOG = 200;
  private static final int LARGE_BACKLOG = Integer.getInteger("viewq.backlog", 20_000);

  /** A large backlog makes an index up to two levels deeper, and a claim uses a few indexes. */
  private static final int ACCESSES_FOR_DEPTH = 12;

  private final TestBoard board = newBoard();
  private final CountingStore store = board.store;

  @Test
  void countingAWaveDoesNotReadEachOfItsQueues() {
    for (int i = 0; i < 2_000; i++) {
      board.enqueue("queue-" + i, task().setTag("wave"));
    }
    board.restart();
    store.resetCounts();

    board.read(GetTag.newBuilder().setTag("wave"));

    assertThat(store.gets).isLessThan(200);
  }

  @Test
  void norDoesCountingItsHeldAndRecalledTasks() {
    for (int i = 0; i < 4_000; i++) {
      if (i == 3_000) {
        board.pass(2 * TaskQueue.DEFAULT_SETTINGS.getLeaseMs());
      }
      board.enqueue("queue-" + i, task().setTag("wave").setDelayMs(i % 4 == 1 ? 9_000 : 0));
      if (i % 4 == 0) {
        board.take("queue-" + i);
      }
    }
    board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setTag("wave")));
    board.restart();
    store.resetCounts();

    TagInfo wave = board.read(GetTag.newBuilder().setTag("wave")).getTag();

    assertThat(wave)
        .isEqualTo(
            TagInfo.newBuilder()
                .setTag("wave")
                .setClaimed(250)
                .setOverdue(750)
                .setCancelled(3_000)
                .build());
    assertThat(store.gets).isLessThan(400);
  }

  @Test
  @KnownIssue("a whole list is of one moment, so it is built in one turn")
  void wholeListsOfQueuesAndOfHeldTasksAreReadAtOnce() {
    for (int i = 0; i < 2_000; i++) {
      board.enqueue("queue-" + i, task());
      board.take("queue-" + i);
    }
    board.restart();
    store.resetCounts();

    board.read(ListQueues.newBuilder());
    board.board.worker(board.zone, board.worker, board.nowMillis);

    assertThat(store.gets).isGreaterThanOrEqualTo(2 * 2_000);
  }

  /** Ways to put a backlog in the way of claims on the queue "pick". */
  enum Shape {
    ONE_PRIORITY,
    DISTINCT_PRIORITIES,
    MANY_QUEUES,
    DELAYED_AT_THE_HEAD,
    DELAYED_AND_MORE_URGENT_BEHIND_A_LOCK,
    CANCELLED_AT_THE_HEAD,
    BEHIND_A_HELD_LOCK,
    BEHIND_A_FREE_LOCK,
    ONE_LOCK_ACROSS_QUEUES,
    DISTINCT_HELD_LOCKS,
    HELD_BY_THE_WORKER;

    ObjIntConsumer<TestBoard> step() {
      return switch (this) {
        case ONE_PRIORITY -> (board, _) -> board.enqueue("pick", task());
        case DISTINCT_PRIORITIES ->
            (board, i) -> board.enqueue("pick", task().setPriority(-(i * 7_919L % 1_000_003)));
        case MANY_QUEUES -> (board, i) -> board.enqueue("queue-" + i, task());
        case DELAYED_AT_THE_HEAD -> (board, _) -> board.enqueue("pick", task().setDelayMs(9_000));
        case DELAYED_AND_MORE_URGENT_BEHIND_A_LOCK ->
            (board, i) ->
                board.enqueue("pick", task().setLock("free").setPriority(-i).setDelayMs(i));
        case CANCELLED_AT_THE_HEAD -> (board, i) -> board.enqueue("pick", task("doomed-" + i));
        case BEHIND_A_HELD_LOCK -> (board, _) -> board.enqueue("pick", task().setLock("held"));
        case BEHIND_A_FREE_LOCK -> (board, _) -> board.enqueue("pick", task().setLock("free"));
        case ONE_LOCK_ACROSS_QUEUES ->
            (board, i) -> board.enqueue(i < 3 ? "pick" : "queue-" + i, task().setLock("free"));
        case DISTINCT_HELD_LOCKS ->
            (board, i) -> {
              board.enqueue("pick", task().setLock("lock-" + i));
              board.enqueue("lift", task().setLock("lock-" + i));
              board.take("lift");
            };
        case HELD_BY_THE_WORKER ->
            (board, _) -> {
              board.enqueue("pick", task());
              board.take("pick");
            };
      };
    }
  }

  private static TestBoard newBoard() {
    return new TestBoard(86_400_000, 4 << 20);
  }

  @ParameterizedTest
  @EnumSource
  void aClaimCostsAboutTheSameWhateverTheBacklog(Shape shape) {
    long small = accessesOfColdClaims(shape, SMALL_BACKLOG);
    long large = accessesOfColdClaims(shape, LARGE_BACKLOG);
    assertThat(large).isLessThanOrEqualTo(small + ACCESSES_FOR_DEPTH);
  }

  /** Counts for a claim and a completion that claims the next task, from an empty cache. */
  private static long accessesOfColdClaims(Shape shape, int backlog) {
    TestBoard board = newBoard();
    board.enqueue("lift", task().setLock("held"));
    board.take("lift");
    repeat(board, backlog, shape.step());
    if (shape == Shape.CANCELLED_AT_THE_HEAD) {
      board.writeBack();
      repeat(board, backlog, (same, i) -> same.cancel("doomed-" + i));
    }
    board.enqueue("pick", task().setPriority(1), task().setPriority(1));
    board.restart();
    board.store.resetCounts();

    var done = board.apply(completion(board.take("pick")).setNext(claimOf("pick")));
    assertThat(done.getCompleted().getNext().getTasksCount()).isEqualTo(1);
    board.writeBack();
    assertThat(board.store.scans).as("scans, which could meet tombstones").isZero();
    return board.store.gets + board.store.puts + board.store.deletes;
  }

  /** Ways for the timers of many tasks in the queue "pick" to end together. */
  enum Flood {
    ONE_DELAY,
    DISTINCT_DELAYS_AND_PRIORITIES,
    DELAYS_WITH_DISTINCT_LOCKS,
    DELAYS_BEHIND_A_HELD_LOCK,
    LEASES;

    void add(TestBoard board, int i) {
      NewTask.Builder scattered =
          task().setPriority(i * 7_919L % 1_000_003).setDelayMs(1 + i % 997);
      board.enqueue(
          "pick",
          switch (this) {
            case ONE_DELAY -> task().setDelayMs(1);
            case DISTINCT_DELAYS_AND_PRIORITIES -> scattered;
            case DELAYS_WITH_DISTINCT_LOCKS -> scattered.setLock("lock-" + i);
            case DELAYS_BEHIND_A_HELD_LOCK -> scattered.setLock("held");
            case LEASES -> task();
          });
      if (this == LEASES) {
        board.take("pick");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneRunEndsAFloodOfTimersAndCostsAboutTheSameWhateverItsSize(Flood flood) {
    // Each overdue task also gets an event, and one run records a bounded number of those.
    int few = flood == Flood.LEASES ? OverdueEvents.EVENTS_PER_RUN : SMALL_BACKLOG;
    long small = accessesOfEndingAndClaiming(flood, few);
    long large = accessesOfEndingAndClaiming(flood, LARGE_BACKLOG);
    assertThat(large).isLessThanOrEqualTo(small + 2 * ACCESSES_FOR_DEPTH);
  }

  private static long accessesOfEndingAndClaiming(Flood flood, int tasks) {
    TestBoard board = newBoard();
    board.enqueue("lift", task().setLock("held"));
    board.take("lift");
    repeat(board, tasks, flood::add);
    board.restart();
    board.store.resetCounts();

    board.nowMillis += 2 * TaskQueue.DEFAULT_SETTINGS.getLeaseMs();
    board.runTimers();
    QueueInfo counts = board.queue("pick");
    assertThat(flood == Flood.LEASES ? counts.getOverdue() : counts.getReady()).isEqualTo(tasks);
    assertThat(board.board.firstRunningTimerMillis()).isEqualTo(Long.MAX_VALUE);
    board.claim(1, "pick");
    board.writeBack();
    return board.store.gets + board.store.puts + board.store.deletes;
  }

  private static void repeat(TestBoard board, int times, ObjIntConsumer<TestBoard> step) {
    for (int i = 0; i < times; i++) {
      step.accept(board, i);
      if (board.board.needsWriteBack()) {
        board.writeBack();
      }
    }
  }

  @Test
  void aYoungTaskCostsTheStoreOnlyItsPlaceInTheArchiveAndItsEvents() {
    Runnable life =
        () -> {
          board.enqueue("pick", task().setPayload(jsonOfBytes(64 << 10)));
          board.apply(completion(board.take("pick")));
        };
    life.run();
    board.writeBack();
    store.resetCounts();
    for (int i = 0; i < 100; i++) {
      life.run();
    }
    board.writeBack();
    assertThat(store.gets).as("the index's one earlier page is still cached").isZero();
    assertThat(store.deletes).as("that page and its filter").isEqualTo(2);
    assertThat(store.puts)
        .as("two blocks, a page, a filter, three heads, the queue and the ledger")
        .isEqualTo(9);
    assertThat(store.bytesPut - board.eventBytesPut()).isLessThan(100 * 64);
    assertThat(board.eventBytesPut()).as("before compression").isLessThan(300 * 25);
  }

  @Test
  void claimsThatOutlastACheckpointAndARestartGetNoRowsOfTheirOwn() {
    List<ClaimedTask> held = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      board.worker = "robot-" + i;
      board.enqueue("pick", task().setLock("pallet-" + i));
      held.add(board.take("pick"));
    }
    board.pass(1_000);
    board.runTimers();
    board.draft(0);
    board.endWriteBack();
    board.open();
    assertThat(board.board.worker(board.zone, "robot-7", board.nowMillis).getHeldCount())
        .isEqualTo(1);
    held.forEach(claim -> assertThat(board.apply(completion(claim)).hasCompleted()).isTrue());
    board.writeBack();

    assertThat(store.puts + store.deletes).isLessThan(100);
  }

  @Test
  void aLargePayloadIsWrittenOnce() {
    board.enqueue("pick", task().setPayload(jsonOfBytes(64 << 10)));
    board.restart();
    store.resetCounts();
    ClaimedTask claim = board.take("pick");
    board.restart();
    board.apply(requeueOf(claim));
    board.restart();
    assertThat(claim.getPayload().size()).isEqualTo(64 << 10);
    assertThat(store.bytesPut).isLessThan(1_000);
  }

  @Test
  void aWaitingTaskTakesLittleMoreThanItsPayloadAndId() {
    int tasks = 5_000;
    for (int i = 0; i < tasks; i++) {
      board.enqueue("pick", task("order-%06d".formatted(i)).setPayload(jsonOfBytes(200)));
    }
    board.writeBack();
    assertThat((store.bytesPut - board.eventBytesPut()) / tasks)
        .isLessThan(200 + "order-000000".length() + 40L);
    assertThat(store.puts).isLessThan(tasks * 21L / 20);
  }
}

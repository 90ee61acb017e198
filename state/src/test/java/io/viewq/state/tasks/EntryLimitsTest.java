package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Name;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Table;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No state may make one entry dear. The store counts the cost, so the budget cannot hide any. */
class EntryLimitsTest {
  private static final EntryLimits LIMITS = new EntryLimits(1, 8, 64);

  /** States in which one small command has work in proportion to their size. */
  enum Trap {
    HELD_LOCKS_IN_A_FURTHER_QUEUE {
      @Override
      MessageLite.Builder set(TestBoard board, int size) {
        holdLocksAheadOfTheLastTask(board, size);
        return claimOf("pick");
      }
    },
    THE_SAME_FOR_THE_NEXT_TASK_OF_A_COMPLETION {
      @Override
      MessageLite.Builder set(TestBoard board, int size) {
        holdLocksAheadOfTheLastTask(board, size);
        board.enqueue("other", task());
        return completion(board.take("other")).setNext(claimOf("pick"));
      }
    },
    NOTICES_THAT_COME_DUE_TOGETHER {
      @Override
      MessageLite.Builder set(TestBoard board, int size) {
        for (int i = 0; i < size; i++) {
          board.enqueue(
              "pick",
              task().setLock("lock-" + i).setPriority(9),
              task().setLock("lock-" + i).setPriority(5).setDelayMs(10),
              task().setLock("lock-" + i).setPriority(1).setDelayMs(1_000_000));
        }
        board.enqueue("pick", task("last").setPriority(4));
        board.pass(20);
        return claimOf("pick");
      }
    },
    A_LOCK_THAT_IS_PARKED_IN_MANY_QUEUES {
      @Override
      MessageLite.Builder set(TestBoard board, int size) {
        ClaimedTask held = parkOneLockEverywhere(board, size);
        return completion(held).setNext(claimOf("pick"));
      }
    },
    THE_SAME_WHEN_ITS_LEASE_LAPSES {
      @Override
      MessageLite.Builder set(TestBoard board, int size) {
        board.apply(Configure.newBuilder().setQueue("lift").setOnOverdue(OnOverdue.REQUEUE));
        parkOneLockEverywhere(board, size);
        board.nowMillis += 2 * TaskQueue.DEFAULT_SETTINGS.getLeaseMs();
        return Configure.newBuilder().setQueue("unrelated");
      }
    },
    IDS_LIKE_THOSE_THAT_ARE_ABOUT_TO_BE_MADE_UP {
      @Override
      MessageLite.Builder set(TestBoard board, int size) {
        TestBoard otherCluster = new TestBoard(1, 1 << 20);
        for (int i = 0; i < 2 * size; i++) {
          board.enqueue("copied", task(otherCluster.enqueue("q", task()).getFirst().getId()));
        }
        return Enqueue.newBuilder().setQueue("pick").addTasks(task()).addTasks(task("last"));
      }
    };

    /** Returns the command. The task "last" must be claimed by it, or be claimable afterwards. */
    abstract MessageLite.Builder set(TestBoard board, int size);
  }

  @ParameterizedTest
  @EnumSource
  void theDearestEntryCostsAboutTheSameWhateverTheState(Trap trap) {
    assertThat(accessesOfTheDearestEntry(trap, 1_500))
        .isLessThanOrEqualTo(2 * accessesOfTheDearestEntry(trap, 50) + 10);
  }

  @Test
  void aCompletionThatLevel3DefersForItsNextChangesNothing() {
    TestBoard board = newBoard();
    board.version = LogVersion.V8;
    holdLocksAheadOfTheLastTask(board, 50);
    board.enqueue("other", task("job"));
    board.enqueue("pick", task("first").setPriority(-1));
    byte[] command = board.send(completion(board.take("other")).setNext(claimOf("pick").setMax(2)));

    board.board.beginEntry();
    assertThat(board.applyInThisEntry(command)).isNull();

    assertThat(board.state("job")).isEqualTo(TaskState.CLAIMED);
    assertThat(board.state("first")).isEqualTo(TaskState.READY);
    assertThat(ids(board.apply(command).getCompleted().getNext().getTasksList()))
        .containsExactly("first", "last");
  }

  @Test
  void aHolderWhoseCommandIsDeferredKeepsItsLeaseUntilTheNextCopy() {
    List<Function<ClaimedTask, MessageLite.Builder>> verbs =
        List.of(
            TestBoard::completion,
            TestBoard::requeueOf,
            held -> completion(held).setNext(claimOf("pick")),
            held -> Extend.newBuilder().setTask(held.getId()).setToken(held.getToken()));
    for (Function<ClaimedTask, MessageLite.Builder> verb : verbs) {
      TestBoard board = newBoard();
      holdLocksAheadOfTheLastTask(board, 50);
      board.apply(
          Configure.newBuilder().setQueue("job").setOnOverdue(OnOverdue.REQUEUE).setLeaseMs(5));
      board.enqueue("job", task("job"), task("silent"));
      board.enqueue("heavy", task().setPayload(jsonOfBytes(64 << 10)));
      List<ClaimedTask> held = board.claim(2, "job");
      MessageLite.Builder command = verb.apply(held.getFirst());
      if (command instanceof Complete.Builder complete && complete.hasNext()) {
        board.version = LogVersion.V8; // Which defers it for its `next`.
      } else {
        board.take("heavy"); // This uses up the entry.
      }

      assertThat(board.applyInThisEntry(board.send(command))).isNull();
      assertThat(board.applyInThisEntry(board.send(completion(held.getLast()).setToken(1))))
          .matches(reply -> reply == null || reply.hasFailure());
      board.pass(WaitingHolders.KEPT_LEASE_MILLIS);

      assertThat(board.state("silent")).isEqualTo(TaskState.READY);
      assertThat(board.apply(command).hasFailure()).isFalse();
    }
  }

  @Test
  void butATaskThatWasOverdueBeforeItsQueueBeganToRequeueGetsNoLeaseThatCouldEnd() {
    TestBoard board = newBoard();
    board.enqueue("job", task("job"));
    board.enqueue("heavy", task().setPayload(jsonOfBytes(64 << 10)));
    ClaimedTask held = board.take("job");
    board.pass(2 * TaskQueue.DEFAULT_SETTINGS.getLeaseMs());
    board.apply(Configure.newBuilder().setQueue("job").setOnOverdue(OnOverdue.REQUEUE));
    board.take("heavy"); // This uses up the entry.

    assertThat(board.applyInThisEntry(board.send(completion(held)))).isNull();
    board.pass(2 * WaitingHolders.KEPT_LEASE_MILLIS);

    assertThat(board.state("job")).isEqualTo(TaskState.OVERDUE);
  }

  @Test
  void aWaitingHolderKeepsItsTaskIfItsQueueBeginsToRequeueBeforeTheNextTry() {
    TestBoard board = newBoard();
    board.apply(Configure.newBuilder().setQueue("job").setLeaseMs(1_000));
    board.enqueue("job", task("job"));
    board.enqueue("heavy", task().setPayload(jsonOfBytes(64 << 10)));
    ClaimedTask held = board.take("job");
    board.take("heavy"); // This uses up the entry.
    board.applyInThisEntry(board.send(completion(held)));

    board.apply(Configure.newBuilder().setQueue("job").setOnOverdue(OnOverdue.REQUEUE));
    board.pass(2_000);

    assertThat(board.state("job")).isEqualTo(TaskState.CLAIMED);
  }

  @Test
  void tasksWithLongNamesUseUpAnEntrySooner() {
    TestBoard board = newBoard();
    board.zone = "z".repeat(200);
    IntStream.range(10, 40).forEach(i -> board.enqueue("pick", task(i + "x".repeat(198))));

    assertThat(board.claim(13, "pick")).hasSize(13);
    assertThat(board.applyInThisEntry(board.send(claimOf("pick")))).isNull();
  }

  /** A replica that has such a row from 0.1.0 must do the same as one that replayed the claim. */
  @Test
  void theBudgetDoesNotDependOnWhetherAHoldersRowSaysThatNoLaneIsParked() {
    assertThat(lanesReopenedAfterALapse(true)).isEqualTo(lanesReopenedAfterALapse(false));
  }

  private static long lanesReopenedAfterALapse(boolean hasFormerRow) {
    TestBoard board = newBoard();
    board.apply(
        Configure.newBuilder().setQueue("job").setOnOverdue(OnOverdue.REQUEUE).setLeaseMs(5));
    board.enqueue("job", task("job").setLock("bay"));
    board.take("job");
    board.apply(completion(parkOneLockEverywhere(board, 50)));
    board.writeBack();
    if (hasFormerRow) {
      byte[] row = new RowWriter().text(board.worker).text("job").finish();
      board.store.write(
          Checkpoint.ORIGIN,
          changes ->
              changes.put(
                  Table.ROWS, Keys.lockRow(Name.of(board.zone), Name.of("bay")).bytes(), row));
    }
    board.open();
    board.nowMillis += 10;
    board.runTimers();
    return IntStream.range(0, 50)
        .mapToLong(i -> board.board.claimable(board.zone, "queue-" + i))
        .sum();
  }

  @Test
  void claimsThatCannotFinishLeaveRoomForTheRestOfTheirEntry() {
    TestBoard board = newBoard();
    holdLocksAheadOfTheLastTask(board, 100);
    board.enqueue("lift", task().setLock("one"));
    board.enqueue("other", task().setLock("one"), task("wanted"));
    board.take("lift");

    board.board.beginEntry();
    for (int i = 0; i < 10; i++) {
      assertThat(board.applyInThisEntry(board.send(claimOf("pick")))).isNull();
    }

    assertThat(ids(board.applyInThisEntry(board.send(claimOf("other"))).getClaims().getTasksList()))
        .containsExactly("wanted");
  }

  @Test
  void anEntryHandsOutOnlySoManyBytes() {
    TestBoard board = newBoard();
    for (int i = 0; i < 3; i++) {
      board.enqueue("pick", task().setPayload(jsonOfBytes(40 << 10)));
    }
    byte[] claim = board.send(claimOf("pick"));

    board.board.beginEntry();

    assertThat(board.applyInThisEntry(claim)).isNotNull();
    assertThat(board.applyInThisEntry(claim)).isNotNull();
    assertThat(board.applyInThisEntry(claim)).isNull();
  }

  @Test
  void scannedClaimsAndRepeatedIdsCountTooButOnlyAgainstTheirZone() {
    TestBoard board = newBoard();
    board.enqueue("pick", task("a").setPayload(jsonOfBytes(64 << 10)), task("b"));
    Enqueue.Builder again = Enqueue.newBuilder().setQueue("pick");
    IntStream.range(0, 13).forEach(_ -> again.addTasks(task("b")));

    for (MessageLite.Builder first : List.of(again, ClaimTask.newBuilder().setTask("a"))) {
      board.zone = "zone";
      board.board.beginEntry();
      assertThat(board.applyInThisEntry(board.send(first))).isNotNull();
      assertThat(board.applyInThisEntry(board.send(ClaimTask.newBuilder().setTask("b")))).isNull();
      board.zone = "other";
      assertThat(board.applyInThisEntry(board.send(claimOf("pick")))).isNotNull();
    }
  }

  @Test
  void aClaimOfManyLocksThatAllItsQueuesShareNeitherReadsNorParksTheirOtherTasks() {
    TestBoard board = newBoard();
    int locks = 100;
    List<String> queues = IntStream.range(0, 32).mapToObj(i -> "queue-" + i).toList();
    for (String queue : queues) {
      IntStream.range(0, locks).forEach(i -> board.enqueue(queue, task().setLock("lock-" + i)));
    }
    board.enqueue(queues.getLast(), task("last"));
    byte[] claim = board.send(claimOf().addAllQueues(queues).setMax(1_000));

    Cost cost = accessesOf(board, () -> board.applyInThisEntry(claim));

    assertThat(ids(cost.reply().getClaims().getTasksList())).hasSize(locks + 1).endsWith("last");
    assertThat(cost.accesses()).isLessThan(12L * locks);
  }

  @Test
  void aRepeatedIdDoesNotReadALargeResult() {
    TestBoard board = newBoard();
    board.enqueue("pick", task("a"));
    board.apply(completion(board.take("pick")).setResult(jsonOfBytes(64 << 10)));
    board.restart();
    assertThat(board.lookUp("a").getTask().getResult()).isEqualTo(jsonOfBytes(64 << 10));
    board.store.resetCounts();

    assertThat(board.enqueue("pick", task("a")).getFirst().getState())
        .isEqualTo(TaskState.COMPLETED);

    assertThat(board.store.bytesGot).isLessThan(1_000);
  }

  @Test
  void timersReopenTheLanesThatAreLeftAndAnnounceThem() {
    TestBoard board = newBoard();
    board.apply(completion(parkOneLockEverywhere(board, 50)));
    assertThat(board.board.claimable(board.zone, "pick")).isZero();
    board.restart();
    board.announced.clear();

    board.pass(0);

    assertThat(board.announced).contains(board.zone + "/pick");
    assertThat(board.board.claimable(board.zone, "pick")).isEqualTo(1);
  }

  @Test
  void anIdIsMadeUpEvenIfBothUsualFormsAreTaken() {
    TestBoard rehearsal = newBoard();
    rehearsal.enqueue("pick", task("a"), task("b"));
    String coming = rehearsal.enqueue("pick", task()).getFirst().getId();
    TestBoard board = newBoard();
    board.enqueue("pick", task(coming), task(coming + "-0"));

    String made = board.enqueue("pick", task()).getFirst().getId();

    assertThat(ids(board.claim(9, "pick"))).containsExactly(coming, coming + "-0", made);
    assertThat(made).isNotIn(coming, coming + "-0");
    Request lookUp =
        Request.newBuilder()
            .setZone(board.zone)
            .setGetTask(GetTask.newBuilder().setTask(made))
            .build();
    assertThatCode(() -> ValidRequest.of(lookUp)).doesNotThrowAnyException();
    assertThatThrownBy(() -> ValidRequest.check(task(made).build()))
        .isInstanceOf(InvalidRequestException.class);
  }

  private record Cost(Reply reply, long accesses) {}

  private static long accessesOfTheDearestEntry(Trap trap, int size) {
    TestBoard board = newBoard();
    byte[] command = board.send(trap.set(board, size));
    Cost cost = new Cost(null, 0);
    long dearest = 0;
    while (cost.reply() == null) {
      cost = accessesOf(board, () -> board.applyInThisEntry(command));
      dearest = Math.max(dearest, cost.accesses());
    }
    while (board.board.nextTimerMillis() <= board.nowMillis) {
      Supplier<Reply> timers =
          () -> {
            board.runTimers();
            return null;
          };
      dearest = Math.max(dearest, accessesOf(board, timers).accesses());
    }
    Reply reply = cost.reply();
    List<ClaimedTask> claimed =
        (reply.hasCompleted() ? reply.getCompleted().getNext() : reply.getClaims()).getTasksList();
    assertThat(ids(claimed.isEmpty() ? board.claim(2, "pick") : claimed)).contains("last");
    return dearest;
  }

  /** Counts for one entry, from an empty cache. */
  private static Cost accessesOf(TestBoard board, Supplier<Reply> entry) {
    board.restart();
    board.store.resetCounts();
    Reply reply = entry.get();
    board.writeBack();
    return new Cost(reply, board.store.gets + board.store.puts + board.store.deletes);
  }

  /** Taking a lock parks only its lane in "put", which is the older queue. */
  private static void holdLocksAheadOfTheLastTask(TestBoard board, int locks) {
    for (int i = 0; i < locks; i++) {
      for (String queue : List.of("lift", "put", "pick")) {
        board.enqueue(queue, task().setLock("lock-" + i));
      }
      board.take("lift");
    }
    board.enqueue("pick", task("last"));
  }

  /** Returns the claim that holds the lock. Its lane in "pick" is the last to be reopened. */
  private static ClaimedTask parkOneLockEverywhere(TestBoard board, int queues) {
    board.enqueue("lift", task().setLock("dock"));
    ClaimedTask held = board.take("lift");
    for (int i = 0; i <= queues; i++) {
      String queue = i < queues ? "queue-" + i : "pick";
      board.enqueue(queue, task(i < queues ? "task-" + i : "last").setLock("dock"));
      assertThat(board.claim(1, queue)).isEmpty();
    }
    return held;
  }

  private static TestBoard newBoard() {
    return new TestBoard(86_400_000, LIMITS, 64 << 20);
  }
}

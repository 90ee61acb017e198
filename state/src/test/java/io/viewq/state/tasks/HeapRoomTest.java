package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Entries that change far more than the cache holds, because each task has pages of its own. */
class HeapRoomTest {
  private static final int LOCKS = 80;
  private static final int STEPS = 40;
  private static final long YEAR_MILLIS = 365 * 86_400_000L;
  private static final long CACHE_BYTES = 128 << 10;

  /** The cache, and the few pages of one step. */
  private static final long BOUND_BYTES = 512 << 10;

  enum Verb {
    CLAIM(_ -> List.of(claimOf("pick").setMax(1_000))),
    CLAIM_BY_ID(_ -> forEachLock(lock -> ClaimTask.newBuilder().setTask(id(lock, 0)))),
    CANCEL(_ -> forEachLock(lock -> Cancel.newBuilder().setTask(id(lock, 0)))),
    UPDATE(_ -> forEachLock(lock -> Update.newBuilder().setTask(id(lock, 0)).setPriority(-1))),
    ENQUEUE(
        _ -> {
          Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("pick");
          IntStream.range(0, LOCKS)
              .forEach(lock -> enqueue.addTasks(task().setLock("lock-" + lock).setPriority(lock)));
          return List.of(enqueue);
        }),
    COMPLETE(board -> forEachClaim(board, TestBoard::completion)),
    REQUEUE(board -> forEachClaim(board, claim -> requeueOf(claim).setDelayMs(5))),
    RELEASE(
        board ->
            forEachClaim(
                board,
                claim ->
                    Release.newBuilder()
                        .setTask(claim.getId())
                        .setExpect(Expected.newBuilder().setAttempt(1)))),
    LAPSE_OF_LEASES(
        board -> {
          board.apply(Configure.newBuilder().setQueue("pick").setOnOverdue(OnOverdue.REQUEUE));
          board.claim(1_000, "pick");
          board.nowMillis += YEAR_MILLIS / 2;
          return List.of();
        });

    /** Prepares the board, and returns the entry's commands. */
    @SuppressWarnings("ImmutableEnumChecker")
    final Function<TestBoard, List<MessageLite.Builder>> commands;

    Verb(Function<TestBoard, List<MessageLite.Builder>> commands) {
      this.commands = commands;
    }
  }

  private record Outcome(List<Reply> replies, Reply queues, long mostUnwrittenBytes) {}

  @ParameterizedTest
  @EnumSource
  void anEntryOfAnyReleaseStaysWithinTheBoundAndGivesTheSameAnswers(Verb verb) {
    TestBoard board = backlog();
    List<byte[]> entry = verb.commands.apply(board).stream().map(board::send).toList();

    assertBounded(board, entry);
  }

  @Test
  void soDoesFreeingALockThatIsParkedInManyQueues() {
    TestBoard board = newBoard();
    board.enqueue("lift", task().setLock("dock"));
    ClaimedTask held = board.take("lift");
    for (int i = 0; i < 500; i++) {
      board.enqueue(id(i, 0), task(id(i, 0)).setLock("dock"));
      assertThat(board.claim(1, id(i, 0))).isEmpty();
    }

    assertBounded(board, List.of(board.send(completion(held))));
  }

  @Test
  void soDoesIndexingClaimsWhoseLeasesAreFarApart() {
    TestBoard board = newBoard();
    List<ClaimedTask> held = new ArrayList<>();
    for (int lock = 0; lock < LOCKS; lock++) {
      for (int step = 0; step < STEPS; step++) {
        board.enqueue("pick", task(id(lock, step)));
      }
      Reply reply = board.apply(claimOf("pick").setMax(STEPS).setLeaseMs(1_000L * (lock + 1)));
      held.add(reply.getClaims().getTasks(0));
    }
    IntFunction<MessageLite.Builder> extension =
        lock ->
            Extend.newBuilder()
                .setTask(held.get(lock).getId())
                .setToken(held.get(lock).getToken())
                .setLeaseMs(1_000L * (LOCKS - lock));

    assertBounded(board, forEachLock(extension).stream().map(board::send).toList());
  }

  @Test
  void aCrashAfterAnyWriteOfASpillOrOfItsUndoingLeavesTheCheckpointsState() {
    TestBoard board = backlog();
    List<byte[]> entry = List.of(board.send(claimOf("pick").setMax(1_000)));
    board.writeBack();
    List<String> before = contents(board);
    List<MemoryStore> crashes = new ArrayList<>();
    board.store.afterWrite = () -> crashes.add(board.store.image());
    Outcome whole = run(board, entry, 0);
    MemoryStore committed = crashes.removeLast();
    MemoryStore latest = crashes.getLast();
    int inEntry = crashes.size();
    board.store.putBack(latest);
    board.open();
    board.store.afterWrite = () -> {};

    assertThat(inEntry).isGreaterThan(10);
    assertThat(crashes).hasSizeGreaterThan(inEntry + 1);
    for (int i = crashes.size() - 1; i >= 0; i -= i > inEntry ? 1 : 7) {
      board.store.putBack(crashes.get(i));
      board.open();
      assertThat(contents(board)).as("crash %s", i).isEqualTo(before);
    }
    assertThat(run(board, entry, 0).replies()).isEqualTo(whole.replies());
    board.store.putBack(committed);
    board.open();
    assertThat(board.read(ListQueues.newBuilder())).isEqualTo(whole.queues());
    assertThat(board.store.contents(Table.ROWS)).noneMatch(row -> row.startsWith("0f"));
  }

  @Test
  void blocksGoAheadOfTheCheckpointAndAStartDropsThem() {
    TestBoard board = new TestBoard(86_400_000, 64 << 20);
    board.enqueue("pick", task("kept"));
    board.cancel("kept");
    board.writeBack();
    List<String> before = contents(board);
    for (int step = 0; step < 5_000; step++) {
      board.enqueue("pick", task(id(step % 100, step / 100)));
      board.cancel(id(step % 100, step / 100));
    }

    assertThat(board.board.unwrittenBytes()).isLessThan(BOUND_BYTES);
    assertThat(board.state(id(0, 0))).isEqualTo(TaskState.CANCELLED);
    assertThat(board.history(id(0, 0))).hasSize(2);

    board.open();
    assertThat(contents(board).equals(before)).as("the store is as at the checkpoint").isTrue();
    assertThat(board.history("kept")).hasSize(2);
  }

  @Test
  void aSpillCopiesNoLargePayloadThatIsBeingDeleted() {
    TestBoard board = new TestBoard(1, 0);
    board.enqueue("pick", task("large").setPayload(jsonOfBytes(Limits.PAYLOAD_BYTES)));
    List<byte[]> entry = List.of(board.send(Cancel.newBuilder().setTask("large")));
    board.writeBack();
    board.store.resetCounts();

    run(board, entry, 0);

    assertThat(board.store.bytesPut).isLessThan(10_000);
    assertThat(board.store.contents(Table.PAYLOADS)).isEmpty();
  }

  private static void assertBounded(TestBoard board, List<byte[]> entry) {
    board.writeBack();
    MemoryStore before = board.store.image();
    for (LogVersion version : LogVersion.values()) {
      board.version = version;
      board.store.putBack(before);
      Outcome kept = run(board, entry, Long.MAX_VALUE);
      long tasks = board.board.taskCount();
      board.store.putBack(before);
      Outcome spilled = run(board, entry, 0);

      assertThat(kept.mostUnwrittenBytes()).isGreaterThan(2 * BOUND_BYTES);
      assertThat(spilled.mostUnwrittenBytes()).isLessThan(BOUND_BYTES);
      assertThat(spilled.replies()).doesNotContainNull().isEqualTo(kept.replies());
      assertThat(spilled.queues()).isEqualTo(kept.queues());
      assertThat(board.board.taskCount()).isEqualTo(tasks);
    }
  }

  /** Applies the commands and the timers as one entry, from an empty cache, and writes back. */
  private static Outcome run(TestBoard board, List<byte[]> entry, long overrunBytes) {
    board.overrunBytes = overrunBytes;
    board.open();
    long[] most = {0};
    Runnable measure = () -> most[0] = Math.max(most[0], board.board.unwrittenBytes());
    board.store.beforeGet = measure;
    List<Reply> replies = entry.stream().map(board::applyInThisEntry).toList();
    board.board.runTimers(
        board.version,
        board.nowMillis,
        board.nowMillis,
        RequeuesDue.by(board.nowMillis),
        Integer.MAX_VALUE,
        /* mayPurge= */ true);
    measure.run();
    board.writeBack();
    return new Outcome(replies, board.read(ListQueues.newBuilder()), most[0]);
  }

  /** Each lock has one urgent task, and further steps. Between those are tasks that are not due. */
  private static TestBoard backlog() {
    TestBoard board = newBoard();
    for (int lock = 0; lock < LOCKS; lock++) {
      for (int step = 0; step < STEPS; step++) {
        board.enqueue(
            "pick",
            task(id(lock, step)).setLock("lock-" + lock).setPriority(step == 0 ? lock : LOCKS),
            task(id(lock, STEPS + step)).setDelayMs(YEAR_MILLIS).setPriority(lock));
      }
    }
    return board;
  }

  private static TestBoard newBoard() {
    TestBoard board = new TestBoard(86_400_000, CACHE_BYTES);
    board.zone = "z".repeat(Limits.NAME_BYTES);
    return board;
  }

  private static List<MessageLite.Builder> forEachLock(IntFunction<MessageLite.Builder> command) {
    return IntStream.range(0, LOCKS).mapToObj(command).toList();
  }

  private static List<MessageLite.Builder> forEachClaim(
      TestBoard board, Function<ClaimedTask, MessageLite.Builder> command) {
    return board.claim(1_000, "pick").stream().map(command).toList();
  }

  private static String id(int lock, int step) {
    return "%03d-%03d".formatted(lock, step) + "x".repeat(Limits.NAME_BYTES - 7);
  }

  private static List<String> contents(TestBoard board) {
    return Arrays.stream(Table.values())
        .flatMap(table -> board.store.contents(table).stream())
        .toList();
  }
}

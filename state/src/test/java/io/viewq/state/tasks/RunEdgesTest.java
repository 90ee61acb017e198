package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.listing;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.CountingStore;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The edges of runs that {@link ModelTest}'s one small zone does not reach. */
class RunEdgesTest {
  /** Without a cache, every queue counts as deep. */
  private final TestBoard board = new TestBoard(60_000, 0);

  private final CountingStore store = board.store;

  /** A queue's first task never enters a run, and this one stays out of the way of the rest. */
  @BeforeEach
  void beginTheQueue() {
    board.enqueue("pick", task("last").setPriority(9));
    board.cancel(board.enqueue("pick", task()).getFirst().getId());
  }

  /** The locks' first tasks come first, so that the others find the run nearly full. */
  @ParameterizedTest
  @CsvSource({"1, 1, 200", "1, 9, 7", "1, 8, 8", "1, 13, 5", "1024, 8, 8"})
  void locksKeepTheirOrderAndRunsTheirSizeHoweverManyTasksThereAre(
      int payloadBytes, int locks, int tasksPerLock) {
    for (int i = 0; i < locks * tasksPerLock; i++) {
      board.enqueue(
          "pick",
          task("case-" + i).setLock("pallet-" + i % locks).setPayload(jsonOfBytes(payloadBytes)));
    }
    board.restart();
    assertThat(largestRunBytes()).isLessThan(34 << 10);

    for (int i = 0; i < locks * tasksPerLock; i++) {
      ClaimedTask claim = board.take("pick");
      assertThat(claim.getId()).isEqualTo("case-" + i);
      board.apply(completion(claim));
    }
    assertThat(ids(board.claim(9, "pick"))).containsExactly("last");
  }

  @Test
  void aLockWithManyTasksIsInNoRunSinceOneClaimWouldMoveThemAll() {
    IntStream.range(0, 9).forEach(_ -> board.enqueue("pick", task().setLock("pallet")));
    board.writeBack();

    assertThat(store.contents(Table.RUNS)).isEmpty();
  }

  @Test
  void aStaleTokenLeavesItsTaskInTheRun() {
    board.enqueue("pick", task("ready"));
    board.restart();
    store.resetCounts();

    assertThat(board.apply(Extend.newBuilder().setTask("ready").setToken(1)).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_TOKEN);
    board.writeBack();
    assertThat(store.puts + store.deletes).isZero();
  }

  @Test
  void largePayloadsMakeShortRuns() {
    for (int i = 0; i < 60; i++) {
      board.enqueue("pick", task().setPayload(jsonOfBytes(LiveTasks.INLINE_PAYLOAD_BYTES)));
    }
    board.writeBack();

    assertThat(largestRunBytes()).isBetween(16 << 10, 18 << 10);
  }

  @Test
  void anotherZoneHasItsOwnIdsAndLocksInAnyAlphabet() {
    board.enqueue("pick", task("Å-17").setLock("托盘"));
    board.restart();
    assertThat(board.state("Å-17")).isEqualTo(TaskState.READY);

    board.zone = "other";
    assertThat(board.lookUp("Å-17").getFailure().getCode()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    board.enqueue("pick", task("Å-17").setLock("托盘"));
    assertThat(board.take("pick").getId()).isEqualTo("Å-17");

    board.zone = "zone";
    board.enqueue("pick", task("rival").setLock("托盘"));
    assertThat(ids(board.claim(9, "pick"))).containsExactly("Å-17", "last");
  }

  /** A test board's first salt is 0. */
  @Test
  void idsAndLocksWhoseHashesCollideStayApart() {
    assertCollide(Keys.task("zone", "n1373281"), Keys.task("zone", "n1749780"));
    assertCollide(
        Keys.lanes(Name.of("zone"), Name.of("n260969")),
        Keys.lanes(Name.of("zone"), Name.of("n755870")));
    board.enqueue("pick", task("n1373281").setLock("n260969"));
    board.writeBack();
    assertThat(board.enqueue("pick", task("n1749780")).getFirst().getCreated()).isTrue();
    board.restart();
    assertThat(board.state("n1373281")).isEqualTo(TaskState.READY);

    board.enqueue("pick", task("other").setLock("n755870"), task("rival").setLock("n260969"));
    assertThat(ids(board.claim(9, "pick")))
        .containsExactly("n1373281", "n1749780", "other", "last");
  }

  @Test
  void aRunThatShrinksBeforeItIsWrittenTakesNoTaskBack() {
    IntStream.range(0, 8).forEach(i -> board.enqueue("pick", task("order-" + i)));
    IntStream.range(0, 6).forEach(i -> board.cancel("order-" + i));
    board.enqueue("pick", task("order-8"));

    assertThat(ids(board.claim(9, "pick")))
        .containsExactly("order-6", "order-7", "order-8", "last");
  }

  @Test
  void aTaskThatIsRequeuedAgainAndAgainStaysCheapToLookUp() {
    board.enqueue("pick", task("again"));
    for (int i = 0; i < 20; i++) {
      ClaimedTask claim = claimById("again");
      board.enqueue("pick", task(), task());
      board.apply(requeueOf(claim));
      board.restart();
    }
    board.cancel("again");

    assertThat(getsOf(() -> board.lookUp("again"))).isLessThan(20);
  }

  @Test
  void aLockThatOneTaskAfterAnotherUsesStaysCheapToLookUp() {
    for (int i = 0; i < 100; i++) {
      board.enqueue("pick", task(), task("visit-" + i).setLock("dock"));
      board.apply(requeueOf(claimById("visit-" + i)));
      board.cancel("visit-" + i);
      board.writeBack();
    }

    assertThat(getsOf(() -> board.enqueue("pick", task().setLock("dock")))).isLessThan(60);
  }

  @Test
  void anIdThatIsReopenedAgainAndAgainStaysCheapToLookUp() {
    Enqueue.Builder again = Enqueue.newBuilder().setQueue("pick").setReopenCancelled(true);
    again.addTasks(task()).addTasks(task("again"));
    for (int i = 0; i < 50; i++) {
      board.apply(again);
      board.cancel("again");
      board.writeBack();
    }

    assertThat(getsOf(() -> board.lookUp("again"))).isLessThan(20);
  }

  @Test
  void anIdThatIsForgottenAndUsedAgainAndAgainStaysCheapToLookUp() {
    for (int i = 0; i < 100; i++) {
      board.enqueue("pick", task(), task("again"));
      board.cancel("again");
      board.pass(60_001);
      board.writeBack();
    }

    assertThat(getsOf(() -> board.lookUp("again"))).isLessThan(20);
  }

  @Test
  void aReopenedTaskWaitsBehindALockThatIsInARun() {
    board.enqueue("pick", task("again"));
    board.cancel("again");
    board.enqueue("pick", task("first").setLock("pallet"));
    board.apply(
        Enqueue.newBuilder()
            .setQueue("pick")
            .setReopenCancelled(true)
            .addTasks(task("again").setLock("pallet")));
    board.apply(completion(board.take("pick")));

    assertThat(board.take("pick").getId()).isEqualTo("again");
  }

  @Test
  void aRevivedTaskTakesTheOthersOfItsLockOutOfTheirRun() {
    board.apply(Configure.newBuilder().setQueue("lift").setMaxAttempts(1));
    board.enqueue("lift", task("dead").setLock("pallet"));
    board.apply(requeueOf(board.take("lift")));
    board.enqueue("pick", task("rival").setLock("pallet"));
    board.writeBack();
    assertThat(store.contents(Table.RUNS)).hasSize(1);
    board.apply(Release.newBuilder().setTask("dead"));

    assertThat(board.take("lift").getId()).isEqualTo("dead");
    board.writeBack();
    assertThat(store.contents(Table.RUNS)).isEmpty();
    assertThat(ids(board.claim(9, "pick"))).containsExactly("last");
  }

  @Test
  void aLockThatHasBeenInManyRunsIsFoundInTheLast() {
    var rival = List.of(new UnusedIdsHint.Names(null, "dock"));
    for (int i = 0; i < 10; i++) {
      board.enqueue("pick", task(), task(), task("visit-" + i).setLock("dock"));
      board.writeBack();

      assertThat(board.board.checkNovelty(board.zone, rival, 0).unusedLocks().stream()).isEmpty();
      board.cancel("visit-" + i);
    }
  }

  @Test
  void aLatePageOfAListingReadsNoEarlyRun() {
    for (int i = 0; i < 200; i++) {
      board.enqueue("pick", task("order-" + i));
      board.writeBack();
    }
    ListTasks.Builder page = listing("pick", TaskState.READY).setLimit(190);
    page.setAfter(board.read(page).getTasks().getNext()).setLimit(1);

    assertThat(getsOf(() -> board.read(page))).isLessThan(30);
    assertThat(board.read(page).getTasks().getTasks(0).getId()).isEqualTo("order-190");
  }

  @Test
  void theNumbersOfLiveRunsAreKnownAmongMillions() {
    RowCache cache = new RowCache(store, 1 << 20);
    Ledger ledger = new Ledger(store, 60_000);
    RunNumbers numbers = new RunNumbers(cache, ledger);
    List<Long> live = new ArrayList<>();
    for (long last : List.of(0L, 64L, 4_097L, (1L << 20) + 2, 1L << 40)) {
      ledger.lastRunNumber = last;
      live.add(numbers.add());
    }
    numbers.remove(live.remove(1));

    assertThat(live).allMatch(numbers::isLive);
    assertThat(List.of(2L, 3L, 65L, 4_097L, (1L << 20) + 1)).noneMatch(numbers::isLive);
  }

  private ClaimedTask claimById(String id) {
    return board.apply(ClaimTask.newBuilder().setTask(id)).getClaims().getTasks(0);
  }

  private long getsOf(Runnable action) {
    board.restart();
    store.resetCounts();
    action.run();
    return store.gets;
  }

  private int largestRunBytes() {
    return store.contents(Table.RUNS).stream().mapToInt(row -> row.length() / 2).max().orElse(0);
  }

  /** The indexes keep the upper 40 bits. */
  static void assertCollide(Key one, Key other) {
    Hasher64 hasher = Hashing.polymurHash2_0(0, 0);
    assertThat(hasher.hashBytesToLong(one.bytes()) >>> 24)
        .isEqualTo(hasher.hashBytesToLong(other.bytes()) >>> 24);
  }
}

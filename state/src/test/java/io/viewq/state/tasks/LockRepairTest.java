package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.Complete;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.Table;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Opens the rows that release 0.3.0 left after random commands had damaged a lock. */
class LockRepairTest {
  private static final String IN_RUN = "a lock in a run has a holder";

  @ParameterizedTest
  @CsvSource({
    "held-lock-in-a-run, " + IN_RUN,
    "lock-in-a-lane-and-a-run, " + IN_RUN,
    "lane-lost-a-task, wrong tasks in the lanes",
    "lane-offers-wrong-tasks, a lane offers the wrong tasks"
  })
  void aDamagedStoreIsMendedAsItOpens(String sample, String damage) throws IOException {
    TestBoard unmended = holding(sample, 1 << 20);
    // A ledger that this release has written asks for no repair.
    unmended.store.write(
        Checkpoint.ORIGIN, new Ledger(unmended.store, MixedRun.KEEP_MILLIS)::writeBack);
    unmended.open();
    assertThatThrownBy(() -> BoardAudit.check(unmended)).hasMessageStartingWith(damage);

    for (long cacheBytes : List.of(0L, 1L << 20)) {
      TestBoard board = holding(sample, cacheBytes);
      board.open();
      assertThat(BoardAudit.check(board)).hasSize((int) unmended.board.taskCount());
      board.open();
      assertThat(board.board.hadDamagedLocks()).isTrue();
      board.nowMillis = 100_000;
      finishEverything(board);
    }
  }

  @Test
  void aRepairThatIsCutShortBeginsAgain() throws IOException {
    TestBoard board = holding("lane-lost-a-task", 0);
    List<MemoryStore> crashes = new ArrayList<>();
    board.store.afterWrite = () -> crashes.add(board.store.image());
    board.open();
    board.store.afterWrite = () -> {};
    assertThat(crashes).hasSizeGreaterThan(1);
    for (MemoryStore crash : crashes) {
      board.store.putBack(crash);
      board.open();
      assertThat(BoardAudit.check(board)).isNotEmpty();
    }
  }

  @Test
  void aSoundStoreIsNotTakenForDamaged() {
    TestBoard board = soundStoreOfThatRelease();
    board.open();

    assertThat(board.board.tables().ledger().needsLockRepair).isTrue();
    assertThat(board.board.hadDamagedLocks()).isFalse();
  }

  @Test
  void norIsOneWithCarriedRowsWhichAreUnwrittenAsItOpens() {
    TestBoard board = new TestBoard(MixedRun.KEEP_MILLIS, 1 << 24);
    board.enqueue("q", TestBoard.task().setLock("pallet"));
    board.claim(1, "q");
    board.board.beginCarrying();
    board.endWriteBack();
    FormerLedger.cutBack(board.store, MixedRun.KEEP_MILLIS);

    board.open();

    assertThat(board.board.hadDamagedLocks()).isFalse();
  }

  @Test
  void noStoreThatRandomCommandsLeaveIsTakenForDamaged() {
    for (long seed = 0; seed < Long.getLong("viewq.stores", 40); seed++) {
      MixedRun run = new MixedRun(seed, new VerbTally());
      for (int round = 0; round < 5; round++) {
        run.takeSteps(50);
        for (TestBoard board : List.of(run.calm, run.harried)) {
          board.writeBack();
          FormerLedger.cutBack(board.store, run.keepMillis);

          board.open();

          assertThat(board.board.hadDamagedLocks()).as("seed %d", seed).isFalse();
          board.board.beginEntry();
        }
      }
    }
  }

  /** The unmended board stands for a replica of 0.3.0, beside which the mended one serves. */
  @Test
  @ExpectedToFail(
      value = "only one of them acts on the damage",
      withExceptions = AssertionError.class)
  void aMendedReplicaOffersWhatAnUnmendedOneDoes() throws IOException {
    TestBoard mended = holding("lane-offers-wrong-tasks", 1 << 20);
    TestBoard unmended = holding("lane-offers-wrong-tasks", 1 << 20);
    unmended.store.write(
        Checkpoint.ORIGIN, new Ledger(unmended.store, MixedRun.KEEP_MILLIS)::writeBack);
    mended.open();
    unmended.open();

    for (Task task : BoardAudit.check(mended).values()) {
      assertThat(mended.board.claimable(task.zone, task.queue))
          .isEqualTo(unmended.board.claimable(task.zone, task.queue));
    }
  }

  private static TestBoard soundStoreOfThatRelease() {
    TestBoard board = new TestBoard(MixedRun.KEEP_MILLIS, 64 << 20);
    board.version = LogVersion.V6;
    for (int i = 0; i < 1_000; i++) {
      board.enqueue("q" + i % 2, TestBoard.task().setLock("pallet-" + i / 4));
    }
    board.claim(10, "q0");
    board.writeBack();
    FormerLedger.cutBack(board.store, MixedRun.KEEP_MILLIS);
    return board;
  }

  private static void finishEverything(TestBoard board) {
    while (board.board.taskCount() > 0) {
      board.pass(10);
      for (Task task : BoardAudit.check(board).values()) {
        if (task.isHeld()) {
          long token = board.board.tables().ledger().tokenOf(task);
          board.apply(Complete.newBuilder().setTask(task.id()).setToken(token));
        } else if (board.claim(1, task.queue).isEmpty()) {
          board.cancel(task.id());
        }
      }
    }
  }

  /** Returns a board that has yet to open the sample, whose lines read {@code TABLE key=value}. */
  private static TestBoard holding(String sample, long cacheBytes) throws IOException {
    TestBoard board = new TestBoard(MixedRun.KEEP_MILLIS, cacheBytes);
    board.overrunBytes = 0;
    Path file = Path.of("src/test/resources/damaged/" + sample + ".txt.gz");
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      List<String[]> rows =
          new String(in.readAllBytes(), UTF_8).lines().map(row -> row.split("[ =]", -1)).toList();
      HexFormat hex = HexFormat.of();
      board.store.write(
          Checkpoint.ORIGIN,
          changes ->
              rows.forEach(
                  row ->
                      changes.put(
                          Table.valueOf(row[0]), hex.parseHex(row[1]), hex.parseHex(row[2]))));
    }
    return board;
  }
}

package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.rows.Table;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backlog in which each task has a pallet of its own, and one of ten aisles. */
class JointRunsTest {
  private static final int TASKS = 1_000;
  private static final int AISLES = 10;

  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @BeforeEach
  void load() {
    IntStream.range(0, AISLES).forEach(aisle -> setCapacity("aisle" + aisle, TASKS));
    board.enqueue(
        "pick",
        IntStream.range(0, TASKS)
            .mapToObj(i -> task("t" + i).addAllLocks(locksOf(i)))
            .toArray(NewTask.Builder[]::new));
    board.restart();
  }

  @AfterEach
  void theBoardIsSound() {
    BoardAudit.check(board);
    board.restart();
    BoardAudit.check(board);
  }

  @Test
  void neitherItsTasksNorItsPalletsHaveRows() {
    assertThat(board.store.contents(Table.ROWS)).hasSizeLessThan(3 * AISLES);
  }

  @Test
  void claimsGetThemInOrderWithTheirLocksAsGiven() {
    assertThat(board.claim(200, "pick"))
        .map(task -> List.copyOf(task.getLocksList()))
        .isEqualTo(IntStream.range(0, 200).mapToObj(JointRunsTest::locksOf).toList());
  }

  @Test
  void aSecondTaskFindsThatItsPalletIsWanted() {
    board.enqueue("other", task("plain").setLock("p500"));
    board.enqueue("other", task("joint").addLocks("p501").addLocks("aisle2"));

    assertThat(ids(board.claim(2, "other"))).containsExactly("plain", "joint");

    for (int i : List.of(500, 501)) {
      assertThat(board.apply(ClaimTask.newBuilder().setTask("t" + i)).getFailure().getLocksList())
          .containsExactly("p" + i);
    }
  }

  @Test
  void aClosedPalletStopsItsTask() {
    setCapacity("p1", 0);

    assertThat(ids(board.claim(2, "pick"))).containsExactly("t0", "t2");
  }

  @Test
  void aTaskIsFoundByItsIdAndByItsPallet() {
    Search.Builder search = Search.newBuilder().setSought(Sought.NAMED_TASKS).setName("p701");
    assertThat(board.read(search).getFound().getTasksList())
        .map(TaskInfo::getId)
        .containsExactly("t701");

    board.apply(Cancel.newBuilder().setTask("t701"));

    assertThat(board.read(search).getFound().getTasksList()).isEmpty();
  }

  @Test
  void theTasksOfAClosedAisleDoNotKeepTheSpaceOfThoseThatHaveGone() {
    long before = bytesInRuns();
    setCapacity("aisle3", 0);

    board.claim(TASKS, "pick").forEach(task -> board.apply(completion(task)));
    board.restart();

    assertThat(bytesInRuns()).isLessThan(before / 3);
    setCapacity("aisle3", TASKS);
    assertThat(ids(board.claim(TASKS, "pick")))
        .isEqualTo(
            IntStream.range(0, TASKS / AISLES).mapToObj(i -> "t" + (AISLES * i + 3)).toList());
  }

  private long bytesInRuns() {
    Tables tables = board.board.tables();
    long queue = tables.queues().peek(board.zone, "pick").number;
    return tables.indexes().list(Keys.jointRunsOf(queue), Rank.LOWEST, TASKS).stream()
        .mapToLong(run -> board.store.get(Table.RUNS, run.target().bytes()).length)
        .sum();
  }

  private static List<String> locksOf(int task) {
    List<String> locks = List.of("p" + task, "aisle" + task % AISLES);
    return task % 3 == 0 ? locks : locks.reversed();
  }

  private void setCapacity(String lock, int capacity) {
    board.apply(Configure.newBuilder().setLock(lock).setCapacity(capacity));
  }
}

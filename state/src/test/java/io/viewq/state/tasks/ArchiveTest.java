package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.CountingStore;
import io.viewq.rows.Table;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
  private static final long KEEP_MILLIS = 60_000;

  private final TestBoard board = new TestBoard(KEEP_MILLIS, 1 << 20);
  private final CountingStore store = board.store;

  @Test
  void idsWhoseHashesCollideStayApart() {
    RunEdgesTest.assertCollide(Keys.task("zone", "n1373281"), Keys.task("zone", "n1749780"));
    enqueueAndCancel("n1373281");
    board.writeBack();
    assertThat(board.enqueue("pick", task("n1749780")).getFirst().getCreated()).isTrue();
    board.apply(completion(board.take("pick")));
    board.restart();

    assertThat(board.state("n1373281")).isEqualTo(TaskState.CANCELLED);
    assertThat(board.state("n1749780")).isEqualTo(TaskState.COMPLETED);
  }

  @Test
  void anIdThatEndsAgainAndAgainShowsItsLastEndAndSparesOneThatCollides() {
    enqueueAndCancel("n1373281");
    for (int i = 0; i < 10; i++) {
      board.writeBack();
      Enqueue.Builder again = Enqueue.newBuilder().setQueue("pick").setReopenCancelled(true);
      board.apply(again.addTasks(task("n1749780").setPriority(i)));
      board.cancel("n1749780");
      board.restart();

      assertThat(board.lookUp("n1749780").getTask().getPriority()).isEqualTo(i);
      assertThat(board.state("n1373281")).isEqualTo(TaskState.CANCELLED);
    }
  }

  @Test
  void manyTasksBetweenTwoWriteBacksFillManySmallBlocks() {
    IntStream.range(0, 2_000).forEach(i -> enqueueAndCancel("order-" + i));
    board.writeBack();

    assertThat(store.contents(Table.ARCHIVE))
        .hasSizeGreaterThan(5)
        .allMatch(row -> row.length() / 2 < 9 << 10);
  }

  @Test
  void aSteadyTrickleLeavesLittleMoreThanOneWindowOnDisk() {
    for (int i = 0; i < 600; i++) {
      enqueueAndCancel("order-" + i);
      board.pass(KEEP_MILLIS / 200);
      board.restart();
    }

    assertThat(store.contents(Table.ARCHIVE)).hasSizeBetween(200, 210);
    assertThat(store.get(Table.ROWS, Keys.ARCHIVE_HEAD.bytes())).hasSizeLessThan(200);
    assertThat(board.state("order-400")).isEqualTo(TaskState.CANCELLED);
  }

  /** Rows are grouped by spans of half the window and a millisecond. */
  @ParameterizedTest
  @ValueSource(longs = {0, KEEP_MILLIS / 2, KEEP_MILLIS / 2 + 1})
  void aTaskAndItsLargeResultAreKeptToTheLastMillisecond(long finishedMillis) {
    board.pass(finishedMillis);
    board.enqueue("pick", task("x"));
    board.apply(completion(board.take("pick")).setResult(jsonOfBytes(5_000)));
    board.writeBack();
    board.pass(KEEP_MILLIS);
    board.runTimers();
    board.restart();
    assertThat(board.lookUp("x").getTask().getResult()).isEqualTo(jsonOfBytes(5_000));

    board.pass(1);
    assertThat(board.lookUp("x").getFailure().getCode()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @Test
  void anArchiveThatHasBeenEmptiedFillsAgainAfterARestart() {
    enqueueAndCancel("early");
    board.writeBack();
    board.pass(2 * KEEP_MILLIS);
    board.restart();
    enqueueAndCancel("late");
    board.restart();

    assertThat(board.state("late")).isEqualTo(TaskState.CANCELLED);
    assertThat(store.contents(Table.ARCHIVE)).hasSize(1);
  }

  @Test
  void aDroppedBlockIsNotLookedForAfterARestart() {
    enqueueAndCancel("early");
    board.writeBack();
    board.pass(KEEP_MILLIS * 3 / 4);
    enqueueAndCancel("late");
    board.writeBack();
    board.pass(KEEP_MILLIS * 4 / 5);
    board.restart();

    assertThat(store.contents(Table.ARCHIVE)).hasSize(1);
    assertThat(board.lookUp("early").getFailure().getCode()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @Test
  void aReopenedTaskThatHasBeenForgottenDoesNotHideALaterEndOfItsId() {
    enqueueAndCancel("x");
    board.apply(Enqueue.newBuilder().setQueue("pick").setReopenCancelled(true).addTasks(task("x")));
    board.cancel("x");
    board.pass(KEEP_MILLIS + 1);
    board.enqueue("pick", task("x"));
    board.apply(completion(board.take("pick")));

    assertThat(board.state("x")).isEqualTo(TaskState.COMPLETED);
  }

  private void enqueueAndCancel(String id) {
    board.enqueue("pick", task(id));
    board.cancel(id);
  }
}

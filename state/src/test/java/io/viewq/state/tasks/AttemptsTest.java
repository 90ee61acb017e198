package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The extremes of backoff and crash loops. {@link ModelTest} has the usual cases. */
class AttemptsTest {
  private final TestBoard board = new TestBoard(1_000, 1 << 20);

  @Test
  void theBackoffDoublesUpToItsMaximumAndNeverOverflows() {
    board.apply(
        Configure.newBuilder()
            .setQueue("q")
            .setMaxAttempts(100)
            .setBackoffMs(10)
            .setMaxBackoffMs(50));
    board.enqueue("q", task("t"));
    for (int attempt = 0; attempt < 80; attempt++) {
      board.apply(requeueOf(board.take("q")).setCountAttempt(false));
      board.apply(requeueOf(board.take("q")));
      board.pass(attempt < 3 ? 10L << attempt : 50);
      assertThat(board.state("t")).isEqualTo(TaskState.DELAYED);
      board.pass(1);
    }
    assertThat(board.take("q").getAttempt()).isEqualTo(161);
  }

  @Test
  void aWorkerWithThousandsOfTasksSeesEachOpeningCountedAtOnce() {
    board.apply(Configure.newBuilder().setQueue("q").setMaxAttempts(1));
    for (int i = 0; i < 3_000; i++) {
      board.enqueue("q", task());
      board.take("q");
    }
    open();
    open();
    assertThat(board.queue("q").getCrashLooping()).as("an entry's work").isEqualTo(1_024);
    do {
      assertThat(held()).hasSize(3_000).allMatch(task -> task.getResumed() == 2);
      board.restart();
      board.runTimers();
    } while (board.board.nextTimerMillis() == 0);
    assertThat(held()).allMatch(task -> task.getResumed() == 2);
    assertThat(board.queue("q").getCrashLooping()).isEqualTo(3_000);
  }

  @Test
  void aRestoreKeepsTheFlag() {
    board.apply(Configure.newBuilder().setQueue("q").setMaxAttempts(1));
    board.enqueue("q", task("t"));
    board.take("q");
    open();
    open();

    board.beginEraAndResume();
    assertThat(board.search(Sought.CRASH_LOOPING_TASKS, "", 10).getFirst().getTasks(0).getResumed())
        .isEqualTo(2);
    board.apply(completion(held().getFirst()));
    assertThat(board.search(Sought.CRASH_LOOPING_TASKS, "", 10).getFirst().getTasksList())
        .isEmpty();
  }

  private void open() {
    board.board.beginEntry();
    board.board.noteOpening(board.zone, board.worker, board.version);
  }

  private List<ClaimedTask> held() {
    return board.board.worker(board.zone, board.worker, board.nowMillis).getHeldList();
  }
}

package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReopenedStepsTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  @KnownIssue("a repeat's after is compared by ids, though an id may now belong to another task")
  void aPackGoesBeforeAPickThatAResendHasReopened() {
    Enqueue.Builder order =
        Enqueue.newBuilder()
            .setQueue("floor")
            .addTasks(task("pick-1"))
            .addTasks(task("pick-2"))
            .addTasks(
                task("pack")
                    .addAfter("pick-1")
                    .addAfter("pick-2")
                    .setOnCancelled(OnCancelled.CONTINUE));
    board.apply(order);
    board.cancel("pick-1");

    List<EnqueuedTask> resent =
        board.apply(order.setReopenCancelled(true)).getEnqueued().getTasksList();
    assertThat(resent).map(EnqueuedTask::getCreated).containsExactly(true, false, false);
    assertThat(resent).noneMatch(EnqueuedTask::getConflict);
    board.apply(completion(claim("pick-2").getFirst()));

    assertThat(ids(claim("pack"))).containsExactly("pack");
    assertThat(board.state("pick-1")).isEqualTo(TaskState.READY);
  }

  private List<ClaimedTask> claim(String id) {
    return board.apply(ClaimTask.newBuilder().setTask(id)).getClaims().getTasksList();
  }
}

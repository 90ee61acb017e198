package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReopenedStepsTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  private final Enqueue.Builder order =
      Enqueue.newBuilder()
          .setQueue("floor")
          .setReopenCancelled(true)
          .addTasks(task("pick-1"))
          .addTasks(task("pick-2"))
          .addTasks(pack());

  @BeforeEach
  void enqueueOrder() {
    board.apply(order);
  }

  @Test
  void aPackThatWouldGoBeforeAReopenedPickIsAConflict() {
    board.cancel("pick-1");

    List<EnqueuedTask> resent = resend();

    assertThat(resent).map(EnqueuedTask::getCreated).containsExactly(true, false, false);
    assertThat(resent).map(EnqueuedTask::getConflict).containsExactly(false, false, true);
    assertThat(resend().getLast().getConflict()).as("a further resend").isTrue();
  }

  @Test
  void itIsNoneOnceThePackHasBeenToldToWait() {
    board.cancel("pick-1");
    resend();

    board.apply(Update.newBuilder().setTask("pack").addAddAfter("pick-1"));

    assertThat(resend()).noneMatch(EnqueuedTask::getConflict);
    board.apply(completion(claim("pick-2").getFirst()));
    assertThat(board.state("pack")).isEqualTo(TaskState.BLOCKED);
  }

  @Test
  void itIsOneIfThePackIsReadyOrCompleted() {
    board.cancel("pick-1");
    board.apply(completion(claim("pick-2").getFirst()));
    board.apply(order.clone().removeTasks(2));

    assertThat(board.enqueue("floor", pack()).getFirst().getConflict()).isTrue();
    board.apply(completion(claim("pack").getFirst()));
    assertThat(board.enqueue("floor", pack()).getFirst().getConflict()).isTrue();
  }

  @Test
  void aResendThatReopensNothingIsAPlainRepeat() {
    board.cancel("pick-1");
    order.clearReopenCancelled();

    assertThat(resend()).noneMatch(EnqueuedTask::getConflict);
  }

  private List<EnqueuedTask> resend() {
    return board.apply(order).getEnqueued().getTasksList();
  }

  private static NewTask.Builder pack() {
    return task("pack").addAfter("pick-1").addAfter("pick-2").setOnCancelled(OnCancelled.CONTINUE);
  }

  private List<ClaimedTask> claim(String id) {
    return board.apply(ClaimTask.newBuilder().setTask(id)).getClaims().getTasksList();
  }
}

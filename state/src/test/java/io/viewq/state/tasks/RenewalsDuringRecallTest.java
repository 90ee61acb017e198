package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Where;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RenewalsDuringRecallTest {
  @Test
  void aFewHoldersCannotKeepARecallFromEnding() {
    recallWhileRenewing(10);
  }

  @Test
  void manyHoldersCannotEither() {
    recallWhileRenewing(300);
  }

  @Test
  void norCanAProducerOfDelayedTasks() {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    for (int i = 0; i < 20; i++) {
      board.enqueue("q", task().setDelayMs(60_000));
    }
    board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setQueue("q")));
    for (int turn = 0; turn < 20; turn++) {
      for (int i = 0; i < 5; i++) {
        board.enqueue("q", task().setDelayMs(60_000));
      }
      board.runTimers();
    }
    assertThat(board.ended).map(it -> it.getRecalled().getCancelled()).containsExactly(20L);
  }

  private static void recallWhileRenewing(int holders) {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    List<ClaimedTask> held = new ArrayList<>();
    while (held.size() < holders) {
      board.enqueue("q", task().setTag("wave"));
      held.add(board.take("q"));
    }
    board.board.beginEntry();
    board.applyInThisEntry(
        board.send(Cancel.newBuilder().setWhere(Where.newBuilder().setTag("wave"))));
    for (int turn = 0; turn < holders && board.ended.isEmpty(); turn++) {
      for (ClaimedTask task : held) {
        board.apply(
            Extend.newBuilder()
                .setTask(task.getId())
                .setToken(task.getToken())
                .setLeaseMs(600_000 + turn));
      }
      board.runTimers();
    }
    assertThat(board.ended).hasSize(1);
  }
}

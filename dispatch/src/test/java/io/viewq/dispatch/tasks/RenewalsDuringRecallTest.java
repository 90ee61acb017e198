package io.viewq.dispatch.tasks;

import static io.viewq.dispatch.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Where;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RenewalsDuringRecallTest {
  @Test
  void aFewHoldersCannotKeepARecallFromEnding() {
    recallWhileRenewing(10);
  }

  @Test
  @ExpectedToFail("The walk does not know where the leases ended when it began")
  void manyHoldersCannotEither() {
    recallWhileRenewing(300);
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

package io.viewq.dispatch.tasks;

import static io.viewq.dispatch.tasks.TestBoard.claimOf;
import static io.viewq.dispatch.tasks.TestBoard.completion;
import static io.viewq.dispatch.tasks.TestBoard.ids;
import static io.viewq.dispatch.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FreedLockTest {
  @Test
  @ExpectedToFail("Only the lock's first 256 lanes are compared")
  void nextSeesAnUrgentTaskAmongAnyNumberOfQueues() {
    TestBoard board = new TestBoard(1_000, 1 << 20);
    board.enqueue("pick", task().setLock("aisle"), task().setLock("aisle"));
    for (int i = 0; i < Locks.MOST_LANES_COMPARED; i++) {
      board.enqueue("other-" + i, task().setLock("aisle"));
    }
    board.enqueue("rush", task().setLock("aisle").setPriority(-1));
    Reply reply = board.apply(completion(board.take("pick")).setNext(claimOf("pick")));
    assertThat(reply.getCompleted().getNext().getTasksList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"V5, routine", "V6, unlocked"})
  void nextLeavesTheLockToAMoreUrgentTaskUnlessAnEarlierReleaseLoggedIt(
      LogVersion version, String taken) {
    TestBoard board = new TestBoard(1_000, 1 << 20);
    board.version = version;
    board.enqueue(
        "pick", task("first").setLock("aisle"), task("routine").setLock("aisle"), task("unlocked"));
    ClaimedTask first = board.take("pick");
    board.enqueue("rush", task("urgent").setLock("aisle").setPriority(-1));
    Reply reply = board.apply(completion(first).setNext(claimOf("pick")));
    assertThat(ids(reply.getCompleted().getNext().getTasksList())).containsExactly(taken);
  }
}

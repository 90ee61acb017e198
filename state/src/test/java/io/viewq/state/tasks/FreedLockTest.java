package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreedLockTest {
  private static final int QUEUES = 5_000;

  private final TestBoard board = new TestBoard(1_000, 1 << 20);

  @Test
  void nextSeesAnUrgentTaskAmongAnyNumberOfQueues() {
    ClaimedTask held = holdAisleNeededInAllQueues(task());
    board.enqueue("rush", task("urgent").setLock("aisle").setPriority(-1));
    assertThat(next(held)).isEmpty();

    board.cancel("urgent");
    assertThat(next(board.take("pick"))).hasSize(1);
  }

  @Test
  void urgentTasksCountFromTheEndOfTheirDelay() {
    List<ClaimedTask> taken =
        next(holdAisleNeededInAllQueues(task().setPriority(-1).setDelayMs(500)));
    assertThat(taken).hasSize(1);

    board.pass(1_000);
    assertThat(next(taken.getFirst())).isEmpty();
  }

  @Test
  void urgentTasksCountOnceTheirQueueIsUnpaused() {
    ClaimedTask held = holdAisleNeededInAllQueues(task().setPriority(-1));
    for (int i = 0; i < QUEUES; i++) {
      board.apply(Configure.newBuilder().setQueue("other-" + i).setPaused(true));
    }
    // Each `next` that comes back empty has set some of the paused queues aside.
    List<ClaimedTask> taken = next(held);
    for (int tries = 0; taken.isEmpty() && tries < QUEUES / 100; tries++) {
      board.enqueue("pick", task().setLock("aisle"));
      taken = next(board.take("pick"));
    }
    assertThat(taken).hasSize(1);

    board.apply(Configure.newBuilder().setQueue("other-4321").setPaused(false));
    assertThat(next(taken.getFirst())).isEmpty();
  }

  @Test
  void nextSeesAnUrgentTaskThoughItsCompletionGivesTheLockANinthQueue() {
    board.enqueue("pick", task("first").setLock("aisle"));
    ClaimedTask held = board.take("pick");
    for (int i = 0; i < 24; i++) {
      board.enqueue("other-" + i / 3, task().setLock("aisle").setPriority(i == 23 ? 0 : 6 + i));
    }
    board.enqueue("pick", task().setLock("aisle").setPriority(5).addAfter("first"));
    assertThat(next(held)).isEmpty();
  }

  private ClaimedTask holdAisleNeededInAllQueues(NewTask.Builder other) {
    for (int i = 0; i < 3; i++) {
      board.enqueue("pick", task().setLock("aisle"));
    }
    for (int i = 0; i < QUEUES; i++) {
      board.enqueue("other-" + i, other.setLock("aisle"));
    }
    return board.take("pick");
  }

  /** Completes the task from a cold cache, and checks that no entry reads a row for each queue. */
  private List<ClaimedTask> next(ClaimedTask held) {
    byte[] sent = board.send(completion(held).setNext(claimOf("pick")));
    Reply reply = null;
    while (reply == null) {
      board.restart();
      board.store.resetCounts();
      board.board.beginEntry();
      reply = board.applyInThisEntry(sent);
      assertThat(board.store.gets).isLessThan(QUEUES / 4);
    }
    return reply.getCompleted().getNext().getTasksList();
  }

  @Test
  void nextLeavesTheLockToAMoreUrgentTask() {
    board.enqueue(
        "pick", task("first").setLock("aisle"), task("routine").setLock("aisle"), task("unlocked"));
    ClaimedTask first = board.take("pick");
    board.enqueue("rush", task("urgent").setLock("aisle").setPriority(-1));
    Reply reply = board.apply(completion(first).setNext(claimOf("pick")));
    assertThat(ids(reply.getCompleted().getNext().getTasksList())).containsExactly("unlocked");
  }
}

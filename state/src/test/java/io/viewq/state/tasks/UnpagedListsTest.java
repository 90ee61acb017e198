package io.viewq.state.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.WorkerInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnpagedListsTest {
  private final TestBoard board = new TestBoard(60_000, 256 << 20);

  @Test
  void queuesAreListedUpToTheLimitAndThenOnlyByName() {
    for (int i = 0; i < BoardReads.MAX_QUEUES; i++) {
      board.apply(Configure.newBuilder().setQueue("q" + i));
    }
    assertThat(board.read(ListQueues.newBuilder()).getQueues().getQueuesCount())
        .isEqualTo(BoardReads.MAX_QUEUES);

    board.apply(Configure.newBuilder().setQueue("last").setPaused(true));

    assertThat(board.read(ListQueues.newBuilder()).getFailure().getCode())
        .isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(
            board.read(GetQueue.newBuilder().setQueue("last")).getQueue().getSettings().getPaused())
        .isTrue();
  }

  @Test
  void aListLooksForTheOldestTaskOfOnlySoManyQueues() {
    board.apply(Configure.newBuilder().setQueue("empty"));
    for (int i = 0; i < BoardReads.MAX_LISTED_WAITS; i++) {
      board.enqueue("q" + i, TestBoard.task());
    }
    board.enqueue("z", TestBoard.task());

    List<QueueInfo> listed = board.read(ListQueues.newBuilder()).getQueues().getQueuesList();

    assertThat(listed).filteredOn(QueueInfo::hasOldestReadyMs).hasSize(BoardReads.MAX_LISTED_WAITS);
    assertThat(listed.getLast().getReady()).isEqualTo(1);
    assertThat(listed.getLast().hasOldestReadyMs()).isFalse();
    assertThat(board.queue("z").hasOldestReadyMs()).isTrue();
  }

  @Test
  void heldTasksAreListedUpToTheLimitAndThenMarkedAsCut() {
    hold(BoardReads.MAX_HELD_TASKS);
    assertThat(held().getHeldTruncated()).isFalse();

    hold(1);

    assertThat(held().getHeldTruncated()).isTrue();
    assertThat(held().getHeldCount()).isEqualTo(BoardReads.MAX_HELD_TASKS);
  }

  private void hold(int tasks) {
    for (int i = 0; i < tasks; i++) {
      board.enqueue("pick", TestBoard.task());
      board.claim(1, "pick");
    }
  }

  private WorkerInfo held() {
    return board.board.worker(board.zone, board.worker, 0);
  }
}

package io.viewq.dispatch.tasks;

import static io.viewq.dispatch.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OverlappingOperationsTest {
  @Test
  void updatesTakeEffectInOrderThoughTheirCallersHaveGone() {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    for (int i = 0; i < 20; i++) {
      board.enqueue("q", task("t" + i));
    }
    for (int priority = 1; priority <= 6; priority++) {
      Where.Builder all = Where.newBuilder().setQueue("q");
      board.board.beginEntry();
      board.applyInThisEntry(board.send(Update.newBuilder().setWhere(all).setPriority(priority)));
    }
    board.restart();
    board.pass(0);
    assertThat(board.lookUp("t19").getTask().getPriority()).isEqualTo(6);
  }

  @Test
  @ExpectedToFail("A task can be pending in only one operation")
  void aRecallThatWaitsIsSeenAtOnce() {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    board.enqueue("q", task("a"), task(), task(), task(), task(), task());
    Where.Builder all = Where.newBuilder().setQueue("q");
    board.apply(Update.newBuilder().setWhere(all).setPriority(1));
    board.apply(Cancel.newBuilder().setWhere(all));
    assertThat(board.queue("q").getReady()).isZero();
  }

  @Test
  void noClaimTakesATaskOfARecallThatWaits() {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    board.enqueue("q", task("a"), task(), task(), task(), task(), task());
    Where.Builder all = Where.newBuilder().setQueue("q");
    board.apply(Update.newBuilder().setWhere(all).setPriority(1));
    board.board.beginEntry();
    assertThat(board.applyInThisEntry(board.send(Cancel.newBuilder().setWhere(all))))
        .isEqualTo(TestBoard.RUNNING);
    board.board.beginEntry();
    assertThat(board.applyInThisEntry(board.send(TestBoard.claimOf("q")))).isNull();
    assertThat(board.applyInThisEntry(board.send(ClaimTask.newBuilder().setTask("a")))).isNull();
    board.pass(0);
    assertThat(board.ended.getLast().getRecalled().getCancelled()).isEqualTo(6);
  }

  @Test
  void norDoesOneThatPassesOverAQueueWhichAnotherRecallHasEmptied() {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    for (int i = 0; i < 20; i++) {
      board.enqueue("first", task());
      board.enqueue("q", task());
    }
    Where.Builder all = Where.newBuilder().setQueue("q");
    board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setQueue("first")));
    board.apply(Update.newBuilder().setWhere(all).setPriority(1));
    assertThat(board.apply(Cancel.newBuilder().setWhere(all))).isEqualTo(TestBoard.RUNNING);

    board.board.beginEntry();
    assertThat(board.applyInThisEntry(board.send(TestBoard.claimOf("first", "q")))).isNull();
  }

  @Test
  void aReleaseThatWaitsSparesALaterHolder() {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    for (int i = 0; i < 20; i++) {
      board.enqueue("q", task("t" + i));
    }
    board.apply(ClaimTask.newBuilder().setTask("t0").setLeaseMs(1));
    board.pass(10);
    Where.Builder all = Where.newBuilder().setQueue("q");
    board.apply(Update.newBuilder().setWhere(all).setPriority(1));
    assertThat(board.apply(Release.newBuilder().setWhere(all).setState(TaskState.OVERDUE)))
        .isEqualTo(TestBoard.RUNNING);

    board.apply(ClaimTask.newBuilder().setTask("t1").setLeaseMs(1));
    board.restart();
    board.pass(10);

    assertThat(board.state("t0")).isEqualTo(TaskState.READY);
    assertThat(board.state("t1")).isEqualTo(TaskState.OVERDUE);
  }

  @Test
  @ExpectedToFail("It covers what matches when it begins")
  void aRecallThatWaitsSparesALaterTask() {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    for (int i = 0; i < 20; i++) {
      board.enqueue("q", task());
    }
    Where.Builder all = Where.newBuilder().setQueue("q");
    board.apply(Update.newBuilder().setWhere(all).setPriority(1));
    board.apply(Cancel.newBuilder().setWhere(all));
    board.enqueue("q", task("later"));
    board.pass(0);
    assertThat(board.state("later")).isEqualTo(TaskState.READY);
  }
}

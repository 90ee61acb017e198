package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    assertThat(
            board.applyInThisEntry(board.send(TestBoard.claimOf("q"))).getClaims().getTasksList())
        .isEmpty();
    assertThat(
            board
                .applyInThisEntry(board.send(ClaimTask.newBuilder().setTask("a")))
                .getFailure()
                .getState())
        .isEqualTo(TaskState.CANCELLED);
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
    assertThat(
            board
                .applyInThisEntry(board.send(TestBoard.claimOf("first", "q")))
                .getClaims()
                .getTasksList())
        .isEmpty();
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

  @Test
  void extendAndNextSeeARecallThatWaits() {
    TestBoard board = boardWithBacklog();
    board.enqueue("q", task("held").setLock("aisle"), task("behind").setLock("aisle"));
    ClaimedTask held = claim(board, "held", 60_000);
    board.apply(Update.newBuilder().setWhere(in("q")).setPriority(1));
    assertThat(board.apply(Cancel.newBuilder().setWhere(in("q")))).isEqualTo(TestBoard.RUNNING);

    assertThat(board.apply(extension(held)).getChanged().getCancelRequested()).isTrue();
    Reply done = board.apply(TestBoard.completion(held).setNext(TestBoard.claimOf("q")));
    assertThat(done.hasCompleted()).isTrue();
    assertThat(done.getCompleted().getNext().getTasksList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"q, 0, READY", "express, 20, CANCELLED"})
  void aRecallCoversTasksWhereAnEarlierUpdateLeavesThem(String queue, int count, TaskState state) {
    TestBoard board = boardWithBacklog();
    board.apply(Update.newBuilder().setWhere(in("q")).setQueue("express"));
    board.apply(Cancel.newBuilder().setWhere(in(queue)));

    assertThat(board.state("t19")).isEqualTo(state);
    assertThat(board.queue("q").getCancelled() + board.queue("express").getCancelled())
        .isEqualTo(count);
    assertThat(board.claim(1, "q")).isEmpty();
    board.pass(0);
    assertThat(board.ended.getFirst().getUpdated()).isEqualTo(20);
    assertThat(board.ended.getLast().getRecalled().getCancelled()).isEqualTo(count);
  }

  @Test
  void aRecallCoversTasksAsAnEarlierReleaseLeavesThem() {
    TestBoard board = boardWithBacklog();
    List<ClaimedTask> held =
        IntStream.range(0, 20).mapToObj(i -> claim(board, "t" + i, 1)).toList();
    board.pass(10);
    board.apply(Release.newBuilder().setWhere(in("q")).setState(TaskState.OVERDUE));
    board.apply(Cancel.newBuilder().setWhere(in("q")));

    assertThat(board.apply(extension(held.get(10))).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_TOKEN);
    board.pass(0);
    assertThat(board.ended.getFirst().getReleased()).isEqualTo(20);
    assertThat(board.ended.getLast().getRecalled())
        .isEqualTo(Recalled.newBuilder().setCancelled(20).build());
  }

  @Test
  void deadTasksAreFollowedThroughAReleaseAndAMove() {
    TestBoard board = boardWithBacklog();
    board.claim(20, "q").forEach(task -> board.apply(TestBoard.requeueOf(task).setDead(true)));
    board.apply(Release.newBuilder().setWhere(in("q")).setState(TaskState.DEAD));
    board.enqueue("q", task("later"));
    board.apply(TestBoard.requeueOf(claim(board, "later", 1)).setDead(true));
    board.apply(Update.newBuilder().setWhere(in("q")).setQueue("express"));
    board.apply(Cancel.newBuilder().setWhere(in("express")));

    assertThat(board.state("t19")).isEqualTo(TaskState.CANCELLED);
    assertThat(board.queue("q").getDead()).isOne();
    assertThat(board.queue("q").getCancelled()).isEqualTo(20);
    board.pass(0);
    assertThat(board.queue("express").getCancelled()).isEqualTo(20);
    assertThat(board.state("later")).isEqualTo(TaskState.DEAD);
  }

  @Test
  void aReleaseBehindARecallSparesALeaseThatEndsLater() {
    TestBoard board = boardWithBacklog();
    claim(board, "t0", 100);
    board.apply(Cancel.newBuilder().setWhere(in("q")));
    board.apply(Release.newBuilder().setWhere(in("q")).setState(TaskState.OVERDUE));
    board.pass(1_000);
    assertThat(board.state("t0")).isEqualTo(TaskState.OVERDUE);
  }

  @Test
  void aDeadTaskThatIsReleasedBesideAnotherOperationSharesItsLockWithATaskInARun() {
    TestBoard board = boardWithBacklog();
    board.enqueue("pick", task("old").setLock("pallet-1"));
    board.apply(TestBoard.requeueOf(board.take("pick")).setDead(true));
    board.enqueue(
        "move",
        IntStream.range(0, 500)
            .mapToObj(i -> task("new-" + i).setLock("pallet-" + i))
            .toArray(NewTask.Builder[]::new));
    board.apply(Update.newBuilder().setWhere(in("q")).setPriority(5));
    board.apply(Release.newBuilder().setWhere(in("pick")).setState(TaskState.DEAD));

    assertThat(Stream.of("pick", "move", "move").map(queue -> board.take(queue).getId()))
        .containsExactly("old", "new-0", "new-2");
  }

  @Test
  void aPagedListingHasEachTaskOnceThoughItsWaveGetsAnotherPriority() {
    TestBoard board = boardWithBacklog();
    ListTasks.Builder listing = TestBoard.listing("q", TaskState.READY).setLimit(10);
    listing.setAfter(board.read(listing).getTasks().getNext());
    board.apply(Update.newBuilder().setWhere(in("q")).setPriority(-1));
    board.pass(0);
    assertThat(board.read(listing).getTasks().getTasksCount()).isEqualTo(10);
  }

  private static TestBoard boardWithBacklog() {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    for (int i = 0; i < 20; i++) {
      board.enqueue("q", task("t" + i));
    }
    return board;
  }

  private static Where.Builder in(String queue) {
    return Where.newBuilder().setQueue(queue);
  }

  private static ClaimedTask claim(TestBoard board, String id, long leaseMillis) {
    return board
        .apply(ClaimTask.newBuilder().setTask(id).setLeaseMs(leaseMillis))
        .getClaims()
        .getTasks(0);
  }

  private static Extend.Builder extension(ClaimedTask held) {
    return Extend.newBuilder().setTask(held.getId()).setToken(held.getToken());
  }
}

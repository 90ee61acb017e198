package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private static final int QUEUES = 300;
  private static final int MANY = 2 * EntryLimits.FIRST_STEPS;
  private static final Where IN_PICK = Where.newBuilder().setQueue("pick").build();

  /** The cache is so small that the work must be written back many times on the way. */
  private final TestBoard board = new TestBoard(60_000, 4 << 10);

  @Test
  void everyQueueIsPausedAndEveryHeldTaskKeepsAllButItsToken() {
    List<ClaimedTask> held = new ArrayList<>();
    for (int i = 0; i < QUEUES; i++) {
      board.enqueue("q" + i, task("held" + i).setLock("pallet" + i), task("ready" + i));
      Claim.Builder claim = claimOf("q" + i).setLeaseMs(i % 2 == 0 ? 10 : 1_000);
      held.addAll(board.apply(claim).getClaims().getTasksList());
    }
    board.pass(100);

    quarantine();

    List<ClaimedTask> renewed = board.board.worker(board.zone, board.worker, 100).getHeldList();
    assertThat(ids(renewed)).containsExactlyInAnyOrderElementsOf(ids(held));
    assertThat(board.board.stranded().overdue()).isEqualTo(Math.ceilDiv(QUEUES, 2));
    for (int i = 0; i < QUEUES; i++) {
      assertThat(board.claim(1, "q" + i)).isEmpty();
      assertThat(board.state("held" + i))
          .isEqualTo(i % 2 == 0 ? TaskState.OVERDUE : TaskState.CLAIMED);
      assertThat(board.apply(completion(held.get(i))).getFailure().getCode())
          .isEqualTo(ErrorCode.STALE_TOKEN);
    }
    board.pass(1_000);
    assertThat(board.state("held1")).isEqualTo(TaskState.OVERDUE);
    assertThat(renewed).allMatch(task -> board.apply(completion(task)).hasCompleted());
  }

  @Test
  void onlyAQueueThatItPausedIsMarkedAndOnlyUntilSomeoneDecides() {
    board.enqueue("running", task());
    board.apply(Configure.newBuilder().setQueue("stopped").setPaused(true));

    quarantine();
    quarantine();
    board.apply(Configure.newBuilder().setQueue("running").setMaxAttempts(3));

    assertThat(board.queue("stopped").getPausedByRestore()).isFalse();
    assertThat(board.queue("running").getPausedByRestore()).isTrue();
    board.apply(Configure.newBuilder().setQueue("running").setPaused(true));
    assertThat(board.queue("running").getPausedByRestore()).isFalse();
  }

  @Test
  void theFirstViewPutsHeldTokensAboveItsEraAndBelowLaterClaims() {
    board.enqueue("pick", task("a"), task("b"), task("c"));
    board.claim(2, "pick");
    quarantine();
    List<ClaimedTask> undated = held();

    for (long era : List.of(1_000_000L, 1_000_000L, 2_000_000L)) {
      board.board.skipTokensTo(era);
      board.board.dateRestoredTokens(70);
      board.restart();
      assertThat(held()).map(ClaimedTask::getToken).containsExactly(1_000_072L, 1_000_073L);
    }
    assertThat(board.apply(completion(undated.getFirst())).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_TOKEN);
    assertThat(board.apply(completion(held().getFirst())).hasCompleted()).isTrue();
    board.apply(Configure.newBuilder().setQueue("pick").setPaused(false));
    assertThat(board.take("pick").getToken()).isGreaterThan(2_000_000L);
  }

  @Test
  void clustersThatBeginInTheSameEraShareNoTokenAndReuseNone() {
    board.enqueue("pick", task("a"), task("b"));
    board.take("pick");
    quarantine();
    List<Long> tokens = new ArrayList<>();
    for (long offset : List.of(0L, 70L)) {
      board.open();
      board.board.skipTokensTo(1_000_000);
      board.board.dateRestoredTokens(offset);
      board.apply(Configure.newBuilder().setQueue("pick").setPaused(false));
      tokens.addAll(List.of(held().getFirst().getToken(), board.take("pick").getToken()));
    }

    assertThat(tokens).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void heldTasksKeepTheOrderOfTheirClaims() {
    for (int i = 0; i < 6; i++) {
      board.enqueue("q" + i % 2, task("t" + i));
      board.apply(claimOf("q" + i % 2).setLeaseMs(1_000 - 100 * i));
    }
    quarantine();
    assertThat(ids(held())).containsExactly("t0", "t1", "t2", "t3", "t4", "t5");
  }

  @Test
  void aRunningReleaseOfOverdueTasksGoesOn() {
    board.enqueue("pick", manyTasks());
    board.apply(claimOf("pick").setMax(MANY).setLeaseMs(10));
    board.pass(100);
    board.apply(Release.newBuilder().setWhere(IN_PICK).setState(TaskState.OVERDUE));
    quarantine();
    board.pass(0);
    assertThat(board.ended).map(Reply::getReleased).containsExactly((long) MANY);
  }

  @Test
  void theQueueThatARunningUpdateHasYetToCreateIsPausedToo() {
    board.enqueue("pick", manyTasks());
    board.apply(Update.newBuilder().setWhere(IN_PICK).setPriority(1));
    board.apply(Update.newBuilder().setWhere(IN_PICK).setQueue("rush"));
    quarantine();
    board.pass(0);
    assertThat(board.queue("rush").getReady()).isEqualTo(MANY);
    assertThat(board.queue("rush").getPausedByRestore()).isTrue();
    assertThat(board.claim(1, "rush")).isEmpty();
  }

  @Test
  void aPauseJustBeforeTheWriteOfAResumeStays() {
    board.enqueue("pick", task());
    quarantine();
    Configure.Builder resume =
        Configure.newBuilder().setQueue("pick").setPaused(false).setIfPausedByRestore(true);
    board.apply(Configure.newBuilder().setQueue("pick").setPaused(true));
    board.apply(resume);
    assertThat(board.claim(1, "pick")).isEmpty();
  }

  private static NewTask.Builder[] manyTasks() {
    return Stream.generate(TestBoard::task).limit(MANY).toArray(NewTask.Builder[]::new);
  }

  private List<ClaimedTask> held() {
    return board.board.worker(board.zone, board.worker, 0).getHeldList();
  }

  private void quarantine() {
    board.board.quarantine(
        () -> {
          if (board.board.needsWriteBack()) {
            board.writeBack();
          }
        });
    board.restart();
  }
}

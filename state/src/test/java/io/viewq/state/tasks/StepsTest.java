package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.Name;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@link ModelTest} does not reach: outcomes that take many entries, and what meets them. */
class StepsTest {
  private static final int MANY = 20_000;
  private static final long KEEP_MILLIS = 1_000;

  private final TestBoard board = new TestBoard(KEEP_MILLIS, 1 << 20);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void anOutcomeReachesAllInBoundedEntriesAndThroughRestarts(boolean isChain, boolean cancels) {
    ClaimedTask first = enqueueMany(isChain);
    if (cancels) {
      board.cancel("0");
    }
    board.apply(cancels ? requeueOf(first) : completion(first));
    for (long before = MANY; before > 0; board.runTimers()) {
      long blocked = board.queue("pack").getBlocked();
      assertThat(before - blocked).isBetween(1L, 1_024L);
      before = blocked;
      board.restart();
    }
    assertThat(board.queue("pack").getCancelled()).isEqualTo(cancels ? MANY : 0);
    assertThat(board.queue(cancels ? "outcomes" : "pack").getReady()).isEqualTo(MANY);
    assertThat(board.history(String.valueOf(MANY)).getLast().getBy()).isEqualTo("robot");
  }

  @ParameterizedTest
  @CsvSource({"true, BLOCKED", "false, CANCELLED"})
  void anEnqueueMayGiveAndAwaitTheIdThatIsAboutToBeMadeUp(
      boolean isFirstCancelled, TaskState ofSteps) {
    String gone = board.enqueue("pick", task()).getFirst().getId();
    board.cancel(gone);
    String coming = gone.replaceAll("1$", "3");

    List<EnqueuedTask> added =
        board.enqueue(
            "pick",
            isFirstCancelled ? task().addAfter(gone) : task(),
            isFirstCancelled ? task(coming) : task(coming).addAfter(gone),
            task("pack").addAfter(coming),
            task("ship").addAfter("pack"));

    assertThat(added.get(0).getId()).isNotEqualTo(coming);
    assertThat(added.get(1).getCreated()).isTrue();
    assertThat(List.of(board.state("pack"), board.state("ship"))).containsOnly(ofSteps);
  }

  @Test
  void aCancellationCountsItsDependantsAndNotTheirOtherLinks() {
    board.enqueue("pick", task("a"), task("b"), task("c"), task("d"));
    for (int i = 0; i < 1_000; i++) {
      board.enqueue("pack", task().addAllAfter(List.of("a", "b", "c", "d")));
    }
    board.cancel("a");
    assertThat(board.queue("pack").getCancelled()).isEqualTo(1_000);
  }

  @Test
  void aCompletionReachesItsDependantBeforeThoseOfARecalledTask() {
    for (int i = 0; i < 2 * EntryLimits.FIRST_STEPS; i++) {
      board.enqueue("count", task().setTag("w"));
    }
    board.enqueue(
        "work",
        task("pick"),
        task("recalled").setTag("w"),
        task("pack").addAfter("pick"),
        task("routine").setPriority(9));
    for (int i = 0; i < 1_100; i++) {
      board.enqueue("ship", task().addAfter("recalled"));
    }
    ClaimedTask pick = board.take("work");
    board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setTag("w")));

    Reply reply = board.apply(completion(pick).setNext(TestBoard.claimOf("work")));

    assertThat(reply.getCompleted().getNext().getTasks(0).getId()).isEqualTo("pack");
    board.pass(0);
    assertThat(board.queue("ship").getCancelled()).isEqualTo(1_100);
  }

  /** Level 3 forgets no step of an unfinished task. */
  @Test
  void anIdThatIsForgottenAndUsedAgainMeanwhileIsAnotherTask() {
    board.version = LogVersion.V7;
    board.apply(completion(enqueueMany(false)));
    board.nowMillis += 2 * KEEP_MILLIS;
    assertThat(board.enqueue("pick", task("0"), task("new").addAfter("0")))
        .allMatch(it -> it.getCreated());
    board.cancel("0");
    board.pass(0);
    assertThat(board.state("new")).isEqualTo(TaskState.CANCELLED);
    assertThat(board.queue("pack").getReady()).isEqualTo(MANY);
  }

  @Test
  void aTaskThatJoinsAChainWhileThatIsBeingCancelledIsCancelledToo() {
    board.apply(requeueOf(enqueueMany(true)));
    board.cancel("0");
    board.enqueue("ship", task("last").addAfter(String.valueOf(MANY)));
    assertThat(board.claim(1, "pack", "ship")).isEmpty();
    board.pass(0);
    assertThat(board.lookUp("last").getTask().getReason()).contains("'" + MANY + "'");
  }

  @Test
  void aRecallCountsEveryBlockedTaskThatItCoversAndCancelsTheirDependants() {
    board.enqueue(
        "pick",
        task("a").setTag("w"),
        task("b").setTag("w").addAfter("a"),
        task("c").addAfter("b"));
    Reply reply = board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setTag("w")));
    assertThat(reply.getRecalled().getCancelled()).isEqualTo(2);
    assertThat(board.state("c")).isEqualTo(TaskState.CANCELLED);
  }

  @Test
  void aCompletionUnblocksNoTaskThatARunningRecallCovers() {
    ClaimedTask first = enqueueMany(false);
    board.board.beginEntry();
    LoggedCommand recall =
        new LoggedCommand.Other(
            Write.newBuilder()
                .setCancel(Cancel.newBuilder().setWhere(Where.newBuilder().setQueue("pack")))
                .build());
    ResultWriter result = board.board.result().begin(1);
    assertThat(board.board.apply(Name.of(board.zone), Name.of("office"), recall, board.version, 0))
        .isTrue();
    assertThat(result.runningNumber()).isPositive();
    assertThat(board.queue("pack").getBlocked()).isZero();
    board.enqueue("ship", task("late").addAfter(String.valueOf(MANY)));
    assertThat(board.state("late")).isEqualTo(TaskState.CANCELLED);
    assertThat(board.history(String.valueOf(MANY))).as("the cause's event is not later").hasSize(2);

    assertThat(next(board, first, "pack")).isEmpty();
    board.pass(0);
    assertThat(board.queue("pack").getCancelled()).isEqualTo(MANY);
  }

  @Test
  void aScannerIsNotRefusedATaskWhoseLastStepIsCompleted() {
    board.apply(completion(enqueueMany(false)));
    Reply reply = amidJobs(ClaimTask.newBuilder().setTask(String.valueOf(MANY)));
    assertThat(reply.getClaims().getTasksCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void theEndOfACancelledChainCanBeReopenedAtOnce(boolean isRecalled) {
    board.apply(requeueOf(enqueueMany(true)).setPriority(1));
    for (int i = 0; i < 2 * EntryLimits.FIRST_STEPS; i++) {
      board.enqueue("pick", task());
    }
    Where.Builder all = Where.newBuilder().setQueue("pick");
    board.apply(isRecalled ? Cancel.newBuilder().setWhere(all) : Cancel.newBuilder().setTask("0"));
    String last = String.valueOf(MANY);

    amidJobs(Enqueue.newBuilder().setQueue("pack").addTasks(task(last)).setReopenCancelled(true));

    board.pass(0);
    assertThat(board.state(last)).isEqualTo(TaskState.READY);
  }

  private Reply amidJobs(MessageLite.Builder command) {
    for (byte[] sent = board.send(command); ; board.runTimers()) {
      board.board.beginEntry();
      Reply reply = board.applyInThisEntry(sent);
      if (reply != null) {
        return reply;
      }
    }
  }

  @Test
  void anUnknownIdEnqueuesNothing() {
    Reply reply =
        board.apply(
            Enqueue.newBuilder()
                .setQueue("pick")
                .addTasks(task("a"))
                .addTasks(task("b").addAfter("c"))
                .addTasks(task("c")));
    assertThat(reply.getFailure().getCode()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    assertThat(RefusalTexts.explained(reply).getFailure().getMessage()).contains("'c'");
    assertThat(board.board.taskCount()).isZero();
  }

  @Test
  void nextPassesUnblockedTasksWhoseLocksAreHeldThoughItsEntryHasNoLanes() {
    TestBoard tight = new TestBoard(KEEP_MILLIS, new EntryLimits(0, 0, 4_096), 1 << 20);
    tight.enqueue("pick", task("first"));
    for (int i = 0; i < 5; i++) {
      tight.enqueue("lift", task().setLock("pallet-" + i));
      tight.enqueue("pack", task().setLock("pallet-" + i).addAfter("first"));
    }
    tight.enqueue("pack", task("free").addAfter("first"));
    assertThat(tight.claim(5, "lift")).hasSize(5);
    assertThat(next(tight, tight.take("pick"), "pack")).containsExactly("free");
  }

  private static List<String> next(TestBoard on, ClaimedTask held, String queue) {
    return ids(
        on.apply(completion(held).setNext(claimOf(queue))).getCompleted().getNext().getTasksList());
  }

  /** Returns the claim of the task that they all wait for. */
  private ClaimedTask enqueueMany(boolean isChain) {
    board.enqueue("pick", task("0"));
    NewTask.Builder[] batch = new NewTask.Builder[1_000];
    for (int n = 0; n < MANY; ) {
      for (int i = 0; i < batch.length; i++, n++) {
        batch[i] =
            task(String.valueOf(n + 1))
                .setReplyTo("outcomes")
                .addAfter(String.valueOf(isChain ? n : 0));
      }
      board.enqueue("pack", batch);
    }
    return board.take("pick");
  }
}

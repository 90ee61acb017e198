package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What {@link ModelTest} does not reach of {@code on_cancelled}, {@code add_after} and waves. */
class ChangingOrdersTest {
  private static final long KEEP_MILLIS = 10_000;
  private static final int MANY = 3 * Limits.LINKS_SEARCHED_FOR_CYCLE;

  private final TestBoard board = new TestBoard(KEEP_MILLIS, 1 << 20);

  @Test
  void aResendOfAnOldOrderRepeatsNeitherACancelledStepNorAnAddedOneAndIsNoConflict() {
    NewTask.Builder[] order = {
      task("fetch"),
      task("empty").addAfter("fetch"),
      task("slow").setDelayMs(1L << 40),
      continuing("pack").addAfter("empty").addAfter("slow")
    };
    board.enqueue("work", order);
    board.apply(completion(board.take("work")));
    board.cancel("empty");
    board.enqueue("work", task("extra"));
    addAfter("pack", "extra");
    assertThat(board.enqueue("work", order)).noneMatch(EnqueuedTask::getConflict);
    board.apply(completion(board.take("work")));

    for (int i = 0; i < 10; i++) {
      board.pass(KEEP_MILLIS);
      board.restart();
    }

    assertThat(board.enqueue("work", order)).noneMatch(it -> it.getCreated() || it.getConflict());
    assertThat(board.state("extra")).isEqualTo(TaskState.COMPLETED);
    assertThat(board.lookUp("pack").getTask().getWaitingForList()).containsExactly("slow");
  }

  @Test
  void aResendRepeatsNoCompletedStepBehindOneThatWasCancelledWhileBlocked() {
    NewTask.Builder[] order = {
      task("pick"),
      task("pack").addAfter("pick"),
      task("label").addAfter("pack"),
      continuing("ship").addAfter("label")
    };
    board.enqueue("work", order);
    board.apply(completion(board.take("work")));
    board.pass(KEEP_MILLIS / 2);
    board.cancel("label");
    board.apply(completion(board.take("work")));

    for (int i = 0; i < 30; i++) {
      board.pass(KEEP_MILLIS / 10);
    }

    assertThat(board.state("ship")).isEqualTo(TaskState.READY);
    assertThat(board.enqueue("work", order)).hasSize(4).noneMatch(EnqueuedTask::getCreated);
  }

  @Test
  void aStepThatFinishesBehindACancelledOneKeepsEvenThoseThatAreNotYetDue() {
    board.enqueue(
        "work",
        task("pick"),
        task("pack").addAfter("pick"),
        task("label").addAfter("pack"),
        continuing("ship").addAfter("label"));
    board.apply(completion(board.take("work")));
    board.pass(KEEP_MILLIS / 4);
    board.cancel("label");
    board.pass(1);
    board.apply(completion(board.take("work")));

    for (int i = 0; i < 30; i++) {
      board.pass(KEEP_MILLIS / 10);
    }

    assertThat(board.state("pick")).isEqualTo(TaskState.COMPLETED);
  }

  @Test
  void aRecallLetsTheStepsOutsideItsWaveGoOn() {
    enqueueMany("pick", i -> task("pick-" + i).setTag("w"));
    board.enqueue(
        "pack",
        continuing("outside").addAfter("pick-" + (MANY - 1)),
        continuing("inside").addAfter("pick-0").setTag("w"));

    board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setTag("w")));
    assertThat(board.list(wave(TaskState.READY))).isEmpty();
    board.pass(0);

    assertThat(TestBoard.ids(board.claim(9, "pack"))).containsExactly("outside");
  }

  @Test
  void theSearchForACycleFollowsTheSmallerSideAndIsBounded() {
    enqueueMany("chain", i -> i == 0 ? task("0") : task("" + i).addAfter("" + (i - 1)));
    board.enqueue("side", task("a"), task("b").addAfter("a"));

    assertThat(addAfter("1", "b").hasChanged()).isTrue();
    assertThat(board.board.tables().budget().workDone()).isLessThan(10);
    assertThat(addAfter("" + (MANY - 1), "" + (MANY - 9)).hasChanged()).isTrue();
    assertThat(board.board.tables().budget().workDone()).isLessThan(10);

    Failure cycle = addAfter("b", "0", "4000").getFailure();
    assertThat(cycle.getCause()).isEqualTo(FailureCause.CYCLE);
    assertThat(cycle.getTask()).isEqualTo("4000");
    assertThat(addAfter("1", "" + (MANY - 1)).getFailure().getCause())
        .isEqualTo(FailureCause.TOO_MANY_STEPS);
    assertThat(board.board.tables().budget().workDone())
        .isLessThan(2 * (Limits.LINKS_SEARCHED_FOR_CYCLE + Limits.AWAITED_TASKS));
    assertThat(board.lookUp("b").getTask().getWaitingForList()).containsExactly("a");
  }

  @Test
  void aTaskNamesAHundredAtMostHoweverOftenItIsUpdated() {
    IntStream.rangeClosed(0, 100).forEach(i -> board.enqueue("pick", task("" + i)));
    board.enqueue("pack", task("pack").addAfter("0"));

    for (int i = 0; i < 100; i++) {
      assertThat(addAfter("pack", "" + i, "0").hasChanged()).isTrue();
    }

    assertThat(addAfter("pack", "100").getFailure().getCause())
        .isEqualTo(FailureCause.TOO_MANY_STEPS);
    assertThat(board.lookUp("pack").getTask().getWaitingForList()).hasSize(100);
  }

  @Test
  void aTaskFromLevel2TakesFurtherSteps() {
    board.version = LogVersion.V7;
    board.enqueue("work", task("pick"), task("pack").addAfter("pick"), task("rest"));
    board.version = LogVersion.V8;

    addAfter("pack", "rest");
    board.apply(completion(board.take("work")));

    assertThat(board.enqueue("work", task("pack").addAfter("pick")))
        .noneMatch(EnqueuedTask::getConflict);
    assertThat(board.lookUp("pack").getTask().getWaitingForList()).containsExactly("rest");
  }

  @Test
  void aPageOfAWaveLeapsOverOtherStatesAndEndsEarlyAmongManyQueues() {
    enqueueMany("pick", _ -> task().setTag("w"));
    board.enqueue("pick", task("late").setTag("w").setDelayMs(9));
    TaskPage only = board.read(wave(TaskState.DELAYED)).getTasks();
    assertThat(only.getTasksList()).map(TaskInfo::getId).containsExactly("late");
    assertThat(only.hasNext()).isFalse();

    for (int i = 0; i < TagListing.MOST_PASSED; i++) {
      board.enqueue("queue-" + i, task().setTag("w"));
    }
    board.enqueue("last", task("later").setTag("w").setDelayMs(9));

    assertThat(board.read(wave(TaskState.DELAYED)).getTasks().getTasksList()).hasSize(1);
    assertThat(board.list(wave(TaskState.DELAYED)))
        .map(TaskInfo::getId)
        .containsExactly("late", "later");
  }

  @Test
  void aWavesTaskIsListedOnceThoughItsPriorityChangesBetweenPages() {
    board.enqueue("pick", task("a").setTag("w"), task("b").setTag("w"), task("c").setTag("w"));
    TaskPage first = board.read(wave(TaskState.READY).setLimit(1)).getTasks();

    board.apply(Update.newBuilder().setTask("a").setPriority(9));
    board.apply(Update.newBuilder().setTask("c").setPriority(-9));

    assertThat(board.list(wave(TaskState.READY).setAfter(first.getNext())))
        .map(TaskInfo::getId)
        .containsExactly("b", "c");
    assertThat(board.read(wave(TaskState.DEAD).setAfter(first.getNext())).hasFailure()).isTrue();
  }

  private static NewTask.Builder continuing(String id) {
    return task(id).setOnCancelled(OnCancelled.CONTINUE);
  }

  private static ListTasks.Builder wave(TaskState state) {
    return ListTasks.newBuilder().setTag("w").setState(state);
  }

  private Reply addAfter(String task, String... ids) {
    return board.apply(Update.newBuilder().setTask(task).addAllAddAfter(List.of(ids)));
  }

  private void enqueueMany(String queue, IntFunction<NewTask.Builder> task) {
    for (int from = 0; from < MANY; from += 1_000) {
      board.enqueue(
          queue,
          IntStream.range(from, from + 1_000).mapToObj(task).toArray(NewTask.Builder[]::new));
    }
  }
}

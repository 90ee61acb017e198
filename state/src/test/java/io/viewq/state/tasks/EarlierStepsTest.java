package io.viewq.state.tasks;

import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EarlierStepsTest {
  private static final long KEEP_MILLIS = 100_000;

  private TestBoard board = new TestBoard(KEEP_MILLIS, 100_000);

  @Test
  void aPickOfAnOpenOrderIsNotAddedAgain() {
    board.enqueue("pick", task("line-1"), task("line-2"), task("alone"));
    board.enqueue("pack", task("pack").addAfter("line-1").addAfter("line-2"));
    complete("line-1", "alone");

    passWindows(10);

    assertThat(board.enqueue("pick", task("line-1"), task("alone")))
        .containsExactly(
            EnqueuedTask.newBuilder().setId("line-1").setState(COMPLETED).build(),
            EnqueuedTask.newBuilder().setId("alone").setCreated(true).build());
  }

  @Test
  void stepsAreKeptThroughCompletedOnesUntilTheLastIsOverAndThenLeaveNothing() {
    board.enqueue("q", task("pick"), task("pack").addAfter("pick"), task("ship").addAfter("pack"));
    complete("pick");
    board.pass(KEEP_MILLIS - 1);
    complete("pack");

    passWindows(5);
    assertThat(remembered("pick", "pack")).containsExactly("pick", "pack");

    complete("ship");
    passWindows(3);
    assertThat(remembered("pick", "pack", "ship")).isEmpty();
    assertThat(board.board.nextTimerMillis()).isEqualTo(Long.MAX_VALUE);
    assertThat(board.store.contents(Table.ARCHIVE)).isEmpty();
  }

  @Test
  void aNewTaskKeepsStepsThatWereAboutToBeForgotten() {
    board.enqueue("q", task("pick"), task("pack").addAfter("pick"));
    complete("pick");
    board.pass(KEEP_MILLIS);
    complete("pack");
    board.enqueue("q", task("ship").addAfter("pack"));

    passWindows(3);

    assertThat(remembered("pick", "pack")).containsExactly("pick", "pack");
  }

  @Test
  void aStepThatIsForgottenStaysSo() {
    board.enqueue("q", task("pick"), task("pack").addAfter("pick"));
    complete("pick");
    board.pass(KEEP_MILLIS / 2);
    complete("pack");
    board.nowMillis += KEEP_MILLIS / 2 + 1;

    board.enqueue("q", task("ship").addAfter("pack"));

    assertThat(remembered("pick", "pack")).containsExactly("pack");
  }

  @Test
  void anOutageAndALateTimerForgetNoStep() {
    board.enqueue("q", task("pick"), task("pack").addAfter("pick"), task("ship").addAfter("pack"));
    complete("pick");
    board.board.noteDowntime(5 * KEEP_MILLIS);

    complete("pack");
    board.restart();
    assertThat(remembered("pick")).containsExactly("pick");

    passWindows(3);
    assertThat(remembered("pick")).containsExactly("pick");
  }

  @Test
  void norDoesACompletionThatHasYetToReachItsLastDependant() {
    board = new TestBoard(KEEP_MILLIS, new EntryLimits(8, 8, /* workPerZone= */ 4), 100_000);
    board.enqueue("q", task("pick"), task("first").addAfter("pick"), task("last").addAfter("pick"));
    complete("pick");
    board.cancel("first");
    assertThat(board.board.hasJobs()).isTrue();

    board.board.noteDowntime(5 * KEEP_MILLIS);
    passWindows(3);

    assertThat(remembered("pick")).containsExactly("pick");
  }

  @Test
  void aResultIsKeptForItsOwnTimeOnly() {
    board.enqueue(
        "q", task("early"), task("late"), task("pack").addAfter("early").addAfter("late"));
    complete("early");
    board.pass(KEEP_MILLIS / 4);
    board.apply(completionOf("late").setResult(jsonOfBytes(5_000)));

    board.pass(KEEP_MILLIS);
    board.restart();
    assertThat(board.lookUp("late").getTask().getResult()).isEqualTo(jsonOfBytes(5_000));

    passWindows(3);
    assertThat(board.lookUp("late").getTask().hasResult()).isFalse();
    assertThat(board.state("late")).isEqualTo(COMPLETED);
  }

  @Test
  void aChainThatKeepsGrowingIsKeptOnlyInPart() {
    int last = EarlierSteps.MOST_STEPS + 1;
    board.enqueue("q", task("0"));
    for (int step = 1; step <= last; step++) {
      board.enqueue("q", task("" + step).addAfter("" + (step - 1)));
      complete("" + (step - 1));
    }

    passWindows(3);

    assertThat(remembered("0", "1", "1000")).containsExactly("1", "1000");
  }

  @Test
  void aTaskWithTooManyStepsTakesNoneFromAnother() {
    NewTask.Builder truck = task("truck");
    List<String> picks = new ArrayList<>();
    for (int order = 0; order < 100; order++) {
      NewTask.Builder pack = task("pack-" + order);
      for (int line = 0; line < 12; line++) {
        picks.add(order + "-" + line);
        board.enqueue("q", task(picks.getLast()));
        pack.addAfter(picks.getLast());
      }
      board.enqueue("q", pack, task("ship-" + order).addAfter(pack.getId()));
      truck.addAfter(pack.getId());
    }
    board.enqueue("q", truck);
    complete(picks.toArray(String[]::new));
    complete(truck.getAfterList().toArray(String[]::new));

    passWindows(3);

    assertThat(remembered(picks.toArray(String[]::new))).isEqualTo(picks);
  }

  @Test
  void aStepThatManyShareIsRenewedOnce() {
    board.enqueue("q", task("refill"));
    board.enqueue(
        "q",
        IntStream.range(0, 1_000)
            .mapToObj(n -> task("pick-" + n).addAfter("refill"))
            .toArray(NewTask.Builder[]::new));
    complete("refill");

    passWindows(3);

    assertThat(remembered("refill")).containsExactly("refill");
    assertThat(String.join("", board.store.contents(Table.ARCHIVE))).hasSizeLessThan(1_000);
  }

  @Test
  void aVeryShortKeepingTimeDoesNotFillTheLogWithTimers() {
    board = new TestBoard(0, 100_000);
    board.keepEventsMillis = 0;
    board.enqueue("q", task("pick"), task("pack").addAfter("pick"));
    complete("pick");

    board.pass(5_000);
    board.pass(10);

    assertThat(board.board.nextTimerMillis()).isGreaterThan(board.nowMillis + 900);
    assertThat(remembered("pick")).containsExactly("pick");
  }

  @Test
  void aTaskFromLevel2KeepsTheStepsThatItStillWaitedFor() {
    board.version = LogVersion.V7;
    board.enqueue("q", task("a"), task("b"), task("pack").addAfter("a").addAfter("b"));
    board.version = LogVersion.V8;
    complete("a", "b");

    passWindows(3);

    assertThat(remembered("a", "b")).containsExactly("a", "b");
  }

  private void passWindows(int windows) {
    for (int i = 0; i < 3 * windows; i++) {
      board.pass(KEEP_MILLIS / 3 + 1);
      board.restart();
    }
  }

  private void complete(String... ids) {
    for (String id : ids) {
      assertThat(board.apply(completionOf(id)).hasCompleted()).isTrue();
    }
  }

  private Complete.Builder completionOf(String id) {
    ClaimedTask claim = board.apply(ClaimTask.newBuilder().setTask(id)).getClaims().getTasks(0);
    return completion(claim);
  }

  private List<String> remembered(String... ids) {
    return Stream.of(ids).filter(id -> board.lookUp(id).hasTask()).toList();
  }
}

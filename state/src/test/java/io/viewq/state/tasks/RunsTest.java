package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.rows.CountingStore;
import io.viewq.rows.Table;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@link ModelTest} shows that runs change no answer. This shows what they are for. */
class RunsTest {
  private static final int TASKS = 3_000;
  private static final int PRIORITIES = 5;

  private final TestBoard board = new TestBoard(86_400_000, 256 << 10);
  private final CountingStore store = board.store;

  @BeforeEach
  void loadABacklogThatOutgrowsTheCache() {
    for (int i = 0; i < TASKS; i++) {
      board.enqueue("pick", newTask(i));
      if (i % 1_000 == 999) {
        board.writeBack();
      }
    }
    board.restart();
    store.resetCounts();
  }

  @Test
  void claimsAndCompletionsReadTheStoreOnceForManyTasks() {
    for (int i = 0; i < TASKS; i++) {
      board.apply(completion(board.take("pick")));
      if (board.board.needsWriteBack()) {
        board.writeBack();
      }
    }
    board.writeBack();

    assertThat(store.gets).isLessThan(TASKS / 5);
    assertThat(store.contents(Table.RUNS)).isEmpty();
  }

  @Test
  void takingSomeTasksOfARunDoesNotWriteItAgain() {
    board.apply(completion(board.take("pick")));
    board.cancel(id(1_500));
    board.writeBack();

    assertThat(store.bytesPut - board.eventBytesPut()).as("a run has over 6,000").isLessThan(2_000);
    assertThat(store.bytesPut).as("with the unfinished block of events").isLessThan(6_000);
  }

  @Test
  void aTaskInARunIsFoundByItsIdAndReadsLeaveItThere() {
    EnqueuedTask again = board.enqueue("pick", task(id(7))).getFirst();
    assertThat(again.getCreated()).isFalse();
    assertThat(again.getConflict()).isTrue();
    assertThat(board.state(id(7))).isEqualTo(TaskState.READY);
    assertThat(board.list("pick", TaskState.READY, 77))
        .extracting(TaskInfo::getId)
        .isEqualTo(inClaimOrder());
    board.writeBack();

    assertThat(store.puts + store.deletes).isZero();
  }

  @Test
  void anUpdatedTaskTakesItsPlaceByAgeInTheMiddleOfARun() {
    board.apply(Update.newBuilder().setTask(id(8)).setPriority(0));
    board.restart();

    assertThat(ids(board.claim(4, "pick"))).containsExactly(id(0), id(8), id(10), id(20));
  }

  @Test
  void cancellingMostOfABacklogGivesMostOfItsSpaceBack() {
    long before = runBytes();
    IntStream.range(0, TASKS).filter(i -> i % 11 != 0).forEach(i -> board.cancel(id(i)));
    board.restart();

    assertThat(runBytes()).isLessThan(before / 3);
    assertThat(ids(board.claim(1_000, "pick")))
        .isEqualTo(inClaimOrder().stream().filter(id -> numberOf(id) % 11 == 0).toList());
  }

  @Test
  void aReplicaLooksNothingUpForNewTasksThatItsSenderHasChecked() {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("pick");
    IntStream.range(TASKS, TASKS + 300).forEach(i -> enqueue.addTasks(newTask(i)));
    board.enqueue("pick", task());
    byte[] sent = board.send(enqueue);
    store.resetCounts();
    board.apply(sent);

    assertThat(store.gets).isLessThan(40);
  }

  @Test
  void aLockInARunKeepsOutATaskThatComesLater() {
    board.enqueue("lift", task("later").setLock(lockOf(1_500)));
    board.restart();

    assertThat(board.take("lift").getId()).isEqualTo("later");
    assertThat(ids(board.claim(1_000, "pick")))
        .contains(id(1_490))
        .doesNotContain(id(1_500), id(1_505));
  }

  @Test
  void aRevivedTaskMeetsTheTasksOfItsLockThatAreInARun() {
    board.apply(Configure.newBuilder().setQueue("lift").setMaxAttempts(1));
    board.enqueue("lift", task("dead").setLock("shared"));
    board.apply(requeueOf(board.take("lift")));
    board.enqueue("pick", task(), task("rival").setLock("shared"));
    board.apply(Release.newBuilder().setTask("dead"));

    assertThat(board.take("lift").getId()).isEqualTo("dead");
    assertThat(ids(board.claim(1_000, "pick"))).doesNotContain("rival");
  }

  @Test
  void aLockOrAnIdThatIsUsedAgainAndAgainStaysCheapToLookUp() {
    Enqueue.Builder again = Enqueue.newBuilder().setQueue("pick").setReopenCancelled(true);
    again.addTasks(task("again").setLock("again"));
    for (int i = 0; i < 300; i++) {
      board.apply(again);
      board.enqueue("pick", task(), task());
      board.apply(
          requeueOf(board.apply(ClaimTask.newBuilder().setTask("again")).getClaims().getTasks(0)));
      board.cancel("again");
      board.writeBack();
    }
    board.restart();
    store.resetCounts();
    board.apply(again);

    assertThat(store.gets).isLessThan(60);
  }

  /** Three in ten have a lock, and two of those, which are neighbours in claim order, share it. */
  private static NewTask.Builder newTask(int number) {
    NewTask.Builder task = task(id(number)).setPriority(number % PRIORITIES);
    return (number % 10 == 1 || number % PRIORITIES == 0 ? task.setLock(lockOf(number)) : task)
        .setPayload(jsonOfBytes(99));
  }

  private static String lockOf(int number) {
    return "pallet-" + number % PRIORITIES + "-" + number / 10;
  }

  private long runBytes() {
    return store.contents(Table.RUNS).stream().mapToLong(String::length).sum();
  }

  private static List<String> inClaimOrder() {
    return IntStream.range(0, PRIORITIES)
        .flatMap(first -> IntStream.iterate(first, i -> i < TASKS, i -> i + PRIORITIES))
        .mapToObj(RunsTest::id)
        .toList();
  }

  private static String id(int number) {
    return "order-" + number;
  }

  private static int numberOf(String id) {
    return Integer.parseInt(id.substring("order-".length()));
  }
}

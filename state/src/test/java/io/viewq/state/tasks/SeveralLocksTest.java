package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeveralLocksTest {
  private static final int URGENT = -1;

  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @AfterEach
  void theBoardIsSound() {
    board.restart();
    BoardAudit.check(board);
  }

  @Test
  void aClaimTakesAllLocksOrNone() {
    board.enqueue("pick", task("a", "p1"), task("b", "p2", "p1"), task("c", "p2"));

    assertThat(ids(board.claim(3, "pick"))).containsExactly("a", "c");

    Failure refusal = board.apply(ClaimTask.newBuilder().setTask("b")).getFailure();
    assertThat(refusal.getLocksList()).containsExactly("p2", "p1");
  }

  @Test
  void loweringACapacityEvictsNobodyAndOverdueHoldersCount() {
    setCapacity("aisle", 3);
    IntStream.range(0, 5).forEach(i -> board.enqueue("pick", task("t" + i, "p" + i, "aisle")));
    List<ClaimedTask> held = board.claim(5, "pick");
    board.pass(2 * TaskQueue.DEFAULT_SETTINGS.getLeaseMs());

    setCapacity("aisle", 2);

    assertThat(lock("aisle").getHoldersList())
        .allMatch(task -> task.getState() == TaskState.OVERDUE)
        .map(TaskInfo::getId)
        .containsExactly("t0", "t1", "t2");
    board.apply(completion(held.get(0)));
    assertThat(board.claim(5, "pick")).isEmpty();
    board.apply(completion(held.get(1)));
    assertThat(ids(board.claim(5, "pick"))).containsExactly("t3");
  }

  @Test
  void aCapacityHoldsForTasksThatAreAlreadyInRuns() {
    board.enqueue(
        "pick",
        IntStream.range(0, 600)
            .mapToObj(i -> TestBoard.task("t" + i).setLock("p" + i / 3))
            .toArray(NewTask.Builder[]::new));
    assertThat(board.board.tables().runs().taskCount()).isGreaterThan(500);

    setCapacity("p1", 0);
    setCapacity("p2", 2);

    assertThat(ids(board.claim(4, "pick"))).containsExactly("t0", "t6", "t7", "t9");
  }

  @Test
  void openingAnAisleWakesItsQueues() {
    setCapacity("aisle", 0);
    board.enqueue("pick", task("t", "p", "aisle"));
    assertThat(board.claim(1, "pick")).isEmpty();
    assertThat(board.board.claimable(board.zone, "pick")).isZero();
    board.announced.clear();

    setCapacity("aisle", 1);

    assertThat(board.announced).containsExactly("zone/pick");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUrgentTaskIsNotStarvedByAStreamOfRoutineOnes(boolean withNext) {
    Queue<ClaimedTask> held = beginStream("pick");
    board.enqueue("pick", task("urgent", "a", "b").setPriority(URGENT));

    List<ClaimedTask> given = new ArrayList<>();
    for (ClaimedTask task : held) {
      given.addAll(withNext ? completeWithNext(task) : completeAndClaim(task));
    }

    assertThat(ids(given)).containsExactly("urgent");
  }

  @Test
  void norIsOneWhoseRobotWaitsOnAnotherQueueForLong() {
    Queue<ClaimedTask> held = beginStream("pick");
    board.enqueue("rush", task("urgent", "a", "b").setPriority(URGENT));

    waitOn("rush", 60);
    assertThat(completeWithNext(held.remove())).isEmpty();
    waitOn("rush", 60);
    assertThat(board.claim(1, "pick")).isEmpty();
    board.announced.clear();
    assertThat(completeWithNext(held.remove())).isEmpty();

    assertThat(board.announced).contains("zone/rush");
    assertThat(ids(board.claim(1, "rush"))).containsExactly("urgent");
  }

  @Test
  void aTaskInAQueueThatNobodyClaimsFromKeepsNoLock() {
    Queue<ClaimedTask> held = beginStream("pick");
    board.enqueue("forgotten", task("urgent", "a", "b").setPriority(URGENT));

    assertThat(completeWithNext(held.remove())).hasSize(1);
    assertThat(completeAndClaim(held.remove())).hasSize(1);
  }

  @Test
  void norDoesOneWhoseRobotsHaveLeft() {
    Queue<ClaimedTask> held = beginStream("pick");
    board.enqueue("rush", task("urgent", "a", "b").setPriority(URGENT));
    waitOn("rush", 1);
    assertThat(completeAndClaim(held.remove())).isEmpty();
    board.announced.clear();

    board.pass(KeptLocks.ATTENDED_MILLIS);

    assertThat(board.announced).contains("zone/pick");
    assertThat(board.claim(1, "pick")).hasSize(1);
  }

  @Test
  void norDoesOneThatNeedsAClosedAisle() {
    setCapacity("aisle", 0);
    board.enqueue("pick", task("urgent", "a", "aisle").setPriority(URGENT), task("routine", "a"));

    assertThat(ids(board.claim(1, "pick"))).containsExactly("routine");
  }

  @Test
  void norDoesOneThatWaitsForAnOverdueHolder() {
    Queue<ClaimedTask> held = beginStream("pick");
    board.enqueue("pick", task("urgent", "a", "b").setPriority(URGENT));
    assertThat(completeAndClaim(held.remove())).isEmpty();

    board.pass(2 * TaskQueue.DEFAULT_SETTINGS.getLeaseMs());

    assertThat(board.claim(1, "pick")).hasSize(1);
  }

  /** With many queues, the lock's tasks are compared by way of a ranking. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void nextYieldsToAnUrgentTaskBehindOnesThatCannotGetTheirOtherLocks(int furtherQueues) {
    Queue<ClaimedTask> held = beginStream("pick");
    IntStream.range(0, furtherQueues).forEach(i -> board.enqueue("q" + i, task("q" + i, "a")));
    for (int i = 0; i < 200; i++) {
      board.enqueue("other", task("h" + i, "p" + i));
      board.take("other");
      board.enqueue("rush", task("stuck" + i, "a", "p" + i).setPriority(URGENT));
    }
    board.pass(2 * TaskQueue.DEFAULT_SETTINGS.getLeaseMs());
    board.enqueue("rush", task("single", "a").setPriority(URGENT));

    assertThat(completeWithNext(held.remove())).isEmpty();
    assertThat(ids(board.claim(1, "rush"))).containsExactly("single");
  }

  @Test
  void onlyTheLastPlaceIsKeptAndOnlyFromLessUrgentTasks() {
    setCapacity("aisle", 3);
    board.enqueue("pick", task("first", "p"));
    board.take("pick");
    board.enqueue("pick", task("urgent", "p", "aisle").setPriority(URGENT));
    IntStream.range(0, 3).forEach(i -> board.enqueue("pick", task("t" + i, "p" + i, "aisle")));

    assertThat(ids(board.claim(3, "pick"))).containsExactly("t0", "t1");

    board.enqueue("pick", task("equal", "aisle").setPriority(URGENT));
    assertThat(ids(board.claim(3, "pick"))).containsExactly("equal");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskThatNeedNotYieldIsOfferedAsSoonAsItsDelayEnds(boolean comesBeforeTheLockIsKept) {
    board.enqueue("pick", task("first", "p"));
    board.take("pick");
    board.enqueue("pick", task("urgent", "p", "a").setPriority(URGENT), task("routine", "a"));
    if (!comesBeforeTheLockIsKept) {
      assertThat(board.claim(1, "pick")).isEmpty();
    }
    board.enqueue("pick", task("equal", "a").setPriority(URGENT).setDelayMs(100));
    assertThat(board.claim(1, "pick")).isEmpty();

    board.pass(101);

    assertThat(ids(board.claim(1, "pick"))).containsExactly("equal");
  }

  @Test
  void aZoneKeepsOnlySoManyLocks() {
    int urgent = KeptLocks.MOST_PER_ZONE + 10;
    for (int i = 0; i < urgent; i++) {
      board.enqueue("hold", task("h" + i, "held" + i));
      board.enqueue("pick", task("u" + i, "p" + i, "held" + i).setPriority(URGENT));
      board.enqueue("pick", task("r" + i, "p" + i));
    }
    board.claim(urgent, "hold");
    List<ClaimedTask> given = new ArrayList<>();

    for (int i = 0; i < 20; i++) {
      given.addAll(board.claim(1, "pick"));
    }

    assertThat(given).hasSize(10);
  }

  @Test
  void theLargestClaimGetsItsFill() {
    setCapacity("aisle", 2_000);
    setCapacity("dock", 2_000);
    IntStream.range(0, 1_100)
        .forEach(i -> board.enqueue("q", task("t" + i, "p" + i, "aisle", "dock")));

    assertThat(board.claim(1_000, "q")).hasSize(1_000);
    board.claim(100, "q");

    assertThat(lock("aisle").getHeld()).isEqualTo(1_100);
    assertThat(lock("aisle").getHoldersCount()).isEqualTo(1_000);
  }

  @Test
  void holdersKeepTheirPlacesThroughARestore() {
    setCapacity("aisle", 2);
    IntStream.range(0, 3).forEach(i -> board.enqueue("pick", task("t" + i, "p" + i, "aisle")));
    board.claim(3, "pick");

    board.beginEraAndResume();

    assertThat(board.claim(1, "pick")).isEmpty();
    ClaimedTask renewed = board.board.worker(board.zone, board.worker, 0).getHeld(1);
    assertThat(ids(completeWithNext(renewed))).containsExactly("t2");
    assertThat(lock("aisle").getHoldersList()).map(TaskInfo::getId).containsExactly("t0", "t2");
  }

  @Test
  void aSearchFindsATaskByAnyOfItsLocks() {
    board.enqueue("pick", task("held", "p1", "aisle"), task("waiting", "p2", "aisle"));
    board.enqueue("pick", task("blocked", "p3", "aisle").addAfter("held"));
    board.take("pick");

    Found found =
        board.read(Search.newBuilder().setSought(Sought.NAMED_TASKS).setName("aisle")).getFound();

    assertThat(found.getTasksList())
        .map(TaskInfo::getId)
        .containsExactlyInAnyOrder("held", "waiting", "blocked");
  }

  /** Otherwise a new site would take the zone, and its aisle would be open there. */
  @Test
  void aZoneWithOnlyACapacityHasState() {
    setCapacity("aisle", 0);
    assertThat(board.board.zonesWithState("z")).containsExactly("zone");

    setCapacity("aisle", 1);
    assertThat(board.board.zonesWithState("z")).isEmpty();
  }

  /** Leaves the locks a and b held, with many more tasks that need one of them. */
  private Queue<ClaimedTask> beginStream(String queue) {
    IntStream.range(0, 10)
        .forEach(i -> board.enqueue(queue, task("a" + i, "a"), task("b" + i, "b")));
    return new ArrayDeque<>(board.claim(2, queue));
  }

  /** Acts as a waiting claim that gets no task, and is logged only when its queue may have one. */
  private void waitOn(String queue, int seconds) {
    for (int second = 0; second < seconds; second++) {
      if (board.announced.remove("zone/" + queue) && board.board.claimable(board.zone, queue) > 0) {
        assertThat(board.claim(1, queue)).isEmpty();
      }
      board.pass(1_000);
    }
  }

  private List<ClaimedTask> completeWithNext(ClaimedTask task) {
    return board
        .apply(completion(task).setNext(claimOf("pick")))
        .getCompleted()
        .getNext()
        .getTasksList();
  }

  private List<ClaimedTask> completeAndClaim(ClaimedTask task) {
    board.apply(completion(task));
    return board.claim(1, "pick");
  }

  private void setCapacity(String lock, int capacity) {
    board.apply(Configure.newBuilder().setLock(lock).setCapacity(capacity));
  }

  private LockInfo lock(String name) {
    return board.read(GetLock.newBuilder().setLock(name)).getLock();
  }

  private static NewTask.Builder task(String id, String... locks) {
    return TestBoard.task(id).addAllLocks(List.of(locks));
  }
}

package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private static final int QUEUES = 300;
  private static final int MANY = 1_500;
  private static final Where IN_PICK = Where.newBuilder().setQueue("pick").build();

  /** The cache is so small that the work must be written back many times on the way. */
  private final TestBoard board = new TestBoard(60_000, 4 << 10);

  @Test
  void everyHeldTaskKeepsAllButItsToken() {
    List<ClaimedTask> before = new ArrayList<>();
    for (int i = 0; i < QUEUES; i++) {
      board.enqueue("q" + i, task("held" + i).setLock("pallet" + i), task("ready" + i));
      Claim.Builder claim = claimOf("q" + i).setLeaseMs(i % 2 == 0 ? 10 : 1_000);
      before.addAll(board.apply(claim).getClaims().getTasksList());
    }
    board.pass(100);

    board.beginEra(1);
    board.restart();
    assertThat(before).allMatch(this::isStale, "before the renewal reaches it");
    board.pass(0);

    List<ClaimedTask> renewed = held();
    assertThat(ids(renewed)).isEqualTo(ids(before));
    assertThat(renewed).allMatch(task -> task.getToken() > 1_000_000);
    assertThat(before).allMatch(this::isStale);
    assertThat(board.board.stranded().overdue()).isEqualTo(Math.ceilDiv(QUEUES, 2));
    for (int i = 0; i < QUEUES; i++) {
      assertThat(board.claim(1, "q" + i)).isEmpty();
      assertThat(board.state("held" + i))
          .isEqualTo(i % 2 == 0 ? TaskState.OVERDUE : TaskState.CLAIMED);
    }
    assertThat(renewed).allMatch(task -> board.apply(completion(task)).hasCompleted());
  }

  @Test
  void aSecondEraDuringTheRenewalGivesTokensOfItsOwnInTheOrderOfTheClaims() {
    List<ClaimedTask> before = holdMany(60_000);
    board.beginEra(1);
    board.runTimers();
    assertThat(held()).as("one entry renews only some").anyMatch(it -> it.getToken() < 1_000_000);

    board.beginEra(2);
    board.restart();
    board.pass(0);

    assertThat(ids(held())).isEqualTo(ids(before));
    assertThat(held()).allMatch(task -> task.getToken() > 2_000_000);
  }

  @Test
  void leasesEndOnlyInTheZonesThatAreResumed() {
    List<String> zones = List.of("dock", "yard");
    for (String zone : zones) {
      board.zone = zone;
      board.apply(Configure.newBuilder().setQueue("put").setOnOverdue(OnOverdue.REQUEUE));
      for (String queue : List.of("pick", "put")) {
        board.enqueue(queue, task(queue + 1), task(queue + 2));
        board.apply(claimOf(queue).setMax(2).setLeaseMs(10));
      }
    }
    board.beginEra(1);
    board.pass(100);
    board.apply(completion(held().getFirst())); // The suspended alarm passes to the next task.
    board.pass(100);
    board.restart();

    board.board.resume(ZonePrefix.of("dock"));
    board.pass(100);
    assertThat(statesIn("dock")).containsExactly(TaskState.OVERDUE, TaskState.READY);
    assertThat(statesIn("yard")).containsOnly(TaskState.CLAIMED);

    board.board.resume(ZonePrefix.of(""));
    board.pass(100);
    assertThat(statesIn("yard")).containsExactly(TaskState.OVERDUE, TaskState.READY);
  }

  @Test
  void aRunningReleaseOfOverdueTasksGoesOnBesideTheRenewal() {
    holdMany(10);
    board.pass(100);
    board.apply(Release.newBuilder().setWhere(IN_PICK).setState(TaskState.OVERDUE));

    board.beginEra(1);
    board.pass(0);

    assertThat(board.ended).map(Reply::getReleased).containsExactly((long) MANY);
  }

  @Test
  void aRecallThatBeginsDuringTheRenewalReachesEveryHeldTaskOnce() {
    holdMany(60_000);
    board.beginEra(1);
    board.runTimers();

    board.apply(Cancel.newBuilder().setWhere(IN_PICK));
    board.pass(0);

    assertThat(board.ended)
        .map(it -> it.getRecalled().getCancelRequested())
        .containsExactly((long) MANY);
  }

  @Test
  void aQueueThatAnEarlierReleasesRestorePausedIsResumedUnlessSomeoneHasDecidedSince() {
    for (String name : List.of("pick", "put")) {
      board.enqueue(name, task());
      board.apply(Configure.newBuilder().setQueue(name).setPaused(true));
      TaskQueue queue = board.board.tables().queues().findOrCreate(Name.of(board.zone), name);
      queue.pausedByRestore = true;
      board.board.tables().queues().changed(queue);
    }
    board.restart();

    board.apply(Configure.newBuilder().setQueue("put").setPaused(true));
    for (String name : List.of("pick", "put")) {
      board.apply(
          Configure.newBuilder().setQueue(name).setPaused(false).setIfPausedByRestore(true));
    }

    assertThat(board.claim(2, "pick", "put")).map(ClaimedTask::getQueue).containsExactly("pick");
  }

  @Test
  void theFirstViewLiftsTheTokensThatAnEarlierReleasesRestoreLeft() {
    board.enqueue("pick", task("a"), task("b"), task("c"));
    List<ClaimedTask> undated = board.claim(2, "pick");
    board.board.tables().ledger().restoredTokens =
        new RestoredTokens(undated.getFirst().getToken(), undated.getLast().getToken(), 0);

    for (long era : List.of(1_000_000L, 1_000_000L, 2_000_000L)) {
      board.board.skipTokensTo(era);
      board.board.dateRestoredTokens(70);
      board.restart();
      assertThat(held()).map(ClaimedTask::getToken).containsExactly(1_000_071L, 1_000_072L);
    }

    assertThat(undated).allMatch(this::isStale);
    board.beginEraAndResume();
    assertThat(held()).hasSize(2).allMatch(task -> task.getToken() > 3_000_000);
  }

  private List<ClaimedTask> holdMany(long leaseMillis) {
    List<ClaimedTask> claimed = new ArrayList<>();
    while (claimed.size() < MANY) {
      board.enqueue(
          "pick", Stream.generate(TestBoard::task).limit(100).toArray(NewTask.Builder[]::new));
      Claim.Builder claim = claimOf("pick").setMax(100).setLeaseMs(leaseMillis);
      claimed.addAll(board.apply(claim).getClaims().getTasksList());
    }
    return claimed;
  }

  private List<TaskState> statesIn(String zone) {
    board.zone = zone;
    return List.of(board.state("pick2"), board.state("put2"));
  }

  private boolean isStale(ClaimedTask task) {
    return board.apply(completion(task)).getFailure().getCode() == ErrorCode.STALE_TOKEN;
  }

  private List<ClaimedTask> held() {
    return board.board.worker(board.zone, board.worker, board.nowMillis).getHeldList();
  }
}

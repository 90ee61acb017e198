package io.viewq.state.tasks;

import static io.viewq.protocol.wire.ErrorCode.INVALID_REQUEST;
import static io.viewq.protocol.wire.ErrorCode.STALE_TOKEN;
import static io.viewq.protocol.wire.ErrorCode.TASK_NOT_FOUND;
import static io.viewq.protocol.wire.ErrorCode.TASK_UNAVAILABLE;
import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.READY;
import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.json;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.listing;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.Update;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The verbs and reads, by example. */
class ContractTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  void claimsGoByQueueThenPriorityThenAge() {
    board.enqueue("second", task("urgent").setPriority(-Limits.EXACT_INTEGER));
    board.enqueue("first", task("last").setPriority(Limits.EXACT_INTEGER), task("b"), task("a"));
    List<ClaimedTask> claims = board.claim(10, "unused", "first", "second");
    assertThat(ids(claims)).containsExactly("b", "a", "last", "urgent");
    assertThat(claims.stream().map(ClaimedTask::getToken).toList())
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void aRequeuedTaskGoesBehindItsEqualsButAnUpdatedOneKeepsItsAge() {
    board.enqueue("pick", task("a"), task("b").setPriority(1), task("c"));
    board.apply(requeueOf(board.take("pick")));
    board.apply(Update.newBuilder().setTask("b").setPriority(0));
    assertThat(ids(board.claim(10, "pick"))).containsExactly("b", "c", "a");
  }

  @Test
  void onlyTheCurrentTokenWorksAndARefusedCompletionClaimsNothing() {
    board.enqueue("pick", task("a"), task("b").setPriority(1));
    ClaimedTask old = board.take("pick");
    board.apply(Release.newBuilder().setTask("a").setExpect(Expected.newBuilder().setAttempt(1)));
    ClaimedTask current = board.take("pick");
    Reply refused = board.apply(completion(old).setNext(claimOf("pick")));
    assertThat(refused.getFailure().getCode()).isEqualTo(STALE_TOKEN);
    Reply done = board.apply(completion(current).setNext(claimOf("pick")));
    assertThat(ids(done.getCompleted().getNext().getTasksList())).containsExactly("b");
    assertThat(board.apply(completion(current)).getFailure().getCode()).isEqualTo(STALE_TOKEN);
    assertThat(board.cancel("ghost").getFailure().getCode()).isEqualTo(TASK_NOT_FOUND);
  }

  @Test
  void lockedTasksArePassedOverAndKeepTheirPlace() {
    board.enqueue("pick", task("a").setLock("pallet"), task("b").setLock("pallet"), task("c"));
    board.enqueue("lift", task("d").setLock("pallet"));
    List<ClaimedTask> claims = board.claim(10, "pick", "lift");
    assertThat(ids(claims)).containsExactly("a", "c");
    Failure scanned = board.apply(ClaimTask.newBuilder().setTask("d")).getFailure();
    assertThat(scanned.getCode()).isEqualTo(TASK_UNAVAILABLE);
    assertThat(scanned.getState()).isEqualTo(READY);
    assertThat(scanned.getHolder()).isEqualTo("robot");

    board.enqueue("pick", task("e"));
    board.announced.clear();
    board.apply(completion(claims.getFirst()));
    assertThat(board.announced).containsExactlyInAnyOrder("zone/pick", "zone/lift");
    assertThat(ids(board.claim(10, "pick", "lift"))).containsExactly("b", "e");
  }

  @Test
  void aHeldTaskIsOnlyMarkedByCancel() {
    board.enqueue("pick", task("a"), task("b"));
    List<ClaimedTask> claims = board.claim(2, "pick");
    assertThat(board.cancel("a").getChanged().getState()).isEqualTo(CLAIMED);
    board.cancel("b");
    board.apply(completion(claims.get(0)));
    assertThat(board.state("a")).isEqualTo(COMPLETED);
    assertThat(board.apply(requeueOf(claims.get(1))).getChanged().getState()).isEqualTo(CANCELLED);
    assertThat(board.cancel("b").getFailure().getCode()).isEqualTo(TASK_UNAVAILABLE);
  }

  @Test
  void aRevivedTaskStartsAfreshAndReportsBothOutcomes() {
    board.apply(Configure.newBuilder().setQueue("pick").setMaxAttempts(1));
    board.enqueue("pick", task("say \"é\"").setReplyTo("outcomes"));
    assertThat(board.apply(requeueOf(board.take("pick"))).getChanged().getState()).isEqualTo(DEAD);
    board.apply(Release.newBuilder().setTask("say \"é\""));
    ClaimedTask again = board.take("pick");
    assertThat(again.getAttempt()).isEqualTo(1);
    board.apply(completion(again).setResult(json("[1.10, \"📦\"]")));

    List<ClaimedTask> replies = board.claim(10, "outcomes");
    assertThat(replies.stream().map(reply -> reply.getPayload().toStringUtf8()))
        .containsExactly(
            """
            {"task":"say \\"é\\"","state":"dead","worker":"robot"}\
            """,
            """
            {"task":"say \\"é\\"","state":"completed","worker":"robot","result":[1.10, "📦"]}\
            """);
    assertThat(ids(replies)).allMatch(id -> id.chars().anyMatch(Character::isISOControl));
    board.apply(completion(replies.getFirst()));
    assertThat(board.state(replies.getFirst().getId())).isEqualTo(COMPLETED);
  }

  @Test
  void aMadeUpIdAvoidsOneThatAClientGuessed() {
    TestBoard rehearsal = new TestBoard(60_000, 1 << 20);
    rehearsal.enqueue("pick", task("any"));
    String coming = rehearsal.enqueue("pick", task()).getFirst().getId();

    board.enqueue("pick", task(coming));
    board.restart();
    EnqueuedTask made = board.enqueue("pick", task()).getFirst();
    assertThat(made.getCreated()).isTrue();
    assertThat(ids(board.claim(10, "pick"))).containsExactly(coming, made.getId());
    assertThat(made.getId()).isNotEqualTo(coming);
  }

  @Test
  void zonesShareNoNames() {
    for (String zone : List.of("north", "south")) {
      board.zone = zone;
      board.enqueue("pick", task("a").setLock("pallet"), task("a"));
      assertThat(ids(board.claim(10, "pick"))).containsExactly("a");
      assertThat(board.board.worker(zone, "robot", 0).getHeldList()).hasSize(1);
      assertThat(board.read(ListQueues.newBuilder()).getQueues().getQueuesCount()).isEqualTo(1);
    }
  }

  @Test
  void aPausedQueueGivesOutNothingAndAnnouncesItsReturn() {
    board.apply(Configure.newBuilder().setQueue("pick").setPaused(true).setLeaseMs(7));
    board.enqueue("pick", task("a"));
    assertThat(board.claim(1, "pick")).isEmpty();
    assertThat(board.apply(ClaimTask.newBuilder().setTask("a")).getFailure().getCode())
        .isEqualTo(TASK_UNAVAILABLE);
    assertThat(board.announced).isEmpty();
    board.apply(Configure.newBuilder().setQueue("pick").setPaused(false));
    assertThat(board.announced).containsExactly("zone/pick");
    assertThat(board.take("pick").getLeaseMs()).isEqualTo(7);
  }

  @Test
  void anEmptyClaimCreatesNoQueue() {
    board.runTimers(); // A group's first operation marks its ledger.
    board.writeBack();
    board.store.resetCounts();
    assertThat(board.claim(1, "unused")).isEmpty();
    assertThat(board.queue("unused").getSettings().getMaxAttempts()).isEqualTo(25);
    board.writeBack();
    assertThat(board.store.puts).isZero();
  }

  @Test
  void aCursorOutlivesTheTasksBeforeIt() {
    board.enqueue("pick", task("a").setPriority(-5), task("b"), task("c"));
    String cursor = board.read(listing("pick", READY).setLimit(1)).getTasks().getNext();
    board.cancel("a");
    TaskPage rest = board.read(listing("pick", READY).setLimit(2).setAfter(cursor)).getTasks();
    assertThat(rest.getTasksList()).extracting(TaskInfo::getId).containsExactly("b", "c");
    assertThat(rest.hasNext()).isFalse();
  }

  @Test
  void aBadCursorIsRefused() {
    String zeros = "-0".repeat(7);
    for (String cursor :
        List.of(
            "",
            "what",
            "dead" + zeros + "-1",
            "ready" + zeros + "-",
            "ready" + zeros + "-" + "9".repeat(20))) {
      assertThat(board.read(listing("pick", READY).setAfter(cursor)).getFailure().getCode())
          .isEqualTo(INVALID_REQUEST);
    }
  }

  @Test
  void claimsAndPagesStopAtFourMebibytes() {
    for (int i = 0; i < 20; i++) {
      board.enqueue("pick", task().setPayload(jsonOfBytes(Limits.PAYLOAD_BYTES)));
    }
    assertThat(board.read(listing("pick", READY)).getTasks().getTasksCount()).isEqualTo(16);
    assertThat(board.list("pick", READY, 1_000)).hasSize(20);
    assertThat(board.claim(1_000, "pick")).hasSize(16);
    assertThat(board.claim(1_000, "pick")).hasSize(4);
  }

  @Test
  void aStoreIsNotOpenedWithAnotherKeepFinishedTime() {
    board.enqueue("pick", task("a"));
    board.writeBack();
    assertThatThrownBy(
            () -> new TaskBoard(board.store, 5, 5, EntryLimits.DEFAULT, 0, 0, 0, (_, _) -> {}))
        .hasMessageContaining("keep-finished");
  }
}

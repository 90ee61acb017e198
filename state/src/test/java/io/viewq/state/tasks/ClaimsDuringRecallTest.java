package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Claims that have no recalled task ahead of a ready one. Each gets a single entry. */
class ClaimsDuringRecallTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @BeforeEach
  void enqueueAWave() {
    for (int i = 0; i < 500; i++) {
      board.enqueue("pick", task().setTag("wave").setPriority(5));
    }
  }

  @Test
  void oneThatAsksForMoreThanStandAheadOfTheWave() {
    board.enqueue("pick", task("a"), task("b").setLock("x"), task("c").setLock("x"));
    board.enqueue("pack", task("d"));
    assertThat(takenBy(claimOf("pick", "pack").setMax(4))).containsExactly("a", "b", "d");
  }

  @Test
  void theNextOfATaskWhoseDependantIsInAnotherQueue() {
    board.enqueue("ship", task("a"), task("b").addAfter("a"));
    ClaimedTask held = board.take("ship");
    assertThat(takenBy(completion(held).setNext(claimOf("pick", "ship")))).containsExactly("b");
  }

  @Test
  void theNextOfATaskWhoseLockIsInManyQueues() {
    board.enqueue("ship", task().setLock("dock"));
    ClaimedTask held = board.take("ship");
    for (int i = 0; i < 20; i++) {
      board.enqueue("door-" + i, task("t" + i).setLock("dock"));
    }
    board.enqueue("rush", task().setLock("dock").setPriority(-1).setTag("wave"));
    assertThat(takenBy(completion(held).setNext(claimOf("door-3")))).containsExactly("t3");
  }

  @Test
  void theNextOfATaskWhoseUrgentDependantIsInTheWavesQueue() {
    board.enqueue("pick", task("a"), task("b").addAfter("a"));
    ClaimedTask held = board.take("pick");

    assertThat(takenBy(completion(held).setNext(claimOf("pick").setMax(2)))).containsExactly("b");
  }

  @Test
  void oneThatAHeldLockKeepsFromManyTasksAheadOfTheWave() {
    for (int i = 0; i < 100; i++) {
      board.enqueue("pick", task().setLock("pallet"));
    }
    board.take("pick");
    board.enqueue("pack", task("a"));

    assertThat(takenBy(claimOf("pick", "pack"))).containsExactly("a");
  }

  @Test
  void aNextFindsTheReplyOfATaskThatWaitedForARecalledDependant() {
    board.enqueue(
        "ship",
        task("a"),
        task("b").addAfter("a").setTag("wave"),
        task("c").addAfter("b").setReplyTo("replies"));
    ClaimedTask held = board.take("ship");
    recall();

    assertThat(
            board
                .apply(completion(held).setNext(claimOf("replies")))
                .getCompleted()
                .getNext()
                .getTasksList())
        .hasSize(1);
  }

  @Test
  void waitingClaimsHearOfATaskBehindARecalledOneInARun() {
    board.enqueue(
        "pack",
        IntStream.range(0, 500)
            .mapToObj(i -> task().setTag("wave").setLock("pallet-" + i))
            .toArray(NewTask.Builder[]::new));
    recall();
    board.announced.clear();

    board.enqueue("pack", task().setLock("pallet-499"));

    assertThat(board.announced).isNotEmpty();
  }

  @Test
  @KnownIssue("tasks that are leaving a recalled queue cannot be claimed there")
  void oneWhoseFirstQueueIsBeingMovedAwayAheadOfItsRecallHasToWait() {
    board.enqueue("ship", task("a"));
    Where.Builder all = Where.newBuilder().setQueue("pick");
    board.apply(Update.newBuilder().setWhere(all).setQueue("pack"));
    board.apply(Cancel.newBuilder().setWhere(all));

    assertThat(applyOnce(claimOf("pick", "ship"))).isNull();
  }

  private void recall() {
    board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setTag("wave")));
  }

  private List<String> takenBy(MessageLite.Builder command) {
    recall();
    Reply reply = applyOnce(command);
    assertThat(reply).isNotNull();
    return ids(
        (reply.hasClaims() ? reply.getClaims() : reply.getCompleted().getNext()).getTasksList());
  }

  private Reply applyOnce(MessageLite.Builder command) {

    board.board.beginEntry();
    return board.applyInThisEntry(board.send(command));
  }
}

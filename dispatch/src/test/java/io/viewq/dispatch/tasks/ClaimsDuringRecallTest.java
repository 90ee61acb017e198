package io.viewq.dispatch.tasks;

import static io.viewq.dispatch.tasks.TestBoard.claimOf;
import static io.viewq.dispatch.tasks.TestBoard.completion;
import static io.viewq.dispatch.tasks.TestBoard.ids;
import static io.viewq.dispatch.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Where;
import java.util.List;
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

  /** An entry of the former version is still deferred. */
  private List<String> takenBy(MessageLite.Builder command) {
    board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setTag("wave")));
    assertThat(applyOnce(command, LogVersion.V6)).isNull();
    Reply reply = applyOnce(command, LogVersion.V7);
    assertThat(reply).isNotNull();
    return ids(
        (reply.hasClaims() ? reply.getClaims() : reply.getCompleted().getNext()).getTasksList());
  }

  private Reply applyOnce(MessageLite.Builder command, LogVersion version) {
    board.version = version;
    board.board.beginEntry();
    return board.applyInThisEntry(board.send(command));
  }
}

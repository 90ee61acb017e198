package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What it costs others that {@link KeptLocks} keeps a lock for an urgent task. */
class KeptLocksTest {
  private static final int URGENT = -1;
  private static final int HOUR_MILLIS = 3_600_000;

  /** With these limits and this pace, a claim can park fewer routes in a second than there are. */
  private static final EntryLimits FEW_LANES = new EntryLimits(1, 4, 4_096);

  private static final int MILLIS_PER_ENTRY = 100;

  private final TestBoard board = new TestBoard(60_000, FEW_LANES, 1 << 20);

  @Test
  void aClaimGetsPastManyRoutesToClosedDocks() {
    enqueueRoutesBehindAnUrgentTask();
    DockRoutes.DOCKS.forEach(dock -> setCapacity(dock, 0));

    assertThat(ids(retryForAMinute(claimOf("move")).getClaims().getTasksList()))
        .containsExactly("free");
  }

  @Test
  @KnownIssue("all that is parked at a kept lock is reopened each second, even if the need goes on")
  void aClaimNeverGetsPastManyRoutesToKeptDocks() {
    enqueueRoutesBehindAnUrgentTask();

    assertThat(retryForAMinute(claimOf("move"))).isNull();
  }

  @Test
  @KnownIssue("all that is parked at a kept lock is reopened each second, even if the need goes on")
  void aCompletionWithNextNeverEndsBesideKeptDocks() {
    ClaimedTask count = enqueueRoutesBehindAnUrgentTask();

    assertThat(retryForAMinute(completion(count).setNext(claimOf("move")))).isNull();
    assertThat(board.state("count")).isEqualTo(TaskState.CLAIMED);
  }

  @Test
  @KnownIssue("a free lock is kept for as long as the urgent task waits for another")
  void aRobotWaitsForEverForAnAisleThatIsKeptUntilItHasFinished() {
    hold("pallet");
    board.enqueue("rush", needing("rush", "pallet", "aisle").setPriority(URGENT));
    board.enqueue("clear", needing("clear", "aisle"));

    for (int second = 0; second < 300; second++) {
      assertThat(board.claim(1, "rush")).isEmpty();
      assertThat(board.claim(1, "clear")).isEmpty();
      board.pass(1_000);
    }

    assertThat(board.state("count")).isEqualTo(TaskState.CLAIMED);
    board.cancel("rush");
    assertThat(ids(board.claim(1, "clear"))).containsExactly("clear");
  }

  @Test
  @KnownIssue("a task's place in line is checked only at locks that are full")
  void aFreePalletIsKeptForAPickThatIsFarBackInItsAisle() {
    int last = 4 * KeptLocks.FIRST_IN_LINE;
    setCapacity("aisle", 3);
    for (int i = 0; i <= last; i++) {
      board.enqueue("pick", needing("pick-" + i, "pallet-" + i, "aisle").setPriority(URGENT));
    }
    assertThat(ids(board.claim(1, "pick"))).containsExactly("pick-0");
    board.enqueue("count", needing("count", "pallet-" + last));

    assertThat(board.claim(1, "count")).isEmpty();

    board.cancel("pick-" + last);
    assertThat(ids(board.claim(1, "count"))).containsExactly("count");
  }

  /** Returns the claim that holds the pallet for which the urgent task waits. */
  private ClaimedTask enqueueRoutesBehindAnUrgentTask() {
    ClaimedTask count = hold("pallet");
    DockRoutes.enqueue(board);
    board.enqueue("move", task("free"));
    return count;
  }

  /** Returns null if every entry has deferred the command. */
  private Reply retryForAMinute(MessageLite.Builder command) {
    byte[] sent = board.send(command);
    Reply reply = null;
    for (int millis = 0; reply == null && millis < 60_000; millis += MILLIS_PER_ENTRY) {
      board.pass(MILLIS_PER_ENTRY);
      board.board.beginEntry();
      reply = board.applyInThisEntry(sent);
    }
    return reply;
  }

  private ClaimedTask hold(String lock) {
    board.enqueue("count", needing("count", lock));
    return board.apply(claimOf("count").setLeaseMs(HOUR_MILLIS)).getClaims().getTasks(0);
  }

  private void setCapacity(String lock, int capacity) {
    board.apply(Configure.newBuilder().setLock(lock).setCapacity(capacity));
  }

  private static NewTask.Builder needing(String id, String... locks) {
    return task(id).addAllLocks(List.of(locks));
  }
}

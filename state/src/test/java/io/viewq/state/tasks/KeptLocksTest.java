package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import java.util.function.IntFunction;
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

    assertThat(ids(retryWhileKept(claimOf("move")).getClaims().getTasksList()))
        .containsExactly("free");
  }

  @Test
  void aClaimGetsPastManyRoutesToKeptDocks() {
    enqueueRoutesBehindAnUrgentTask();

    assertThat(ids(retryWhileKept(claimOf("move")).getClaims().getTasksList()))
        .containsExactly("free");
  }

  @Test
  void itKeepsItsProgressWhileRoutesAreCancelled() {
    enqueueRoutesBehindAnUrgentTask();
    byte[] sent = board.send(claimOf("move"));

    Reply reply = null;
    for (int entry = 0; reply == null && entry < 200; entry++) {
      board.enqueue("other", needing("called-off-" + entry, "dock-1", "dock-2"));
      board.cancel("called-off-" + entry);
      board.pass(MILLIS_PER_ENTRY);
      board.board.beginEntry();
      reply = board.applyInThisEntry(sent);
    }

    assertThat(reply).isNotNull();
    assertThat(ids(reply.getClaims().getTasksList())).containsExactly("free");
  }

  @Test
  void aCompletionDoesNotWaitForItsNext() {
    ClaimedTask count = enqueueRoutesBehindAnUrgentTask();
    byte[] sent = board.send(completion(count).setNext(claimOf("move")));

    board.board.beginEntry();
    Reply reply = board.applyInThisEntry(sent);

    assertThat(reply.getCompleted().hasNext()).isTrue();
    assertThat(reply.getCompleted().getNext().getTasksList()).isEmpty();
    assertThat(board.state("count")).isEqualTo(TaskState.COMPLETED);
  }

  @Test
  void aRobotThatWaitsForAKeptAisleGetsItAfterHalfAMinute() {
    hold("pallet");
    board.enqueue("rush", needing("rush", "pallet", "aisle", "dock").setPriority(URGENT));
    board.enqueue("clear", needing("clear", "aisle", "dock"));
    board.enqueue("clear", needing("sweep", "aisle"));

    assertThat(waitToClear()).isEqualTo(Keeping.FIRST_WAIT_MILLIS);
    assertThat(waitToClear()).as("the next one").isZero();
  }

  @Test
  void itDoesSoThoughUrgentTasksComeAndGo() {
    hold("pallet");
    board.enqueue("rush", needing("rush", "pallet", "aisle").setPriority(URGENT));
    board.enqueue("clear", needing("clear", "aisle"));

    while (board.claim(1, "rush", "clear").isEmpty()) {
      assertThat(board.nowMillis).isLessThan(2 * Keeping.FIRST_WAIT_MILLIS);
      String id = "called-off-" + board.nowMillis;
      board.enqueue("rush", needing(id, "pallet", "aisle").setPriority(URGENT));
      board.cancel(id);
      board.pass(500);
    }

    assertThat(board.state("clear")).isEqualTo(TaskState.CLAIMED);
  }

  @Test
  void itDoesSoThoughItClaimsTooSeldomToKeepTheQueueAttended() {
    hold("pallet");
    board.enqueue("rush", needing("rush", "pallet", "aisle").setPriority(URGENT));
    board.enqueue("clear", needing("clear", "aisle"));

    for (int claims = 0; claims < 2; claims++) {
      assertThat(board.claim(1, "rush", "clear")).isEmpty();
      for (int second = 0; second < 25; second++) {
        board.pass(1_000);
      }
    }

    assertThat(ids(board.claim(1, "rush", "clear"))).containsExactly("clear");
  }

  @Test
  void theLastPlaceLapsesThoughTheOthersAreInUse() {
    setCapacity("aisle", 2);
    hold("pallet");
    board.enqueue("rush", needing("rush", "pallet", "aisle").setPriority(URGENT));
    board.enqueue("clear", needing("clear", "aisle"));

    for (int second = 0; board.state("clear") == TaskState.READY; second++) {
      assertThat(second).isLessThan(35);
      board.enqueue("pick", task().setLock("aisle"));
      ClaimedTask pick = claimForAnHour("pick");
      board.claim(1, "rush", "clear");
      board.pass(1_000);
      board.apply(completion(pick));
    }

    assertThat(board.nowMillis).isGreaterThanOrEqualTo(Keeping.FIRST_WAIT_MILLIS);
  }

  @Test
  void routineTasksThatOutlastTheWaitDoNotStarveTheUrgentOne() {
    int routineSeconds = 200;
    List<String> locks = List.of("pallet", "aisle");
    for (int i = 0; i < 50; i++) {
      locks.forEach(lock -> board.enqueue(lock, task().setLock(lock)));
    }
    ClaimedTask[] held = {claimForAnHour("pallet"), claimForAnHour("aisle")};
    int[] endSeconds = {routineSeconds / 2, routineSeconds};
    board.enqueue("rush", needing("rush", "pallet", "aisle").setPriority(URGENT));

    for (int second = 0; board.claim(1, "rush").isEmpty(); second++) {
      assertThat(second).isLessThan(10 * routineSeconds);
      for (int i = 0; i < held.length; i++) {
        if (held[i] != null && second >= endSeconds[i]) {
          board.apply(completion(held[i]));
          held[i] = null;
        }
        if (held[i] == null) {
          Reply reply = board.apply(claimOf(locks.get(i)).setLeaseMs(HOUR_MILLIS));
          held[i] = reply.getClaims().getTasksList().stream().findFirst().orElse(null);
          endSeconds[i] = second + routineSeconds;
        }
      }
      board.pass(1_000);
    }
  }

  @Test
  void noPalletIsKeptForAPickThatIsFarBackInItsAisle() {
    setCapacity("aisle", 3);

    assertOnlyTheFirstPalletsAreKept(LockNeeds.FIRST_IN_LINE, _ -> "aisle");
  }

  @Test
  void norForOneThatIsFarBackInItsQueue() {
    assertOnlyTheFirstPalletsAreKept(LockNeeds.FIRST_OFFERS, i -> "bin-" + i);
  }

  private void assertOnlyTheFirstPalletsAreKept(int kept, IntFunction<String> otherLock) {
    for (int i = 0; i < 2 * kept; i++) {
      board.enqueue(
          "pick", needing("pick-" + i, "pallet-" + i, otherLock.apply(i)).setPriority(URGENT));
    }
    assertThat(ids(board.claim(1, "pick"))).containsExactly("pick-0");
    board.enqueue("count", needing("near", "pallet-" + kept));
    board.enqueue("count", needing("far", "pallet-" + (kept + 1)));

    assertThat(ids(board.claim(1, "count"))).containsExactly("far");
    assertThat(board.claim(1, "count")).isEmpty();
  }

  /** Returns how long it takes until the next clearing is given out, and completes that. */
  private long waitToClear() {
    long beganMillis = board.nowMillis;
    List<ClaimedTask> claimed = board.claim(1, "rush", "clear");
    while (claimed.isEmpty()) {
      assertThat(board.nowMillis).isLessThan(HOUR_MILLIS / 10);
      board.pass(1_000);
      claimed = board.claim(1, "rush", "clear");
    }
    board.apply(completion(claimed.getFirst()));
    return board.nowMillis - beganMillis;
  }

  /** Returns the claim that holds the pallet for which the urgent task waits. */
  private ClaimedTask enqueueRoutesBehindAnUrgentTask() {
    ClaimedTask count = hold("pallet");
    DockRoutes.enqueue(board);
    board.enqueue("move", task("free"));
    return count;
  }

  /** Returns null if every entry has deferred the command. */
  private Reply retryWhileKept(MessageLite.Builder command) {
    byte[] sent = board.send(command);
    Reply reply = null;
    for (int millis = 0;
        reply == null && millis < Keeping.FIRST_WAIT_MILLIS;
        millis += MILLIS_PER_ENTRY) {
      board.pass(MILLIS_PER_ENTRY);
      board.board.beginEntry();
      reply = board.applyInThisEntry(sent);
    }
    return reply;
  }

  private ClaimedTask hold(String lock) {
    board.enqueue("count", needing("count", lock));
    return claimForAnHour("count");
  }

  private ClaimedTask claimForAnHour(String queue) {
    return board.apply(claimOf(queue).setLeaseMs(HOUR_MILLIS)).getClaims().getTasks(0);
  }

  private void setCapacity(String lock, int capacity) {
    board.apply(Configure.newBuilder().setLock(lock).setCapacity(capacity));
  }

  private static NewTask.Builder needing(String id, String... locks) {
    return task(id).addAllLocks(List.of(locks));
  }
}

package io.viewq.state.tasks;

import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.listing;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.ListOrder;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.Update;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task that stays in a state is listed once, whatever happens to it between the pages. */
class MovingLeasesTest {
  private final TestBoard board = new TestBoard(60_000, 64 << 20);

  @ParameterizedTest
  @CsvSource({"0, 3600000", "1, 3600000", "0, 1000", "1, 1000"})
  void aClaimedTaskIsListedOnceWhereverItsLeaseMoves(int extended, long leaseMillis) {
    board.enqueue("pick", task("a"), task("b"));
    ClaimedTask claim = board.claim(2, "pick").get(extended);

    assertThat(listedWhile(listing("pick", CLAIMED), () -> extend(claim, leaseMillis)))
        .containsExactly("a", "b");
  }

  @Test
  void aListingEndsThoughClaimsKeepComing() {
    board.enqueue("pick", task("a"), task("b"), task("c"));
    board.claim(3, "pick");
    Runnable claimTwo =
        () -> {
          board.enqueue("pick", task(), task());
          board.claim(2, "pick");
        };

    assertThat(listedWhile(listing("pick", CLAIMED), claimTwo)).containsExactly("a", "b", "c");
  }

  @Test
  void theOrderOfLeasesIsGivenOnRequestAndItsCursorsOnlyThen() {
    board.enqueue("pick", task("a"), task("b"));
    extend(board.claim(2, "pick").getLast(), 1_000);
    ListTasks.Builder byLease = listing("pick", CLAIMED).setOrder(ListOrder.DUE).setLimit(1);
    String leaseCursor = board.read(byLease).getTasks().getNext();
    String tokenCursor = board.read(byLease.clone().clearOrder()).getTasks().getNext();

    assertThat(listedWhile(byLease.clone(), () -> {})).containsExactly("b", "a");
    Failure refusal = board.read(listing("pick", CLAIMED).setAfter(leaseCursor)).getFailure();
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(refusal.getMessage()).contains("order=due");
    assertThat(board.read(byLease.setAfter(tokenCursor)).getFailure().getCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void theOtherStatesHaveRanksThatNoCommandMoves() {
    board.apply(Configure.newBuilder().setQueue("pick").setMaxAttempts(1));
    board.enqueue("pick", task("dead-1"), task("dead-2"), task("late-1"), task("late-2"));
    board.claim(2, "pick").forEach(claim -> board.apply(TestBoard.requeueOf(claim)));
    board.apply(claimOf("pick").setMax(2).setLeaseMs(1));
    board.enqueue("pick", task("soon-1").setDelayMs(50_000), task("soon-2").setDelayMs(60_000));
    board.pass(10);
    Runnable changes =
        () -> {
          board.cancel("late-1");
          board.apply(Update.newBuilder().setTask("soon-1").setPriority(board.nowMillis));
          board.apply(Update.newBuilder().setTask("soon-2").setPriority(-board.nowMillis));
          board.pass(1_000);
        };

    assertThat(listedWhile(listing("pick", OVERDUE), changes)).containsExactly("late-1", "late-2");
    assertThat(listedWhile(listing("pick", DELAYED), changes)).containsExactly("soon-1", "soon-2");
    assertThat(listedWhile(listing("pick", DEAD), changes)).containsExactly("dead-1", "dead-2");
  }

  @Test
  void theFirstPageHasAQueuesFewClaimsHoweverManyOlderTasksAreHeld() {
    hold("pick", 3 * Listing.MOST_OVERDUE, 1);
    hold("lift", 2 * Listing.MOST_ENTRIES, 60_000);
    hold("pick", 500, 60_000);
    board.pass(10);

    assertThat(board.read(listing("pick", CLAIMED)).getTasks().getTasksCount()).isEqualTo(100);
  }

  @Test
  void aPageOfManyClaimsDoesBoundedWorkAmongOverdueTasksAndThoseOfOtherQueues() {
    hold("pick", 3 * Listing.MOST_OVERDUE, 1);
    hold("lift", 2 * Listing.MOST_ENTRIES, 60_000);
    hold("pick", Listing.MOST_ENTRIES + 1, 60_000);
    board.pass(10);
    ListTasks.Builder request = listing("pick", CLAIMED).setLimit(1_000);
    List<TaskInfo> listed = new ArrayList<>();
    TaskPage page;
    do {
      board.restart();
      board.store.resetCounts();
      page = board.read(request).getTasks();
      assertThat(board.store.gets)
          .isLessThan(Listing.MOST_OVERDUE + 1_000 + Listing.MOST_ENTRIES / 32);
      listed.addAll(page.getTasksList());
      request.setAfter(page.getNext());
      board.enqueue("pick", task());
      board.take("pick");
    } while (page.hasNext());

    assertThat(listed)
        .allMatch(task -> task.getState() == CLAIMED)
        .doesNotHaveDuplicates()
        .hasSize(16_500);
  }

  private void hold(String queue, int tasks, long leaseMillis) {
    for (int held = 0; held < tasks; held += 500) {
      board.enqueue(queue, Collections.nCopies(500, task()).toArray(NewTask.Builder[]::new));
      board.apply(claimOf(queue).setMax(500).setLeaseMs(leaseMillis));
    }
  }

  private void extend(ClaimedTask claim, long leaseMillis) {
    board.apply(
        Extend.newBuilder()
            .setTask(claim.getId())
            .setToken(claim.getToken())
            .setLeaseMs(leaseMillis));
  }

  /** Reads one task a page, and ten pages at most. */
  private List<String> listedWhile(ListTasks.Builder request, Runnable betweenPages) {
    List<String> ids = new ArrayList<>();
    for (int pages = 0; pages < 10; pages++) {
      TaskPage page = board.read(request.setLimit(1)).getTasks();
      page.getTasksList().forEach(task -> ids.add(task.getId()));
      if (!page.hasNext()) {
        break;
      }
      request.setAfter(page.getNext());
      betweenPages.run();
    }
    return ids;
  }
}

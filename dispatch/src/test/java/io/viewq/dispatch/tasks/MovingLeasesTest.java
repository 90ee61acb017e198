package io.viewq.dispatch.tasks;

import static io.viewq.dispatch.tasks.TestBoard.listing;
import static io.viewq.dispatch.tasks.TestBoard.task;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two tasks are held throughout a listing, whose pages go by the ends of their leases. */
class MovingLeasesTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  void eachIsListedOnceIfItsLeaseKeepsItsPlace() {
    assertThat(listedAround(1, 3_600_000)).containsExactly("a", "b");
  }

  @ExpectedToFail(value = "it moves ahead of the cursor", withExceptions = AssertionError.class)
  @Test
  void orIfItIsExtendedAfterItWasListed() {
    assertThat(listedAround(0, 3_600_000)).containsExactly("a", "b");
  }

  @ExpectedToFail(value = "it moves behind the cursor", withExceptions = AssertionError.class)
  @Test
  void orIfItIsShortenedBeforeItIsListed() {
    assertThat(listedAround(1, 1_000)).containsExactly("a", "b");
  }

  private List<String> listedAround(int extended, long leaseMillis) {
    board.enqueue("pick", task("a"), task("b"));
    ClaimedTask claim = board.claim(2, "pick").get(extended);
    TaskPage first = board.read(listing("pick", CLAIMED).setLimit(1)).getTasks();
    board.apply(
        Extend.newBuilder()
            .setTask(claim.getId())
            .setToken(claim.getToken())
            .setLeaseMs(leaseMillis));
    TaskPage rest = board.read(listing("pick", CLAIMED).setAfter(first.getNext())).getTasks();
    return Stream.of(first, rest)
        .flatMap(page -> page.getTasksList().stream())
        .map(TaskInfo::getId)
        .toList();
  }
}

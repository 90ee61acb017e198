package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SearchTest {
  private static final long PAST_THE_LEASE_MILLIS = 301_000;

  private final TestBoard board = new TestBoard(60_000, 256 << 20);

  @Test
  void aLockNamesTheTaskWithWhichItIsHeld() {
    board.enqueue("pick", task("first").setLock("pallet"), task("second").setLock("pallet"));
    assertThat(pallet().hasTask()).isFalse();

    ClaimedTask claim = board.take("pick");
    board.restart();
    assertThat(pallet().getTask().getId()).isEqualTo("first");
    assertThat(pallet().getTask().getHolder()).isEqualTo("robot");

    board.apply(completion(claim));
    assertThat(pallet().hasTask()).isFalse();
  }

  @Test
  void tasksAreFoundOnlyWhileTheyAreOverdueOrDead() {
    ClaimedTask late = claimIn("a");
    board.apply(Configure.newBuilder().setQueue("pick").setMaxAttempts(1));
    assertThat(find(Sought.OVERDUE_TASKS, "")).isEmpty();

    board.pass(PAST_THE_LEASE_MILLIS);
    assertThat(find(Sought.OVERDUE_TASKS, "")).containsExactly("a");

    board.apply(requeueOf(late));
    assertThat(find(Sought.OVERDUE_TASKS, "")).isEmpty();
    assertThat(find(Sought.DEAD_TASKS, "")).containsExactly("a");

    board.apply(Release.newBuilder().setTask(late.getId()));
    assertThat(find(Sought.DEAD_TASKS, "")).isEmpty();
  }

  @Test
  void aPrefixOfAnyLengthFindsExactlyItsZones() {
    List<String> zones =
        List.of(
            "wh", "wh0", "wh07-freezer-aisle-1", "wh07-freezer-aisle-2", "wh08", "wi", "Ω", "Ωx");
    zones.reversed().forEach(this::claimIn);
    board.pass(PAST_THE_LEASE_MILLIS);
    board.restart();

    for (String zone : zones) {
      for (int length = 0; length <= zone.length(); length++) {
        String prefix = zone.substring(0, length);
        List<String> expected = zones.stream().filter(it -> it.startsWith(prefix)).toList();
        assertThat(find(Sought.ALL_QUEUES, prefix)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(find(Sought.OVERDUE_TASKS, prefix))
            .containsExactlyInAnyOrderElementsOf(expected);
      }
    }
  }

  @Test
  void aSearchReadsLittleMoreThanItReturns() {
    for (int i = 0; i < 5_000; i++) {
      claimIn("zone-" + i);
    }
    board.pass(PAST_THE_LEASE_MILLIS);
    board.restart();
    long getsBefore = board.store.gets;

    assertThat(find(Sought.OVERDUE_TASKS, "zone-4321")).containsExactly("zone-4321");
    assertThat(board.store.gets - getsBefore).isLessThan(10);
  }

  @Test
  void anotherSearchsCursorIsRefused() {
    claimIn("a");
    claimIn("b");
    Search.Builder search = Search.newBuilder().setSought(Sought.ALL_QUEUES).setLimit(1);
    search.setAfter(board.read(search).getFound().getNext()).setSought(Sought.DEAD_TASKS);

    assertThat(board.read(search).getFailure().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  private LockInfo pallet() {
    return board.read(GetLock.newBuilder().setLock("pallet")).getLock();
  }

  private ClaimedTask claimIn(String zone) {
    board.zone = zone;
    board.enqueue("pick", task());
    return board.take("pick");
  }

  /** Returns the zone of everything that is found, in pages of two. */
  private List<String> find(Sought sought, String prefix) {
    List<String> zones = new ArrayList<>();
    for (Found page : board.search(sought, prefix, 2)) {
      page.getQueuesList().forEach(queue -> zones.add(queue.getZone()));
      page.getTasksList().forEach(task -> zones.add(task.getZone()));
    }
    return zones;
  }
}

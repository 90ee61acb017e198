package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Counts what each operation asks of the store, with an empty cache and a backlog behind one full
 * aisle. {@code -Dviewq.backlog=N} sets the large backlog.
 */
class AisleCostTest {
  private static final int SMALL_BACKLOG = 200;
  private static final int LARGE_BACKLOG = Integer.getInteger("viewq.backlog", 10_000);
  private static final int ROOM = 3;

  /** A large backlog makes each of the indexes that an operation uses two levels deeper. */
  private static final int ACCESSES_FOR_DEPTH = 40;

  enum Shape {
    ONLY_THE_AISLE,
    A_PALLET_EACH,
    SHARED_PALLETS,
    A_PALLET_AND_A_DOCK_THAT_MORE_TASKS_WANT,
    THE_SAME_AFTER_A_DELAY;

    NewTask.Builder taskAt(int i) {
      return task()
          .setDelayMs(this == THE_SAME_AFTER_A_DELAY ? 10 : 0)
          .addAllLocks(
              switch (this) {
                case ONLY_THE_AISLE -> List.of("aisle");
                case A_PALLET_EACH -> List.of("pallet-" + i, "aisle");
                case SHARED_PALLETS -> List.of("pallet-" + i / 20, "aisle");
                case A_PALLET_AND_A_DOCK_THAT_MORE_TASKS_WANT, THE_SAME_AFTER_A_DELAY ->
                    List.of("pallet-" + i, "aisle", "dock");
              });
    }
  }

  @ParameterizedTest
  @EnumSource
  void noOperationGrowsWithTheBacklogBehindAnAisle(Shape shape) {
    List<Long> small = new Floor(shape, SMALL_BACKLOG).costs;
    List<Long> large = new Floor(shape, LARGE_BACKLOG).costs;

    for (int i = 0; i < small.size(); i++) {
      assertThat(large.get(i)).as("operation %d", i).isLessThan(small.get(i) + ACCESSES_FOR_DEPTH);
    }
  }

  private static final class Floor {
    final List<Long> costs = new ArrayList<>();
    private final TestBoard board = new TestBoard(60_000, 64 << 20);

    Floor(Shape shape, int backlog) {
      board.apply(capacity("aisle", ROOM));
      board.apply(capacity("dock", 100));
      for (int i = 0; i < 20; i++) {
        board.enqueue("elsewhere", task().addLocks("dock").addLocks("lift"));
      }
      for (int first = 0; first < backlog; first += 100) {
        board.enqueue(
            "pick",
            IntStream.range(first, first + 100)
                .mapToObj(shape::taskAt)
                .toArray(NewTask.Builder[]::new));
      }
      board.pass(20);
      board.enqueue("pick", task("free").addLocks("other pallet").addLocks("dock"));
      List<ClaimedTask> held = board.claim(ROOM, "pick");

      assertThat(measure(claimOf("pick")).getClaims().getTasks(0).getId()).isEqualTo("free");
      assertThat(measure(claimOf("pick")).getClaims().getTasksCount()).isZero();
      measure(completion(held.get(0)));
      assertThat(measure(claimOf("pick")).getClaims().getTasksCount()).isOne();
      Reply next = measure(completion(held.get(1)).setNext(claimOf("pick")));
      assertThat(next.getCompleted().getNext().getTasksCount()).isOne();
      measure(capacity("aisle", ROOM + 2));
      assertThat(measure(claimOf("pick").setMax(9)).getClaims().getTasksCount()).isEqualTo(2);
      measure(capacity("aisle", 0));
    }

    private Reply measure(MessageLite.Builder command) {
      board.restart();
      board.store.resetCounts();
      board.board.beginEntry();
      Reply reply = board.applyInThisEntry(board.send(command));
      assertThat(reply).as("the reply in its first entry").isNotNull();
      costs.add((long) board.store.gets);
      return reply;
    }

    private static Configure.Builder capacity(String lock, int capacity) {
      return Configure.newBuilder().setLock(lock).setCapacity(capacity);
    }
  }
}

package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.rows.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Holds {@link EarlierSteps} to its promise on single orders whose steps are added, completed and
 * cancelled slowly and at random. {@code -Dviewq.modelSeeds=N} runs more seeds.
 */
class RandomOrdersTest {
  private static final long KEEP_MILLIS = 10_000;

  @Test
  void everyStepBehindAnUnfinishedOneIsRememberedAndLaterLeavesNothing() {
    LongStream seeds = new Random(0).longs(Long.getLong("viewq.modelSeeds", 1_000));
    seeds.forEach(seed -> new Order(seed).run());
  }

  private static final class Order {
    private final long seed;
    private final Random random;
    private final TestBoard board;

    /** What each task that is still remembered was told to wait for. */
    private final Map<String, Set<String>> steps = new TreeMap<>();

    private int created;

    Order(long seed) {
      this.seed = seed;
      this.random = new Random(seed);
      this.board =
          random.nextBoolean()
              ? new TestBoard(KEEP_MILLIS, 100_000)
              : new TestBoard(KEEP_MILLIS, new EntryLimits(8, 8, /* workPerZone= */ 4), 100_000);
    }

    void run() {
      enqueue(4);
      for (int i = 0; i < 40 && !steps.isEmpty(); i++) {
        switch (random.nextInt(10)) {
          case 0 -> enqueue(2);
          case 1 -> addAfter(anyId(), anyId());
          case 2 -> board.cancel(anyId());
          case 3, 4, 5 -> completeAReadyOne();
          case 6 -> board.restart();
          case 7 -> board.nowMillis += random.nextLong(KEEP_MILLIS * 3 / 4); // The timers are late.
          default -> board.pass(random.nextLong(KEEP_MILLIS * 3 / 4));
        }
        checkWhatIsForgotten();
      }
      steps.keySet().forEach(board::cancel);
      for (int i = 0; i < 30; i++) {
        board.pass(KEEP_MILLIS / 10);
      }
      assertThat(steps.keySet()).as("seed %d", seed).noneMatch(this::isRemembered);
      assertThat(board.board.tables().finished().alarms.first()).as("seed %d", seed).isNull();
      board.restart();
      assertThat(board.store.contents(Table.ARCHIVE)).as("seed %d", seed).isEmpty();
    }

    private void enqueue(int count) {
      NewTask.Builder[] tasks = new NewTask.Builder[count];
      for (int i = 0; i < count; i++) {
        Set<String> after = new TreeSet<>();
        for (int n = steps.isEmpty() ? 0 : 1 + random.nextInt(2); n > 0; n--) {
          after.add(anyId());
        }
        tasks[i] = task("t" + created++).addAllAfter(after);
        if (!after.isEmpty() && random.nextInt(3) > 0) {
          tasks[i].setOnCancelled(OnCancelled.CONTINUE);
        }
        steps.put(tasks[i].getId(), after);
      }
      assertThat(board.enqueue("q", tasks)).hasSize(count);
    }

    private void addAfter(String id, String step) {
      if (!id.equals(step)
          && !board.apply(Update.newBuilder().setTask(id).addAddAfter(step)).hasFailure()) {
        steps.get(id).add(step);
      }
    }

    private void completeAReadyOne() {
      List<String> ready =
          steps.keySet().stream().filter(id -> board.state(id) == TaskState.READY).toList();
      if (!ready.isEmpty()) {
        String id = ready.get(random.nextInt(ready.size()));
        Reply claim = board.apply(ClaimTask.newBuilder().setTask(id));
        board.apply(completion(claim.getClaims().getTasks(0)));
      }
    }

    private void checkWhatIsForgotten() {
      Set<String> forgotten = new HashSet<>(steps.keySet());
      forgotten.removeIf(this::isRemembered);
      assertThat(stepsOfUnfinished()).as("seed %d", seed).noneMatch(forgotten::contains);
      steps.keySet().removeAll(forgotten);
      steps.values().forEach(ids -> ids.removeAll(forgotten));
    }

    private Set<String> stepsOfUnfinished() {
      Set<String> found = new HashSet<>(BoardAudit.check(board).keySet());
      for (Deque<String> left = new ArrayDeque<>(found); !left.isEmpty(); ) {
        steps.get(left.remove()).stream().filter(found::add).forEach(left::add);
      }
      return found;
    }

    private boolean isRemembered(String id) {
      return board.lookUp(id).hasTask();
    }

    private String anyId() {
      return List.copyOf(steps.keySet()).get(random.nextInt(steps.size()));
    }
  }
}

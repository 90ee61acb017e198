package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.rows.Table;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Converts one of two equal boards. {@link ModelTest} does so with short queues of every kind. */
class ConversionTest {
  private static final int TASKS = 3_000;
  private static final List<String> QUEUES = List.of("pick", "lift");

  private final Random random = new Random(1);
  private final TestBoard unchanged = new TestBoard(60_000, Long.MAX_VALUE);
  private final TestBoard converted = new TestBoard(60_000, Long.MAX_VALUE);

  /** Three in ten have a lock, and some share it with their neighbours. */
  @BeforeEach
  void storeABacklogInRows() {
    for (int first = 0; first < TASKS; first += 10) {
      Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(QUEUES.get(random.nextInt(2)));
      int priority = random.nextInt(3);
      for (int i = first; i < first + 10; i++) {
        NewTask.Builder task = task("old-" + i).setPriority(priority);
        enqueue.addTasks(i % 10 < 3 ? task.setLock("pallet-" + i / (2 + first % 4)) : task);
      }
      apply(enqueue);
    }
    converted.markForConversion();
  }

  @Test
  void nearlyAllRowsGoAndClaimsThenReadLittle() {
    assertThat(converted.convert(Integer.MAX_VALUE)).isEqualTo(TASKS);

    assertThat(TaskBoard.needsConversion(converted.store, 60_000)).isFalse();
    assertThat(converted.store.contents(Table.ROWS)).hasSizeLessThan(20);
    converted.store.resetCounts();
    drain();
    assertThat(converted.store.gets).isLessThan(TASKS / 10);
  }

  @Test
  void theGroupMayServeBetweenAnyTwoSteps() {
    for (int round = 0; TaskBoard.needsConversion(converted.store, 60_000); round++) {
      converted.convert(1);
      Enqueue.Builder batch = Enqueue.newBuilder().setQueue(QUEUES.get(round % 2));
      for (int i = 0; i < 500; i++) {
        batch.addTasks(task().setPriority(i % 3));
      }
      apply(round < 4 ? batch : TestBoard.claimOf("pick"));
      for (int i = 0; i < 40; i++) {
        apply(
            Update.newBuilder()
                .setTask("old-" + random.nextInt(TASKS))
                .setPriority(random.nextInt(3))
                .setQueue(QUEUES.get(random.nextInt(2))));
      }
    }

    for (String queue : QUEUES) {
      assertThat(converted.list(queue, TaskState.READY, 97))
          .isEqualTo(unchanged.list(queue, TaskState.READY, 97));
    }
    drain();
  }

  private void drain() {
    List<ClaimedTask> claimed;
    do {
      claimed = apply(TestBoard.claimOf("pick", "lift").setMax(7)).getClaims().getTasksList();
      claimed.forEach(task -> apply(completion(task)));
    } while (!claimed.isEmpty());
  }

  private Reply apply(MessageLite.Builder command) {
    Reply reply = converted.apply(command);
    assertThat(reply).isEqualTo(unchanged.apply(command));
    return reply;
  }
}

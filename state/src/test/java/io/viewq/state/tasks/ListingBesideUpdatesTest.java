package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Ready tasks get other priorities between the pages of a listing. */
class ListingBesideUpdatesTest {
  private static final int TASKS = 60;

  private final ListTasks.Builder listing = TestBoard.listing("q", TaskState.READY);

  static IntStream seeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachTaskThatStaysIsListedOnce(int seed) {
    Random random = new Random(seed);
    TestBoard board = new TestBoard(60_000, new EntryLimits(8, 8, 8), seed % 2 << 20);
    Set<String> staying = new HashSet<>();
    for (int i = 0; i < TASKS; i++) {
      var task = task("t" + i).setTag("w" + random.nextInt(3)).setPriority(random.nextInt(3));
      task.setDelayMs(random.nextInt(4) / 3);
      board.enqueue("q", random.nextBoolean() ? task : task.setLock("l" + random.nextInt(9)));
      staying.add("t" + i);
    }
    board.pass(10);

    List<String> listed = new ArrayList<>();
    for (int page = 0; page == 0 || listing.hasAfter(); page++) {
      assertThat(page).isLessThan(10 * TASKS);
      Reply reply = board.read(listing.setLimit(1 + random.nextInt(9)));
      assertThat(reply.hasTasks()).isTrue();
      assertThat(reply.getTasks().getTasksCount()).isLessThanOrEqualTo(listing.getLimit());
      reply.getTasks().getTasksList().forEach(task -> listed.add(task.getId()));
      listing.clearAfter();
      if (reply.getTasks().hasNext()) {
        listing.setAfter(reply.getTasks().getNext());
      }
      for (int change = random.nextInt(5); change > 0; change--) {
        Update.Builder update = Update.newBuilder().setPriority(random.nextInt(5) - 1);
        switch (random.nextInt(7)) {
          case 0 ->
              board.apply(update.setWhere(Where.newBuilder().setTag("w" + random.nextInt(3))));
          case 1 -> board.runTimers();
          case 2 -> board.claim(1, "q").forEach(task -> staying.remove(task.getId()));
          case 3 -> board.enqueue("q", task("new" + page + "-" + change).setTag("w0"));
          case 4 -> board.restart();
          default -> board.apply(update.setTask("t" + random.nextInt(TASKS)));
        }
      }
    }
    assertThat(listed).containsAll(staying).doesNotHaveDuplicates();
  }

  @Test
  void aReaderThatIsTooFarBehindIsToldSoUnlessNoTaskHasStayed() {
    TestBoard board = new TestBoard(60_000, 1 << 20);
    board.enqueue("q", task("a"), task("b"));
    listing.setAfter(board.read(listing.setLimit(1)).getTasks().getNext());
    for (int i = 0; i < FormerPlaces.KEPT_AT_LEAST + 2 * FormerPlaces.KEPT_PER_TASK; i++) {
      board.apply(Update.newBuilder().setTask("b").setPriority(i % 3 - 1));
    }
    assertThat(board.read(listing).getTasks().getTasks(0).getId()).isEqualTo("b");

    board.apply(Update.newBuilder().setTask("b").setPriority(0));
    assertThat(board.read(listing).getFailure().getMessage()).contains("Begin again");

    board.claim(2, "q");
    assertThat(board.read(listing).hasTasks()).isTrue();
    Tables tables = board.board.tables();
    long queue = tables.queues().get(Keys.queue(board.zone, "q")).number;
    assertThat(tables.indexes().isEmpty(Keys.formerPlaces(queue))).isTrue();
  }
}

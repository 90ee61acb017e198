package io.viewq.dispatch.tasks;

import static io.viewq.dispatch.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Enqueue;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ImportLabelsTest {
  private static final long KEEP_MILLIS = 100_000;

  private final TestBoard board = new TestBoard(KEEP_MILLIS, 20_000);

  @Test
  void aLabelIsRefusedIfAnyOfItsLayoutsIsNew() {
    assertThat(isRefused(labelled(1, 5L))).isFalse();
    assertThat(isRefused(labelled(1, 7L).addTasks(task("a")))).isFalse();
    board.restart();

    assertThat(isRefused(labelled(1, 8L).addTasks(task("b")))).isTrue();
    assertThat(board.queue("pick").getReady()).isOne();
    assertThat(isRefused(labelled(1, 7L, 8L))).isTrue();
    assertThat(isRefused(labelled(1, 7L))).isFalse();
    assertThat(isRefused(labelled(2, 8L))).isFalse();
    assertThat(isRefused(labelled(1, 8L).setQueue("pack"))).isFalse();
  }

  @Test
  void aLabelOutlivesItsTasksAndIsForgottenWithTheQueue() {
    board.apply(labelled(1, 7L).addTasks(task("a")));
    TaskQueue queue = board.board.tables().queues().peek(board.zone, "pick");
    board.cancel("a");
    board.pass(KEEP_MILLIS - 1);
    board.restart();
    assertThat(isRefused(labelled(1, 8L))).isTrue();

    board.pass(KEEP_MILLIS);
    board.restart();

    ImportLabels labels = board.board.tables().queues().labels;
    assertThat(labels.hadOtherLayouts(queue, new Instruction.Add.Label(1, List.of(8L)))).isFalse();
  }

  @Test
  void theOldestLabelsGiveWay() {
    LongStream.rangeClosed(0, ImportLabels.MOST_USES_PER_QUEUE)
        .forEach(label -> board.apply(labelled(label, 7L).addTasks(task("a"))));

    assertThat(isRefused(labelled(0, 8L))).isFalse();
    assertThat(isRefused(labelled(1, 8L))).isTrue();
  }

  @Test
  void aLabelGivesWayWithAllItsLayouts() {
    board.apply(labelled(0, 7L, 8L).addTasks(task("a")));
    LongStream.range(1, ImportLabels.MOST_USES_PER_QUEUE)
        .forEach(label -> board.apply(labelled(label, 7L).addTasks(task("a"))));

    assertThat(isRefused(labelled(0, 7L, 8L))).isFalse();
    assertThat(isRefused(labelled(0, 8L))).isFalse();
  }

  private static Enqueue.Builder labelled(long label, Long... layouts) {
    return Enqueue.newBuilder().setQueue("pick").setLabel(label).addAllLayouts(List.of(layouts));
  }

  private boolean isRefused(Enqueue.Builder enqueue) {
    return board.apply(enqueue).getEnqueued().getOtherLayouts();
  }
}

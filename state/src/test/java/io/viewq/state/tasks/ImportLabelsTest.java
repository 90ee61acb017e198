package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.LabelInfo;
import io.viewq.protocol.wire.Update;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ImportLabelsTest {
  private static final long KEEP_MILLIS = 100_000;

  private final TestBoard board = new TestBoard(KEEP_MILLIS, 20_000);

  @Test
  void aLabelCountsEachOfItsIdsOnce() {
    board.apply(labelled(label(1, 7), "a", "b"));
    board.cancel("a");
    board.restart();

    board.apply(labelled(label(1, 7).addOwnIds(3), "a", "b", "c", "own").setReopenCancelled(true));

    assertThat(board.queue("pick").getReady()).isEqualTo(4);
    assertThat(read(1)).isEqualTo(LabelInfo.newBuilder().setTasks(3).setFile(7).build());
    assertThat(read(2).getTasks()).isZero();
  }

  @Test
  void aFileIsStoppedOnceAnotherHasAddedTasksSinceItsCheck() {
    assertThat(isStopped(label(1, 7), "a")).isFalse();
    assertThat(isStopped(label(1, 8), "b")).isTrue();
    assertThat(isStopped(label(1, 8).setTasksSeen(1), "a")).isFalse();
    assertThat(isStopped(label(1, 7), "c")).isFalse();

    assertThat(isStopped(label(1, 8).setTasksSeen(2), "d")).isFalse();

    assertThat(isStopped(label(1, 7), "e")).isTrue();
    assertThat(board.queue("pick").getReady()).isEqualTo(3);
  }

  @Test
  void queuesDoNotShareALabel() {
    board.apply(labelled(label(1, 7), "a"));
    board.apply(labelled(label(2, 7), "b").setQueue("pack"));

    board.apply(labelled(label(1, 8), "c").setQueue("pack"));

    assertThat(board.queue("pack").getReady()).isEqualTo(2);
    assertThat(read(1).getTasks()).isOne();
  }

  @Test
  void aLabelOutlivesItsTasksAndIsForgottenWithTheQueue() {
    board.apply(labelled(label(1, 7), "a"));
    TaskQueue queue = board.board.tables().queues().peek(board.zone, "pick");
    board.cancel("a");
    board.pass(KEEP_MILLIS - 1);
    board.restart();
    assertThat(read(1).getTasks()).isOne();

    board.pass(KEEP_MILLIS);
    board.restart();

    assertThat(board.board.tables().queues().labels.describe(queue, 1).getTasks()).isZero();
  }

  @Test
  void aLabelOutlivesItsTasksInOtherQueuesToo() {
    board.apply(labelled(label(1, 7), "a"));
    board.apply(Update.newBuilder().setTask("a").setQueue("rush"));
    board.pass(3 * KEEP_MILLIS);
    board.restart();
    assertThat(read(1).getFile()).isEqualTo(7);

    board.cancel("a");
    board.pass(2 * KEEP_MILLIS);

    assertThat(read(1).getTasks()).isZero();
  }

  @Test
  void theOldestLabelsGiveWay() {
    LongStream.rangeClosed(0, ImportLabels.MOST_LABELS_PER_QUEUE)
        .forEach(name -> board.apply(labelled(label(name, 7), "t" + name)));

    assertThat(read(0).getTasks()).isZero();
    assertThat(read(1).getTasks()).isOne();
  }

  private static Label.Builder label(long name, long file) {
    return Label.newBuilder().setName(name).setFile(file);
  }

  private static Enqueue.Builder labelled(Label.Builder label, String... ids) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("pick").setLabel(label);
    List.of(ids).forEach(id -> enqueue.addTasks(task(id)));
    return enqueue;
  }

  private boolean isStopped(Label.Builder label, String id) {
    return board.apply(labelled(label, id)).getEnqueued().getLabelChanged();
  }

  private LabelInfo read(long name) {
    return board.read(GetQueue.newBuilder().setQueue("pick").setLabel(name)).getQueue().getLabel();
  }
}

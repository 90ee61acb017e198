package io.viewq.state.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.Where;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What it takes to find the oldest waits of deep queues in which each priority has its own run. */
class ManyPrioritiesTest {
  private static final int PRIORITIES = OldestWaits.MOST_PRIORITIES;
  private static final int QUEUES = 2 * OldestWaits.STEPS_PER_READ / PRIORITIES;

  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  void aQueueIsDescribedWithoutReadingEachRun() {
    fill("q", PRIORITIES);
    board.pass(70);
    board.restart();
    board.store.resetCounts();

    QueueInfo queue = board.queue("q");

    assertThat(queue.getOldestReadyMs()).isEqualTo(70);
    assertThat(queue.getOldestReadyIsBound()).isFalse();
    assertThat(board.store.gets).isLessThan(PRIORITIES / 4);
  }

  @Test
  void aPageAndAListStopAtTheirShareOfPriorities() {
    IntStream.range(0, QUEUES).forEach(i -> fill("q" + i, PRIORITIES));
    board.pass(70);

    assertThat(board.read(ListQueues.newBuilder()).getQueues().getQueuesList())
        .hasSize(QUEUES)
        .filteredOn(QueueInfo::hasOldestReadyMs)
        .hasSizeBetween(1, QUEUES / 2);

    List<QueueInfo> all = new ArrayList<>();
    Search.Builder search = Search.newBuilder().setSought(Sought.ALL_QUEUES).setLimit(1_000);
    Found page;
    do {
      page = board.read(search).getFound();
      assertThat(page.getQueuesList()).hasSizeBetween(1, QUEUES / 2);
      all.addAll(page.getQueuesList());
      search.setAfter(page.getNext());
    } while (page.hasNext());
    assertThat(all).hasSize(QUEUES).allMatch(queue -> queue.getOldestReadyMs() == 70);
  }

  @Test
  void aWaitThatMayBeTooShortSaysSo() {
    fill("wide", PRIORITIES + 1);
    fill("recalled", 2);
    board.applyInThisEntry(
        board.send(Cancel.newBuilder().setWhere(Where.newBuilder().setQueue("recalled"))));
    board.enqueue("recalled", TestBoard.task());

    assertThat(board.queue("wide").getOldestReadyIsBound()).isTrue();
    assertThat(board.queue("recalled").getOldestReadyIsBound()).isTrue();
  }

  private void fill(String queue, int priorities) {
    board.enqueue(
        queue,
        IntStream.range(0, 600)
            .mapToObj(i -> TestBoard.task().setPriority(i % priorities))
            .toArray(NewTask.Builder[]::new));
  }
}

package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Release;
import io.viewq.state.zones.SplitCounters;
import io.viewq.state.zones.SplitHistory;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Totals that are counted while the tasks change must come out as if counted at the end. */
class ZoneTotalsTest {
  private static final int QUEUES = 1_000;
  private static final SplitHistory SPLITS =
      new SplitHistory(
          ZoneSet.ALL.with(new ZoneSplit(1, new ZoneChoice(List.of("gone"), 0), false, 0)),
          SplitCounters.NONE.withChild(new SplitCounters.Point(0, 0, 0)));

  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  void changesOnEitherSideOfTheCursorCountOnce() {
    for (String zone : List.of("gone", "kept")) {
      board.zone = zone;
      for (int i = 0; i < QUEUES; i++) {
        board.enqueue("q" + i, task(idOf(i)));
        board.apply(TestBoard.requeueOf(board.claim(1, "q" + i).getFirst()).setDead(true));
      }
    }
    long bytesPerTask = board.store.finishingBytes / (2 * QUEUES);

    board.board.noteSplits(SPLITS);
    int ended = 0;
    for (; board.board.isCounting(); board.board.countSome()) {
      for (int i : List.of(ended, QUEUES - 1 - ended)) {
        board.zone = "kept";
        board.apply(Release.newBuilder().setTask(idOf(i)));
        board.zone = "gone";
        board.apply(Cancel.newBuilder().setTask(idOf(i)));
      }
      ended++;
    }

    assertThat(ended).as("the slices after the first").isGreaterThan(3);
    assertThat(board.board.stranded()).isEqualTo(new Stranded(0, QUEUES - 2 * ended));
    assertThat(board.store.finishingBytes).isEqualTo(QUEUES * bytesPerTask);
  }

  private static String idOf(int number) {
    return "t" + (QUEUES + number);
  }
}

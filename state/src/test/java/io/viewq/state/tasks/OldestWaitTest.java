package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A queue's oldest wait goes on while group time stands still. */
class OldestWaitTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  void aDelayThatEndedBeforeAnOutageCountsItThroughManyShorterOnes() {
    for (int outage = 0; outage < 40; outage++) {
      board.enqueue("q" + outage, task().setDelayMs(9));
      board.pass(10);
      board.board.noteDowntime(20_000 + outage);
    }
    board.restart();
    board.board.wallClock().set(TestBoard.WALL_MILLIS + 20_039, board.nowMillis);
    assertThat(board.queue("q0").getOldestReadyMs()).isEqualTo(20_039 + 390);
    assertThat(board.queue("q39").getOldestReadyMs()).isOne();
  }

  @Test
  void aRestoredGroupAsksForTheTimeAtOnce() {
    board.enqueue("plain", task());
    board.enqueue("delayed", task().setDelayMs(9));
    board.pass(10);
    board.board.wallClock().forget();
    assertThat(board.board.nextTimerMillis()).isZero();

    board.board.wallClock().set(TestBoard.WALL_MILLIS + 600_000, board.nowMillis);

    assertThat(board.board.nextTimerMillis()).isPositive();
    assertThat(board.queue("plain").getOldestReadyMs()).isEqualTo(600_010);
    assertThat(board.queue("delayed").getOldestReadyMs()).isEqualTo(600_000);
  }
}

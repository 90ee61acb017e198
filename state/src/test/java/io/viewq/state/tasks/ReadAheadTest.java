package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.rows.CountingStore;
import org.junit.jupiter.api.Test;

/** Which tasks the store hears of before a claim reads them. */
class ReadAheadTest {
  private static final int BACKLOG = 2_000;

  private final TestBoard board = new TestBoard(60_000, 16 << 20);
  private final CountingStore store = board.store;

  @Test
  void aColdQueueIsAnnouncedOnceToItsEnd() {
    enqueueColdBacklog();
    claim(10);
    store.resetCounts();
    claim(BACKLOG - 10);

    assertThat(store.unannouncedGets).as("index pages alone").isLessThan(BACKLOG / 40);
    assertThat(store.prefetches).isLessThanOrEqualTo(BACKLOG - 10);
  }

  @Test
  void aQueueThatIsSeldomClaimedFromFetchesLittle() {
    enqueueColdBacklog();
    claim(1);
    assertThat(store.prefetches).isZero();
    claim(4);
    assertThat(store.prefetches).isBetween(1L, 8L);
  }

  private void enqueueColdBacklog() {
    for (int i = 0; i < BACKLOG; i++) {
      board.enqueue("pick", task());
    }
    board.restart();
  }

  private void claim(int tasks) {
    for (int i = 0; i < tasks; i++) {
      board.take("pick");
    }
  }
}

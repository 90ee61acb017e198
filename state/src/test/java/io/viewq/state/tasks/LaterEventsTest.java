package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.NewTask;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LaterEventsTest {
  private static final long KEEP_MILLIS = 64_000;

  private final TestBoard board = new TestBoard(KEEP_MILLIS, 8 << 20);
  private long position;

  @Test
  void eachPositionIsFollowedByJustTheLaterEventsInPagesOfAnySize() {
    assertThat(after(0, 1)).isEmpty();
    // Some positions have a part of a block, and others several blocks.
    List.of(1, 255, 1, 600, 3, 256, 40).forEach(this::enqueue);
    List<Event> all = after(0, Integer.MAX_VALUE);
    assertThat(all).hasSize(1_156);

    for (long passed : LongStream.rangeClosed(0, position).toArray()) {
      for (int pageEvents : List.of(1, 100, 256)) {
        assertThat(after(passed, pageEvents))
            .isEqualTo(all.stream().filter(it -> it.getPosition() > passed).toList());
      }
    }
  }

  @Test
  void itSaysIfLaterEventsMayHaveExpired() {
    enqueue(300);
    assertThat(board.board.laterEvents().hasAllAfter(0)).isTrue();
    board.pass(KEEP_MILLIS / 2);
    enqueue(5);
    long kept = after(0, 1_000).getLast().getPosition();

    board.pass(KEEP_MILLIS * 3 / 4);
    assertThat(after(0, 1_000)).hasSize(5);
    assertThat(board.board.laterEvents().hasAllAfter(0)).isFalse();
    assertThat(board.board.laterEvents().hasAllAfter(kept)).isTrue();

    board.pass(KEEP_MILLIS);
    assertThat(after(0, 1_000)).isEmpty();
    assertThat(board.board.laterEvents().hasAllAfter(0)).isFalse();
  }

  @Test
  void eventsThatExpiredUpToAPositionLeaveNoDoubtAboutLaterOnes() {
    enqueue(300);
    board.pass(2 * KEEP_MILLIS);
    assertThat(board.board.laterEvents().hasAllAfter(position)).isTrue();
    assertThat(board.board.laterEvents().hasAllAfter(position - 1)).isFalse();

    enqueue(1);
    assertThat(board.board.laterEvents().hasAllAfter(position - 1)).isTrue();
  }

  private void enqueue(int tasks) {
    board.board.notePosition(++position);
    board.enqueue(
        "pick", IntStream.range(0, tasks).mapToObj(_ -> task()).toArray(NewTask.Builder[]::new));
  }

  private List<Event> after(long passed, int pageEvents) {
    List<Event> events = new ArrayList<>();
    long from = 0;
    do {
      from =
          board
              .board
              .laterEvents()
              .read(passed, from, event -> events.add(event) && events.size() % pageEvents != 0);
    } while (from != 0);
    return events;
  }
}

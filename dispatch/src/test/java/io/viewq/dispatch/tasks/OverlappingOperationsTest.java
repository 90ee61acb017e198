package io.viewq.dispatch.tasks;

import static io.viewq.dispatch.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OverlappingOperationsTest {
  @Test
  @ExpectedToFail("One that overlaps a running one is not recorded, so it has no place in line")
  void aSecondUpdateTakesEffectAfterTheFirstThoughItsCallerHasGone() {
    TestBoard board = new TestBoard(1_000, new EntryLimits(8, 8, 8), 1 << 20);
    for (int i = 0; i < 20; i++) {
      board.enqueue("q", task("t" + i));
    }
    for (int priority = 1; priority <= 2; priority++) {
      Where.Builder all = Where.newBuilder().setQueue("q");
      board.board.beginEntry();
      board.applyInThisEntry(board.send(Update.newBuilder().setWhere(all).setPriority(priority)));
    }
    board.pass(0);
    assertThat(board.lookUp("t19").getTask().getPriority()).isEqualTo(2);
  }
}

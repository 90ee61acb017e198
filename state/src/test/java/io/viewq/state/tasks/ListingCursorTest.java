package io.viewq.state.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.TaskState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingCursorTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  void itShowsNoClaimToken() {
    board.board.skipTokensTo(1_000_000);
    board.enqueue("q", TestBoard.task("a"), TestBoard.task("b"));
    List<String> tokens =
        board.claim(2, "q").stream().map(it -> Long.toHexString(it.getToken())).toList();

    assertThat(
            board.read(TestBoard.listing("q", TaskState.CLAIMED).setLimit(1)).getTasks().getNext())
        .doesNotContain(tokens);
  }
}

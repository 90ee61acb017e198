package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaveInQuarantineTest {
  private static final List<String> QUEUES = List.of("pick", "pack", "ship");
  private static final int LEASE_MILLIS = 1_000;

  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  void aWaveCountsNoHeldTaskAsOverdue() {
    for (String queue : QUEUES) {
      board.enqueue(queue, task(queue).setTag("noon"));
      board.apply(claimOf(queue).setLeaseMs(LEASE_MILLIS));
    }
    board.beginEra(1);

    board.pass(2 * LEASE_MILLIS);

    assertThat(QUEUES).map(board::state).containsOnly(TaskState.CLAIMED);
    TagInfo wave = board.read(GetTag.newBuilder().setTag("noon")).getTag();
    assertThat(wave.getClaimed()).isEqualTo(3);
    assertThat(wave.getOverdue()).isZero();
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlicedWriteBackTest extends GroupScenario {
  private final List<Checkpoint> written = new ArrayList<>();

  @BeforeEach
  void takeOneSliceOfMany() {
    for (int task = 0; task < 2_000; task++) {
      a.send(manager.enqueue("t" + task));
    }
    b.dispatcher.writeBackInSlices(written::add);
    b.dispatcher.drain();
    assertThat(written).isEmpty();
  }

  @Test
  void itStoresWhatWasAppliedBetweenItsSlices() {
    Request claim = robot.claim();
    Client client = b.send(claim);

    assertThat(written)
        .extracting(Checkpoint::position)
        .containsExactly(client.result().getPosition());
    b.restart();
    assertThat(b.send(claim).result().getReplayed()).isTrue();
    assertThat(b.send(robot.completeAndClaim(client.tasks().getFirst())).taskIds())
        .containsExactly("t1");
  }

  @Test
  void aCrashBetweenSlicesLeavesNoneOfThemInTheStore() {
    b.restart();

    assertThat(b.store.checkpoint()).isEqualTo(Checkpoint.ORIGIN);
    assertThat(b.send(robot.claim()).taskIds()).containsExactly("t0");
  }

  @Test
  void aReplicaThatDepartsWritesNothingAndStillTellsItsHost() {
    b.dispatcher.depart();
    b.dispatcher.drain();

    assertThat(written).containsExactly(Checkpoint.ORIGIN);
  }
}

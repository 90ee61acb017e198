package io.viewq.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CrowdedLogTest {
  @Test
  void entriesThatAReplicaHasNoRoomForSlowNobody() throws IOException {
    Machine machine = new Machine(1);
    machine.start();
    for (int entry = 0; entry < 18; entry++) {
      machine.append(0, 10_000);
      machine.checkpoint(0, /* wantedIndex= */ 1);
    }
    machine.settle();
    assertThat(machine.log().isCrowded()).isTrue();

    machine.log().forgoReprieveIn(Set.of(1));
    machine.settle();
    assertThat(machine.log().isCrowded()).isTrue();

    machine.log().forgoReprieveIn(Set.of(0));
    machine.settle();
    assertThat(machine.log().isCrowded()).isFalse();
    assertThat(machine.log().journal(0).firstIndex()).as("they are still kept").isEqualTo(2);
  }
}

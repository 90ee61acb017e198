package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Where;
import io.viewq.state.Device;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingForAJobTest extends GroupScenario {
  @Test
  void aClaimThatClearsItsOwnWayIsNotSlowed() {
    b.send(
        manager.enqueue(IntStream.range(0, 1_000).mapToObj(i -> "t" + i).toArray(String[]::new)));
    a.sending = false;
    Where.Builder all = Where.newBuilder().setQueue(Device.QUEUE);
    b.send(Device.edit(manager.claim(), it -> it.setCancel(Cancel.newBuilder().setWhere(all))));
    b.send(robot.enqueue("spared"));

    Client claim = b.send(robot.claim());
    group.pass(500);

    assertThat(claim.isWaiting()).isFalse();
    assertThat(claim.taskIds()).containsExactly("spared");
  }

  @Test
  void aCallIsNotLoggedAgainWhileTheJobHasNotMoved() {
    b.send(
        manager.enqueue(IntStream.range(0, 1_000).mapToObj(i -> "t" + i).toArray(String[]::new)));
    Cancel all = Cancel.newBuilder().setWhere(Where.newBuilder().setQueue(Device.QUEUE)).build();
    Request recall = Device.edit(manager.claim(), it -> it.setCancel(all));
    a.sending = false;
    b.send(recall);
    b.sending = false;
    int entries = group.logSize();

    b.send(Device.edit(manager.enqueue("next"), it -> it.setAfter(recall.getWrite().getSeq())));
    for (int roundTrip = 0; roundTrip < 100; roundTrip++) {
      b.sendOutbox();
      group.settle();
    }

    assertThat(group.logSize() - entries).isLessThanOrEqualTo(2);
  }
}

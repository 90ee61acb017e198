package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import org.junit.jupiter.api.Test;

class SlowReadsTest extends GroupScenario {
  private static final Request COUNT =
      Request.newBuilder()
          .setZone(Device.ZONE)
          .setGetTag(GetTag.newBuilder().setTag("wave"))
          .build();

  @Test
  void aSlowCountLeavesAsMuchTimeToOtherRequestsBeforeTheNext() {
    b.store.onGet =
        () -> {
          b.store.onGet = () -> {};
          group.stall(300);
        };
    Client first = b.submit(COUNT);
    Client second = b.send(COUNT);

    assertThat(first.result().hasTag()).isTrue();
    assertThat(b.send(robot.claim()).tasks()).isEmpty();
    assertThat(second.isWaiting()).isTrue();
    group.pass(300 + Dispatcher.TICK_MILLIS);
    assertThat(second.result().hasTag()).isTrue();
  }
}

package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import org.junit.jupiter.api.Test;

class QueueWaitsTest extends GroupScenario {
  @Test
  void everyQueueOfALongListHasItsOldestWait() {
    for (int queue = 0; queue < 1_250; queue++) {
      a.send(manager.enqueue("q" + queue, Device.task("t" + queue)));
    }
    group.leap(7_000);

    Reply reply =
        b.send(
                Request.newBuilder()
                    .setZone(Device.ZONE)
                    .setListQueues(ListQueues.getDefaultInstance())
                    .build())
            .result();

    assertThat(reply.getQueues().getQueuesList())
        .hasSize(1_250)
        .allMatch(queue -> queue.getOldestReadyMs() == 7_000);
  }
}

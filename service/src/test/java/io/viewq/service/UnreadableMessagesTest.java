package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Device;
import io.viewq.state.LogMessage;
import io.viewq.state.LogMessage.Kind;
import io.viewq.state.RequestTiming;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreadableMessagesTest extends GroupScenario {
  @Test
  void everyReplicaSkipsThemAndGoesOn() {
    byte[] valid =
        new LogMessage(Kind.REQUEST, -1, RequestTiming.NONE, 0, Device.open("w")).encode();
    byte[] ofUnknownKind = valid.clone();
    ofUnknownKind[1] = 99;
    Request noCommand = Request.newBuilder().setWrite(Write.newBuilder().setSeq(1)).build();
    List<byte[]> unreadable =
        List.of(
            Arrays.copyOf(valid, 1),
            Arrays.copyOf(valid, valid.length - 1),
            ofUnknownKind,
            new LogMessage(Kind.REQUEST, -1, RequestTiming.NONE, 0, Device.getTask("t")).encode(),
            new LogMessage(Kind.PROBE, -1, RequestTiming.NONE, 0, noCommand).encode());
    int before = group.logSize();
    unreadable.forEach(b::multicast);
    group.settle();

    assertThat(group.logSize()).isEqualTo(before + unreadable.size());
    c.send(manager.enqueue("t")).result();
    assertThat(stateOf("t")).isEqualTo(TaskState.READY);
  }
}

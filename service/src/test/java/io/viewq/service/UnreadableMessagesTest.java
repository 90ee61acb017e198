package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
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
    // A cancel is logged as a Write that has only that field. This one has a session in its place.
    Write.Builder write =
        Write.newBuilder().setSession("s").setSeq(1).setCancel(Cancel.newBuilder().setTask("t"));
    Request cancel = Request.newBuilder().setZone("z").setWrite(write).build();
    byte[] noCommand = new LogMessage(Kind.PROBE, -1, RequestTiming.NONE, 0, cancel).encode();
    noCommand[noCommand.length - 5] = Write.SESSION_FIELD_NUMBER << 3 | 2;
    List<byte[]> unreadable =
        List.of(
            Arrays.copyOf(valid, 1),
            Arrays.copyOf(valid, valid.length - 1),
            ofUnknownKind,
            new LogMessage(Kind.REQUEST, -1, RequestTiming.NONE, 0, Device.getTask("t")).encode(),
            noCommand);
    int before = group.logSize();
    unreadable.forEach(b::multicast);
    group.settle();

    assertThat(group.logSize()).isEqualTo(before + unreadable.size());
    c.send(manager.enqueue("t")).result();
    assertThat(stateOf("t")).isEqualTo(TaskState.READY);
  }
}

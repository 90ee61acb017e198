package io.viewq.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.http.TaskLine;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.zones.SurrenderedTask;
import org.junit.jupiter.api.Test;

class ImportLinesTest {
  @Test
  void aBlockedTaskIsReadAsItWasEnqueuedButThatAReplysIdBecomesLegal() throws Exception {
    ByteString payload = ByteString.copyFromUtf8("[1.10]");
    NewTask terms = NewTask.newBuilder().setReplyTo("done").setDelayMs(5).build();
    TaskInfo info =
        TaskInfo.newBuilder()
            .setQueue("pick")
            .setState(TaskState.BLOCKED)
            .setId("t")
            .setPayload(payload)
            .setPriority(-2)
            .setLock("pallet")
            .setTag("wave")
            .addWaitingFor("reply\u0001s")
            .build();

    String line = new String(ImportLines.of(new SurrenderedTask("dock", info, terms)), UTF_8);

    TaskLine read = TaskLine.read(line);
    assertThat(
            read.task()
                .setPriority(Long.parseLong(read.priority()))
                .setDelayMs(Long.parseLong(read.delayMs()))
                .build())
        .isEqualTo(
            terms.toBuilder()
                .setId("t")
                .setPayload(payload)
                .setPriority(-2)
                .setLock("pallet")
                .setTag("wave")
                .addAfter("reply~s")
                .build());
  }
}

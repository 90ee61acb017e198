package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.log.Bundle;
import io.viewq.group.message.Message.Submit;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member submits a message in a format that the others do not know. */
final class UnknownFormatScenariosTest extends DeviceStory {
  @Test
  void itIsNeverOrdered() {
    Interception original = story.intercept(packets().of(Submit.class));
    Call call = manager.enqueue(B, "t");
    Submit real = (Submit) story.awaitSent("B submits", packets().of(Submit.class)).message();
    Bundle bundle =
        Bundle.of(B, real.bundle().sender(), real.bundle().number(), List.of(new byte[40]), 40);
    long logged = story.syncedIndex(A);

    story.inject(
        new Packet(B, A, 0, new Submit(real.epoch(), real.viewId(), real.inherited(), bundle)));
    story.runFor(Duration.ofMillis(100));
    assertThat(story.syncedIndex(A)).isEqualTo(logged);

    original.release();
    story.await(call);
    assertThat(story.stateOf("t", A)).isEqualTo(TaskState.READY);
    story.finish();
  }
}

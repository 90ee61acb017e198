package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One message takes longer on the wire than any of the protocol's waits. */
final class SlowLinkScenariosTest extends DeviceStory {
  private static final int LARGE_BYTES = 24 << 10;

  /** The large entry then takes three seconds. */
  private static final int BYTES_PER_SECOND = LARGE_BYTES / 3;

  @Test
  void aLargeEntryChangesNoViewAndIsSubmittedOnce() {
    int viewsBefore = story.views().size();
    story.limitBandwidth(BYTES_PER_SECOND);

    story.send(manager.prepare(largeEnqueue()), B);
    story.runFor(Duration.ofSeconds(15));

    assertThat(story.stateOf("large", C)).isEqualTo(TaskState.READY);
    assertThat(story.views().subList(viewsBefore, story.views().size())).isEmpty();
    assertThat(story.sent(packets().of(Message.Submit.class)))
        .filteredOn(SlowLinkScenariosTest::isLarge)
        .hasSize(1);
    story.finish();
  }

  @Test
  void aFlushFetchesALargeEntry() {
    Interception appends = story.intercept(packets().to(B).of(Message.Append.class));
    succeed(manager, A, largeEnqueue());
    story.limitBandwidth(BYTES_PER_SECOND);

    story.favour(B);
    story.crash(A);
    appends.lift();
    story.runUntil("a view is delivered", () -> !causes().isEmpty());

    assertThat(story.sent(packets().of(Message.Fetched.class))).hasSize(1);
    assertThat(story.views().getLast().sequencer()).isEqualTo(B);
    story.finish();
  }

  @Test
  void eachChunkOfASnapshotTravelsOnce() {
    succeed(manager, A, largeEnqueue());
    outgrowTheLog();
    story.wipe(C);
    story.limitBandwidth(BYTES_PER_SECOND);

    story.start(C);
    story.awaitView(ALL);

    assertThat(story.sent(packets().of(Message.Chunk.class)))
        .anyMatch(SlowLinkScenariosTest::isLarge)
        .extracting(packet -> ((Message.Chunk) packet.message()).chunk())
        .doesNotHaveDuplicates();
    story.finish();
  }

  private static Write.Builder largeEnqueue() {
    ByteString payload = ByteString.copyFromUtf8('"' + "x".repeat(LARGE_BYTES) + '"');
    return Verbs.enqueue(Queues.PICK, Verbs.task("large").setPayload(payload));
  }

  private static boolean isLarge(Packet packet) {
    return packet.message().encode().length > LARGE_BYTES;
  }
}

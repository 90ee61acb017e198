package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.message.Message.Chunk;
import io.viewq.group.message.Message.ChunkRequest;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A message arrives after its sender or receiver has forgotten what it was about. */
final class LateMessageScenariosTest extends DeviceStory {
  @Test
  void aLateFirstRequestDoesNotMixTwoSnapshots() {
    outgrowTheLog();
    List<Packet> firstChunks = watch(packets().of(Chunk.class, it -> it.chunk() == 0));
    Interception answer = story.intercept(packets().of(Chunk.class));
    story.wipe(C);
    story.start(C);
    story.runUntil("the donor answers", answer::hasCaught);
    Interception repeated =
        story.intercept(packets().of(ChunkRequest.class, it -> it.chunk() == 0));
    Interception later = story.intercept(packets().of(ChunkRequest.class, it -> it.chunk() > 0));
    story.runUntil("C asks again", repeated::hasCaught);
    answer.release();
    story.runUntil("C has the checkpoint", later::hasCaught);

    NodeId donor = firstChunks.getFirst().from();
    story.crash(donor);
    story.start(donor);
    enqueue(A, "after the checkpoint");
    story.runFor(ofMillis(200));
    repeated.release();
    story.runFor(ofMillis(50));
    later.lift();

    List<Chunk> sent = firstChunks.stream().map(it -> (Chunk) it.message()).toList();
    assertThat(sent.stream().map(Chunk::transfer).distinct()).hasSize(1);
    assertThat(sent.stream().map(Chunk::snapshot).distinct()).hasSize(2);
    story.finish();
  }
}

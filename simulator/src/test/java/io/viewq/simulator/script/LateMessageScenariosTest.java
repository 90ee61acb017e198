package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofMillis;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message.Append;
import io.viewq.group.message.Message.Chunk;
import io.viewq.group.message.Message.ChunkRequest;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.Message.Wedge;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A message arrives after its sender or receiver has forgotten what it was about. */
final class LateMessageScenariosTest extends DeviceStory {
  @Test
  void aLateProbeFromTheSequencersEarlierLifeIsOutlived() {
    AtomicBoolean holding = new AtomicBoolean();
    Predicate<Packet> probes = packets().from(B).to(C).of(Probe.class, Probe::asks);
    Interception late = story.intercept(probes.and(_ -> holding.get()));
    Interception deaf = story.favour(B);
    Interception unheard = story.intercept(packets().from(B));
    story.crash(A);
    for (int flushes = 0; flushes < 4; flushes++) {
      story.awaitSent(
          "B gives up a flush", packets().from(B).of(Probe.class, Probe::lacksSequencer));
      story.awaitSent("B tries another", packets().from(B).of(Wedge.class));
    }
    holding.set(true);
    Packet probe = story.awaitSent("B probes", probes);
    story.wipe(B);
    late.lift();
    deaf.lift();
    unheard.lift();

    story.start(A, B);
    story.awaitView(ALL);
    story.runUntil("A leads again", () -> story.sequencer().equals(Optional.of(A)));
    story.crash(A);
    story.runUntil("B leads", () -> story.sequencer().equals(Optional.of(B)) && story.isReady(C));
    Epoch forgotten = ((Probe) probe.message()).report().promised();
    assertThat(forgotten.isAfter(story.views().getLast().epoch())).isTrue();

    late.release();
    story.runUntil("C takes B to have resigned", () -> !story.isReady(C));
    story.runFor(ofMillis(500));
    assertThat(story.isReady(C)).isTrue();
    story.finish();
  }

  @Test
  void aLateCopyOfTheLogsBeginningStopsNoFollowerThatHasForgottenIt() {
    story.crash(C);
    story.wipe(C);
    story.start(C);
    Packet beginning =
        story.awaitSent(
            "C is sent the first entry",
            packets()
                .to(C)
                .of(Append.class, it -> it.previous().index() == 0 && !it.entries().isEmpty()));
    story.awaitView(ALL);
    for (int i = 0; i < Checkpoint.VIEWS_KEPT; i++) {
      story.crash(C);
      story.wipe(C);
      story.start(C);
      story.runUntil("C is admitted in a further view", () -> story.isReady(C));
    }
    story.crash(C);
    story.wipe(C);
    outgrowTheLog();
    story.start(C);
    story.runUntil("C is ready", () -> story.isReady(C));
    assertThat(snapshotsInstalledOn(C)).isNotEmpty();

    story.inject(beginning);

    enqueue(C, "x");
    story.finish();
  }

  @Test
  void aLateFirstRequestOfAnOldTransferDoesNotEndThePresentOne() {
    outgrowTheLog();
    List<Packet> requests = watch(packets().of(ChunkRequest.class));
    Interception old = story.intercept(packets().of(ChunkRequest.class));
    story.wipe(C);
    story.start(C);
    story.runUntil(
        "C has tried every follower in vain",
        () -> requests.stream().map(Packet::to).distinct().count() == 3);
    old.lift();
    Map<NodeId, Packet> oneToEach =
        requests.stream().collect(toMap(Packet::to, it -> it, (first, _) -> first, TreeMap::new));
    story.crash(C);
    story.start(C);
    Packet second =
        story.awaitSent("a copy runs", packets().of(Chunk.class, it -> it.chunk() == 2));

    oneToEach.values().forEach(story::inject);
    story.runFor(ofMillis(900));
    long present = ((Chunk) second.message()).transfer();
    assertThat(oneToEach).containsKey(second.from());
    assertThat(story.sent(packets().of(Chunk.class, it -> it.bytes() == null)))
        .extracting(last -> ((Chunk) last.message()).transfer())
        .containsOnly(present);
    assertThat(snapshotsInstalledOn(C)).hasSize(1);
    story.finish();
  }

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

package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.Reply;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** C has lost its disk, and copies a snapshot over a slow link while the group goes on. */
final class TransferScenariosTest extends DeviceStory {
  private static final Duration CHUNK_GAP = Duration.ofMillis(200);

  private List<Packet> chunks;
  private Duration nextChunkAt = Duration.ZERO;

  @BeforeEach
  void slowTheLink() {
    outgrowTheLog();
    story.intercept(packet -> packet.message() instanceof Message.Chunk && !isChunkDue());
    chunks = watch(packet -> packet.message() instanceof Message.Chunk);
  }

  @Test
  void aLateCallForASnapshotStartsNoSecondTransfer() {
    outgrowTheLog();
    story.wipe(C);
    story.start(C);
    Packet call = story.awaitSent("C is told to copy", packets().of(Message.NeedsSnapshot.class));
    story.awaitView(ALL);
    List<Packet> requests = watch(packets().of(Message.ChunkRequest.class));

    story.inject(call);
    story.runFor(Duration.ofSeconds(1));

    assertThat(requests).isEmpty();
    story.finish();
  }

  @Test
  void aSnapshotIsNotTornBetweenTasksAndResults() {
    List<Call> claims = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      enqueue(A, "t" + i);
    }
    story.wipe(C);
    for (int i = 0; i < 50; i++) {
      if (i == 10) {
        story.start(C);
      }
      claims.add(robot.claim(B));
      story.runFor(Duration.ofMillis(5));
    }
    story.awaitView(ALL);

    long snapshotPosition = snapshotsInstalledOn(C).getFirst().position();
    assertThat(claims)
        .extracting(claim -> claim.decision().reply().getPosition())
        .contains(snapshotPosition, snapshotPosition + 1);
    for (Call claim : claims) {
      Reply replay = story.resend(claim, C);
      assertThat(replay.getReplayed()).isTrue();
      assertThat(replay.getClaims()).isEqualTo(claim.decision().reply().getClaims());
    }
    assertThat(queue(Queues.PICK, C).getReady()).isEqualTo(10);
    story.finish();
  }

  @Test
  void aTransferEndsAlthoughTheLogTurnsOverFasterThanItIsCopied() {
    beginTransfer();

    fill(A, (int) (2 * LogLimits.TINY.softBytes() / KIBIBYTE));
    story.runFor(Duration.ofSeconds(2));

    assertItEndsAfter(1);
  }

  @Test
  void viewChangesDoNotRestartATransfer() {
    beginTransfer();

    for (int flushes = 0; flushes < 2; flushes++) {
      NodeId sequencer = story.sequencer().orElseThrow();
      Interception appends =
          story.intercept(
              it -> it.from().equals(sequencer) && it.message() instanceof Message.Append);
      story.runUntil(
          "another is the sequencer", () -> !story.sequencer().orElse(sequencer).equals(sequencer));
      appends.lift();
      fill(E, 50);
    }

    assertThat(causes()).hasSizeGreaterThan(1).containsOnly(View.Cause.FAILOVER);
    assertItEndsAfter(1);
  }

  @Test
  void theLogIsKeptForAReceiverThatIsSilentForAMoment() {
    beginTransfer();
    fill(A, (int) (2 * LogLimits.TINY.softBytes() / KIBIBYTE));

    Interception answers =
        story.intercept(it -> it.from().equals(C) && it.message() instanceof Message.Mismatch);
    story.runFor(Duration.ofSeconds(2));
    answers.lift();

    assertItEndsAfter(1);
  }

  @Test
  void aNewSequencerKeepsTheLogUntilTheReceiverHasAnswered() {
    beginTransfer();
    fill(A, (int) (2 * LogLimits.TINY.softBytes() / KIBIBYTE));

    Interception answers =
        story.intercept(it -> it.from().equals(C) && it.message() instanceof Message.Mismatch);
    story.crash(A);
    story.runFor(Duration.ofMillis(700));
    answers.lift();
    story.start(A);

    assertItEndsAfter(1);
  }

  @Test
  void theDonorKeepsItsSnapshotWhileTheReceiverWritesSlowly() {
    beginTransfer();

    stallTheReceiverFor(Duration.ofSeconds(15));

    assertItEndsAfter(1);
  }

  @Test
  void aTransferThatHasTakenLongWaitsLongerForItsDonor() {
    beginTransfer();
    stallTheReceiverFor(Duration.ofSeconds(8));

    Interception silence = story.intercept(it -> it.message() instanceof Message.Chunk);
    story.runFor(Duration.ofSeconds(7));
    silence.lift();

    assertItEndsAfter(1);
  }

  @Test
  void aTransferOutlivesItsDonor() {
    beginTransfer();
    NodeId donor = chunks.getFirst().from();

    story.crash(donor);
    story.runUntil("another node donates", () -> !chunks.getLast().from().equals(donor));

    assertItEndsAfter(2);
  }

  private void beginTransfer() {
    story.wipe(C);
    story.start(C);
    story.runUntil("the transfer is under way", () -> chunks.size() == 3);
  }

  private void stallTheReceiverFor(Duration time) {
    story.node(C).setDiskStalled(true);
    story.runFor(time);
    story.node(C).setDiskStalled(false);
  }

  private void assertItEndsAfter(int attempts) {
    assertThat(snapshotsInstalledOn(C)).as("the transfer is still under way").isEmpty();
    story.runUntil("C is ready", () -> story.isReady(C));

    assertThat(snapshotsInstalledOn(C)).hasSize(1);
    assertThat(chunks.stream().map(it -> ((Message.Chunk) it.message()).transfer()).distinct())
        .hasSize(attempts);
    story.finish();
  }

  private boolean isChunkDue() {
    boolean due = story.now().compareTo(nextChunkAt) >= 0;
    if (due) {
      nextChunkAt = story.now().plus(CHUNK_GAP);
    }
    return due;
  }
}

package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.message.Message;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One message takes longer on the wire than any of the protocol's waits. These stories hold whether
 * it travels in slices or whole.
 */
abstract class SlowLinkStory extends DeviceStory {
  static final int LARGE_BYTES = 24 << 10;

  /** The large entry then takes three seconds. */
  static final int BYTES_PER_SECOND = LARGE_BYTES / 3;

  /** The rate of a link that is busy rather than broken, scaled down as the messages are. */
  static final int MUCH_BYTES_PER_SECOND = 32 << 10;

  SlowLinkStory(Setup setup) {
    super(setup);
  }

  /** A node that has just started is not judged. */
  final void settle() {
    story.runFor(Duration.ofSeconds(5));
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
        .anyMatch(SlowLinkStory::isLarge)
        .extracting(packet -> ((Message.Chunk) packet.message()).chunk())
        .doesNotHaveDuplicates();
    story.finish();
  }

  @Test
  void aSequencerWhoseLargePacketsAreLostIsReplacedAndTriedEverMoreSeldom() {
    settle();
    story.limitSize(A, LARGE_BYTES / 4);

    for (int i = 0; i < 60; i++) {
      story.send(manager.prepare(Verbs.enqueue(Queues.PICK, taskOf("t" + i, LARGE_BYTES / 3))), B);
      story.runFor(Duration.ofSeconds(2));
      assertThat(story.stateOf("t" + i, C)).isEqualTo(TaskState.READY);
    }

    assertThat(causes()).filteredOn(View.Cause.FAILOVER::equals).hasSize(3);
    assertThat(story.sequencer()).contains(B);
    story.finish();
  }

  @Test
  void aSequencerWhoseLinksAreBehindOnlyBecauseTheyCarryMuchKeepsItsRole() {
    settle();
    int viewsBefore = story.views().size();
    story.limitBandwidth(MUCH_BYTES_PER_SECOND);

    for (int i = 0; i < 16; i++) {
      story.send(manager.prepare(Verbs.enqueue(Queues.PICK, largeTask("t" + i))), A);
      story.runFor(Duration.ofMillis(700));
    }

    assertThat(story.views()).hasSize(viewsBefore);
    story.finish();
  }

  @Test
  void whatASequencerSendsDoesNotExcuseItsSlowIntake() {
    settle();
    List<NodeId> followers = List.of(B, C, D, E);
    story.limitBandwidth(A, MUCH_BYTES_PER_SECOND);
    followers.forEach(follower -> story.limitBandwidth(follower, A, BYTES_PER_SECOND));

    for (int i = 0; i < 12; i++) {
      for (NodeId follower : followers) {
        NewTask.Builder task = taskOf(follower + "t" + i, LARGE_BYTES / 4);
        story.send(manager.prepare(Verbs.enqueue(Queues.PICK, task)), follower);
      }
      story.runFor(Duration.ofMillis(700));
    }

    assertThat(story.sequencer()).contains(B);
    story.finish();
  }

  @Test
  void aSequencerWhoseSlowIntakeStarvesOneFollowerIsReplaced() {
    starveWhileOthersAreALittleLate(E, List.of(C, D));

    assertThat(story.sequencer()).get().isNotEqualTo(A);
    story.finish();
  }

  @Test
  void aSlowFollowerAndOneThatIsALittleLateChangeNoSequencer() {
    settle();
    starveWhileOthersAreALittleLate(E, List.of(D));

    assertThat(causes()).doesNotContain(View.Cause.FAILOVER);
    story.finish();
  }

  @Test
  void aSequencerWithASlowIntakeStaysIfTheMajorityNeedsIt() {
    story.crash(B, D);

    starveWhileOthersAreALittleLate(E, List.of(C));

    assertThat(causes()).doesNotContain(View.Cause.FAILOVER);
    story.finish();
  }

  @KnownIssue("the sequencer resigns, though the majority needs its links whoever leads")
  @Test
  void aSettledSequencerWithASlowIntakeIsReplacedThoughTheMajorityNeedsIt() {
    settle();
    story.crash(B, D);

    starveWhileOthersAreALittleLate(E, List.of(C));

    assertThat(causes()).contains(View.Cause.FAILOVER);
    story.finish();
  }

  @ParameterizedTest
  @CsvSource({"3", "6", "12", "30"})
  void aNetworkThatIsSlowForAllChangesNoSequencer(int secondsOnTheWire) {
    settle();
    story.limitBandwidth(BYTES_PER_SECOND);

    Operation enqueue = manager.prepare(enqueueOf(secondsOnTheWire));
    for (int tries = 0; tries < 4; tries++) {
      story.send(enqueue, story.sequencer().orElseThrow());
      story.runFor(Duration.ofSeconds(3L * secondsOnTheWire));
    }

    assertThat(story.stateOf("large", C)).isEqualTo(TaskState.READY);
    assertThat(causes()).doesNotContain(View.Cause.FAILOVER);
    story.finish();
  }

  @Test
  void aSlowFollowerAndHiccupsOfTheOthersChangeNoSequencer() {
    settle();
    starve(E, List.of(C, D), BYTES_PER_SECOND / 100);

    assertThat(causes()).doesNotContain(View.Cause.FAILOVER);
    story.finish();
  }

  /** For eight seconds, on the way to the sequencer. The others' messages take 0.3 s. */
  private void starveWhileOthersAreALittleLate(NodeId starved, List<NodeId> others) {
    starve(starved, others, 3 * BYTES_PER_SECOND / 10);
  }

  private void starve(NodeId starved, List<NodeId> others, int othersBytes) {
    story.limitBandwidth(starved, A, BYTES_PER_SECOND);
    others.forEach(other -> story.limitBandwidth(other, A, BYTES_PER_SECOND));
    story.send(manager.prepare(enqueueOf(12)), starved);
    for (int i = 0; i < 8; i++) {
      for (NodeId other : others) {
        NewTask.Builder task = taskOf(other + "t" + i, othersBytes);
        story.send(manager.prepare(Verbs.enqueue(Queues.PICK, task)), other);
      }
      story.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void oneSlowFollowerChangesNoSequencer() {
    settle();
    story.limitBandwidth(B, BYTES_PER_SECOND);

    story.send(manager.prepare(enqueueOf(12)), B);
    story.runFor(Duration.ofSeconds(15));

    assertThat(causes()).doesNotContain(View.Cause.FAILOVER);
    story.finish();
  }

  static Write.Builder largeEnqueue() {
    return enqueueOf(3);
  }

  /** Its first task is called "large". */
  static Write.Builder enqueueOf(int secondsOnTheWire) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(Queues.PICK);
    for (int i = 0; i < secondsOnTheWire * BYTES_PER_SECOND / LARGE_BYTES; i++) {
      enqueue.addTasks(largeTask(i == 0 ? "large" : "large" + i));
    }
    return Write.newBuilder().setEnqueue(enqueue);
  }

  static NewTask.Builder largeTask(String id) {
    return taskOf(id, LARGE_BYTES);
  }

  private static NewTask.Builder taskOf(String id, int bytes) {
    return Verbs.task(id, bytes);
  }

  static boolean isLarge(Packet packet) {
    return packet.message().encode().length > LARGE_BYTES;
  }
}

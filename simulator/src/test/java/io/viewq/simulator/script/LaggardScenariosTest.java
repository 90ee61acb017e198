package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that is behind, or slow, holds up no group that can do without it. */
final class LaggardScenariosTest {
  private static final NodeId[] ALL = {A, B, C, D, E};

  @Test
  void aReplicaThatIsBehindLeavesTheFailoverToAnother() {
    Scenario story = Scenario.ofFive();
    Interception toB = withhold(story, B);
    story.runFor(ofSeconds(2));
    story.await(story.openSession("device").enqueue(A, "x"));
    story.runFor(ofMillis(100));

    story.crash(A);
    story.runUntil("another takes over", () -> story.sequencer().isPresent());

    assertThat(story.sequencer()).contains(C);
    toB.lift();
    story.finish();
  }

  @Test
  void aColdStartDoesNotWaitForAFifthReplicaToCatchUp() {
    Scenario story = Scenario.ofFive();
    Interception toE = withhold(story, E);
    story.await(story.openSession("device").enqueue(A, "x"));

    story.reboot(ALL);
    story.start(ALL);
    awaitReady(story, A, B, C, D);

    assertThat(story.views()).anyMatch(view -> view.cause() == View.Cause.COLD_START);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
    toE.lift();
    story.finish();
  }

  /** With A goes the sequencer, and the view of the next one waits for E. */
  @ParameterizedTest
  @CsvSource({"1, 2, 0", "1, 2, 1", "1, 2, 20", "2, 4, 0", "2, 4, 1", "2, 4, 20"})
  void twoRebootedReplicasStandInForAVoterThatIsBehind(int first, int second, int downSeconds) {
    Scenario story = Scenario.ofFive();
    Interception toE = withhold(story, E);
    story.await(story.openSession("device").enqueue(A, "x"));
    NodeId[] rebooted = {new NodeId(first), new NodeId(second)};
    story.reboot(rebooted);
    story.runFor(ofSeconds(downSeconds));

    story.start(rebooted);
    story.runFor(ofSeconds(5));

    assertThat(Stream.of(A, B, C, D)).allMatch(story::isReady);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
    toE.lift();
    story.finish();
  }

  @Test
  void aWipedReplicaDoesNotStandIn() {
    Scenario story = Scenario.ofFive();
    Interception toE = withhold(story, E);
    story.await(story.openSession("device").enqueue(A, "x"));
    story.reboot(A);
    story.wipe(B);

    story.start(A, B);
    story.runFor(ofSeconds(15));

    assertThat(Stream.of(ALL)).noneMatch(story::isReady);
    toE.lift();
    story.finish();
  }

  @Test
  void aRecoveryDoesNotWaitForMoreThanAMajorityToCatchUp() {
    Scenario story = Scenario.founded(Setup.plain(3));
    story.await(story.openSession("device").enqueue(A, "x"));
    story.dismissCheckers();
    story.wipe(B, C);
    story.start(B, C);
    withhold(story, C);
    story.runFor(ofSeconds(3));

    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();

    awaitReady(story, A, B);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
  }

  /** C takes one append in 50 ms, while E, if there is one, is down. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void theSlowestReplicaDoesNotSetThePace(int size) {
    Scenario story =
        Scenario.founded(Setup.plain(size).with(new Tuning(2 << 10, 8 << 10, 8 << 10)));
    Session device = story.openSession("device");
    if (size == 5) {
      story.crash(E);
    }
    Queue<Packet> slowLink = new ArrayDeque<>();
    Packets toC = packets().to(C).of(Message.Append.class, it -> !it.entries().isEmpty());
    story.intercept(packet -> toC.test(packet) && slowLink.add(packet));
    story.intercept(packets().to(C).of(Message.Append.class, it -> it.entries().isEmpty()));

    Duration longest = Duration.ZERO;
    Duration passedAt = story.now();
    for (int i = 0; i < 40; i++) {
      Duration askedAt = story.now();
      var call = device.write(A, Verbs.enqueue(Queues.PUT, Verbs.task("t" + i, 1 << 10)));
      while (!call.isDecided()) {
        story.runFor(ofMillis(1));
        if (story.now().minus(passedAt).toMillis() >= 50 && !slowLink.isEmpty()) {
          story.inject(slowLink.remove());
          passedAt = story.now();
        }
      }
      longest = Stream.of(longest, story.now().minus(askedAt)).max(Duration::compareTo).get();
    }

    assertThat(longest).isLessThan(ofMillis(25));
  }

  /** Has a replica hear from the sequencer, but get no entry and no snapshot. */
  private static Interception withhold(Scenario story, NodeId node) {
    return story.intercept(
        packets()
            .to(node)
            .of(Message.Append.class, it -> !it.entries().isEmpty())
            .or(packets().to(node).of(Message.Chunk.class)));
  }

  private static void awaitReady(Scenario story, NodeId... nodes) {
    story.runUntil("the others serve", () -> Stream.of(nodes).allMatch(story::isReady));
  }
}

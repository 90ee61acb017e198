package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lease would run out during an outage, or soon after it. */
final class LeaseGraceScenariosTest extends DeviceStory {
  private static final Duration LEASE = Duration.ofSeconds(3);
  private static final Duration GRACE = Duration.ofSeconds(30);
  private static final Duration OUTAGE = Duration.ofMillis(5_100);

  private Duration dueAt;

  @BeforeEach
  void claimX() {
    hold("x", LEASE);
    dueAt = story.now().plus(LEASE);
  }

  @Test
  void afterAnOutageThatEndsInAFlush() {
    story.crash(A, B, C);
    story.runFor(OUTAGE);
    story.start(A, B, C);

    assertGrace(View.Cause.FAILOVER, View.Cause.RESUMED);
  }

  @Test
  void afterAnOutageWithoutAFlush() {
    Stream.of(ALL).forEach(node -> story.node(node).setPaused(true));
    story.runFor(OUTAGE);
    Stream.of(ALL).forEach(node -> story.node(node).setPaused(false));

    assertGrace(View.Cause.RESUMED);
  }

  /** The sequencer goes on ordering for a moment, and its entries survive. */
  @Test
  void afterAnOutageThatBeganJustBeforeItWasDue() {
    runTo(dueAt.minusMillis(100));
    Stream.of(B, C, D, E).forEach(node -> story.node(node).setPaused(true));
    story.runFor(Duration.ofSeconds(12));
    Stream.of(B, C, D, E).forEach(node -> story.node(node).setPaused(false));

    story.runUntil("the group resumes", () -> causes().contains(View.Cause.RESUMED));
    story.runFor(GRACE.minusSeconds(1));
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.CLAIMED);
    story.finish();
  }

  /** The first beat after the disks have stopped is still ordered, and hides part of the gap. */
  @ParameterizedTest
  @ValueSource(ints = {100, 400, 700, 1_000})
  void afterAllDisksOfAnIdleGroupStall(int fromMillis) {
    story.runFor(Duration.ofMillis(fromMillis));
    Stream.of(ALL).forEach(node -> story.node(node).setDiskStalled(true));
    story.runFor(OUTAGE);
    Stream.of(ALL).forEach(node -> story.node(node).setDiskStalled(false));
    story.runFor(GRACE.minusSeconds(1));

    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.CLAIMED);
    story.finish();
  }

  @Test
  void afterAColdStartHoweverShort() {
    story.reboot(ALL);
    story.start(ALL);

    assertGrace(View.Cause.COLD_START, View.Cause.RESUMED);
  }

  /** A replica takes its clock from such a message, and with it that the group has just served. */
  @Test
  void afterAColdStartInWhichMessagesFromBeforeArrive() {
    Interception late = story.intercept(packets().from(A).to(C).of(Message.Append.class));
    story.runFor(Duration.ofMillis(300));
    story.reboot(ALL);
    story.runFor(Duration.ofSeconds(2));
    story.start(C);
    late.release();
    story.runFor(Duration.ofMillis(100));
    story.start(A, B, D, E);

    story.awaitView(ALL);
    story.runFor(Duration.ofSeconds(5));
    assertThat(causes()).contains(View.Cause.RESUMED);
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.CLAIMED);
    story.finish();
  }

  /** A majority then seem to have run throughout, by clocks that have missed the outage. */
  @Test
  void afterAnOutageThatTheOldSequencersLateMessagesHideFromAMajority() {
    Interception late = story.intercept(packets().from(A).of(Message.Append.class));
    story.runFor(Duration.ofMillis(100));
    story.crash(ALL);
    story.runFor(Duration.ofSeconds(9));
    Interception apart = story.intercept(packets().of(Message.Probe.class));
    story.start(B, C, D, E);
    late.release();
    story.runFor(Duration.ofMillis(100));
    apart.lift();
    story.start(A);

    story.awaitView(ALL);
    story.runFor(Duration.ofSeconds(5));
    assertThat(causes()).contains(View.Cause.RESUMED);
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.CLAIMED);
    story.finish();
  }

  /**
   * If these messages arrived, the first would move each replica's anchor, so that the second did
   * not look late. But they end with their connections.
   */
  @Test
  void afterTwoRebootsWithMessagesStillOnTheirWay() {
    Interception first = story.intercept(packets().from(A).of(Message.Append.class));
    story.runFor(Duration.ofMillis(100));
    first.lift();
    Interception second = story.intercept(packets().from(A).of(Message.Append.class));
    story.runUntil("A sends more", second::hasCaught);
    story.runFor(Duration.ofMillis(100));
    story.reboot(ALL);
    story.runFor(Duration.ofSeconds(9));
    Interception apart = story.intercept(packets().of(Message.Probe.class));
    story.start(B, C, D, E);
    first.releaseIntoConnections();
    story.runFor(Duration.ofMillis(100));
    story.reboot(B, C, D, E);
    story.start(B, C, D, E);
    second.releaseIntoConnections();
    story.runFor(Duration.ofMillis(100));
    apart.lift();
    story.start(A);

    story.awaitView(ALL);
    story.runFor(Duration.ofSeconds(5));
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.CLAIMED);
    story.finish();
  }

  @Test
  void notAfterAFailover() {
    story.crash(A);

    assertNoGrace();
    assertThat(causes()).containsExactly(View.Cause.FAILOVER);
    story.finish();
  }

  /** It runs its timers before it hears that the others have served all along. */
  @Test
  void notAfterAFormerSequencerWakes() {
    hold("later", Duration.ofSeconds(12));
    story.node(A).setPaused(true);
    story.partition(A);
    story.runFor(Duration.ofSeconds(6));
    story.node(A).setPaused(false);
    story.runFor(Duration.ofMillis(60));
    story.mend();
    story.runFor(Duration.ofSeconds(7));

    assertThat(story.stateOf("later", D)).isEqualTo(TaskState.OVERDUE);
    story.finish();
  }

  @Test
  void notAfterTheFounding() {
    assertThat(dueAt).isLessThan(GRACE.dividedBy(2));

    assertNoGrace();
    story.finish();
  }

  private void assertGrace(View.Cause... views) {
    story.runUntil("the group resumes", () -> causes().contains(View.Cause.RESUMED));
    Duration backAt = story.now();
    assertThat(causes()).containsExactly(views);

    runTo(backAt.plus(GRACE).minusMillis(50));
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.CLAIMED);
    runTo(backAt.plus(GRACE).plusSeconds(1));
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.OVERDUE);
    story.finish();
  }

  private void assertNoGrace() {
    runTo(dueAt.plusSeconds(1));
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.OVERDUE);
  }
}

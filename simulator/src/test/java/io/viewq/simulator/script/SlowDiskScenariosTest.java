package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.message.Message;
import io.viewq.simulator.cluster.Packet;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk is slow, but its node counts as stuck for moments at most. */
final class SlowDiskScenariosTest extends DeviceStory {
  /** A batch takes two operations: a write and a sync. */
  private static final Duration SLOW_OPERATION = ofMillis(450);

  private int tasks;

  @Test
  void aColdStartGoesOnWithoutASlowPromise() {
    enqueue(A, "x");
    story.runFor(ofSeconds(1));
    story.reboot(ALL);
    story.node(E).slowDiskBy(ofMillis(650));
    story.start(ALL);

    story.runFor(ofSeconds(5));

    assertThat(Stream.of(A, B, C, D)).allMatch(story::isReady);
    story.finish();
  }

  @Test
  void aFlushEndsAlthoughEveryDiskIsSlow() {
    Stream.of(ALL).forEach(node -> story.node(node).slowDiskBy(ofMillis(520)));
    var _ = manager.enqueue(B, "x");
    story.runFor(ofMillis(100));

    story.crash(A);

    story.runUntil("a failover", () -> causes().contains(View.Cause.FAILOVER));
    story.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRoleIsNotHandedBackToASlowDisk(boolean isBusy) {
    story.crash(A);
    enqueue(B, "x");
    story.node(A).slowDiskBy(SLOW_OPERATION);
    story.start(A);
    story.awaitView(ALL);
    List<Packet> wedges = watch(packet -> packet.message() instanceof Message.Wedge);

    if (isBusy) {
      keepBusy(B, 60);
    } else {
      story.runFor(ofSeconds(60));
    }

    assertThat(wedges).isEmpty();
    story.node(A).slowDiskBy(Duration.ZERO);
    story.runUntil("A takes over", () -> story.sequencer().filter(A::equals).isPresent());
    story.finish();
  }

  @Test
  void aSequencerWhoseDiskIsSlowHandsOver() {
    story.node(A).slowDiskBy(ofMillis(225));

    keepBusy(B, 60);

    assertThat(story.sequencer()).contains(B);
    assertThat(causes()).containsExactly(View.Cause.HANDOVER);
    story.finish();
  }

  @Test
  void aSequencerStaysIfAllDisksAreAsSlow() {
    Stream.of(ALL).forEach(node -> story.node(node).slowDiskBy(ofMillis(225)));

    keepBusy(B, 30);

    assertThat(causes()).isEmpty();
    story.finish();
  }

  private void keepBusy(NodeId node, int seconds) {
    Duration end = story.now().plusSeconds(seconds);
    while (story.now().compareTo(end) < 0) {
      enqueue(node, "t" + ++tasks);
      story.runFor(ofMillis(100));
    }
  }
}

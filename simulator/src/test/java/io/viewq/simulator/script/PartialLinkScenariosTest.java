package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message.Wedge;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.observe.Observation.Installed;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Over a network that is only partly broken, the group serves and does not keep flushing. */
final class PartialLinkScenariosTest {
  /** Longer than a removal and a hand-back to the preferred sequencer together. */
  private static final int WATCHED_SECONDS = 35;

  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");
  private final Epoch firstEpoch = story.views().getLast().epoch();

  @Test
  void aSequencerThatCanSendButNotHearIsReplacedOnce() {
    List.of(B, C, D, E).forEach(node -> story.cut(node, A));
    assertServesAfterFlushes(1);
  }

  @Test
  void aSequencerThatHearsOnlyHeartbeatsIsReplacedOnce() {
    story.intercept(packets().to(A));
    assertServesAfterFlushes(1);
  }

  @ParameterizedTest(name = "to the sequencer: {0}, from it: {1}")
  @CsvSource({"true, true", "true, false", "false, true"})
  void oneBrokenLinkCausesNoFlush(boolean toSequencer, boolean fromSequencer) {
    if (toSequencer) {
      story.cut(B, A);
    }
    if (fromSequencer) {
      story.cut(A, B);
    }
    assertServesAfterFlushes(0);
  }

  @Test
  void aPreferredSequencerWithABrokenLinkDoesNotTakeTheRoleBackAndForth() {
    story.crash(A);
    story.awaitLogged(B, view -> view.sequencer().equals(B));
    story.cut(A, C);
    story.cut(C, A);
    story.start(A);
    assertServesAfterFlushes(1);
  }

  @ParameterizedTest(name = "{0} writes behind")
  @CsvSource({"5, false", "3000, true"})
  void theHubOfAStarLeadsAlthoughItHasTheOldestLog(int missed, boolean needsSnapshot) {
    Interception toHub = story.intercept(packets().to(E));
    for (int i = 1; i <= missed; i++) {
      story.await(device.enqueue(A, "missed" + i));
    }
    story.awaitHolders("missed" + missed, A, B, C, D); // The answer did not wait for A's own sync.
    assertThat(story.syncedIndex(E)).isLessThanOrEqualTo(story.syncedIndex(A) - missed);

    List<NodeId> spokes = List.of(A, B, C, D);
    spokes.forEach(from -> spokes.forEach(to -> story.cut(from, to)));
    // A restarts, or it would bring the hub up to date before it resigned.
    story.crash(A);
    story.start(A);
    toHub.lift();

    story.runUntil("the hub leads", () -> story.sequencer().equals(Optional.of(E)));
    assertThat(story.stateOf("missed" + missed, E)).isEqualTo(TaskState.READY);
    assertThat(!story.seen(Installed.class).isEmpty()).isEqualTo(needsSnapshot);
    assertServesAfterFlushes(1);
  }

  @Test
  void aStarAroundAFollowerIsServedAfterOneFlush() {
    List<NodeId> spokes = List.of(A, B, C, D);
    spokes.forEach(from -> spokes.forEach(to -> story.cut(from, to)));
    assertServesAfterFlushes(1);
  }

  @Test
  void aHubThatWasCutOffNoLongerThanTheRestLeadsSoon() {
    assertTheHubLeadsSoonAfterMissing(0, Duration.ZERO);
  }

  @ParameterizedTest(name = "{0} ms after the last write")
  @CsvSource({"0", "100"})
  void aHubThatLagsBySecondsLeadsSoon(int restMillis) {
    assertTheHubLeadsSoonAfterMissing(3, Duration.ofMillis(restMillis));
  }

  private void assertTheHubLeadsSoonAfterMissing(int seconds, Duration rest) {
    story.partition(E);
    for (int second = 1; second <= seconds; second++) {
      story.runFor(ofSeconds(1));
      story.await(device.enqueue(A, "missed" + second));
    }
    story.runFor(rest); // Without it, the followers lag by the last write.
    List<NodeId> spokes = List.of(A, B, C, D);
    spokes.forEach(story::partition);
    story.runFor(ofSeconds(3));

    story.mend();
    spokes.forEach(from -> spokes.forEach(to -> story.cut(from, to)));
    Duration mendedAt = story.now();
    story.runUntil("the hub leads", () -> story.sequencer().equals(Optional.of(E)));

    assertThat(story.now().minus(mendedAt)).isLessThan(ofSeconds(5));
    story.finish();
  }

  private void assertServesAfterFlushes(int flushes) {
    story.runFor(ofSeconds(3));
    for (int second = 1; second <= WATCHED_SECONDS; second++) {
      Call write = device.enqueue(C, "task" + second);
      story.runFor(ofSeconds(1));
      assertThat(write.isDecided()).as("the write of second %d", second).isTrue();
    }
    assertThat(
            story.sent(packets().of(Wedge.class)).stream()
                .map(packet -> ((Wedge) packet.message()).epoch())
                .filter(epoch -> epoch.isAfter(firstEpoch))
                .distinct())
        .hasSize(flushes);
    story.finish();
  }
}

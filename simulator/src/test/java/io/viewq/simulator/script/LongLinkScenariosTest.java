package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.detector.Pace;
import io.viewq.group.message.Message;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a group of three, C's links are bad, and those of A and B only seem so, or once were. */
final class LongLinkScenariosTest extends DeviceStory {
  private static final int BYTES_PER_SECOND = 8 * KIBIBYTE;

  private int tasks;

  LongLinkScenariosTest() {
    super(Setup.plain(3));
  }

  @ParameterizedTest
  @CsvSource({"350", "600", "800"})
  void aSlowFollowerOnALongNetworkChangesNoSequencer(int roundTripMillis) {
    // Step by step, so that the failure detector can follow.
    for (int millis = 50; millis <= roundTripMillis; millis += 50) {
      story.lengthen(Duration.ofMillis(millis));
      story.runFor(Duration.ofSeconds(1));
    }
    story.limitBandwidth(A, C, BYTES_PER_SECOND);

    load(A, 30);

    assertThat(causes()).doesNotContain(View.Cause.FAILOVER);
    story.finish();
  }

  @Test
  void oneThatStoodBackLeadsIfAnothersFlushesKeepFailing() {
    haveAStandBack();
    story.intercept(packets().to(C).of(Message.Promise.class));

    story.crash(B);
    story.runFor(Duration.ofSeconds(12));

    assertThat(story.sequencer()).contains(A);
    story.finish();
  }

  @Test
  void thoseThatStoodBackLeadBeforeOneThatIsFarBehind() {
    haveAStandBack();
    misjudgeLinksOf(A); // Or it would soon be trusted again.
    story.limitBandwidth(A, C, BYTES_PER_SECOND / 8);
    story.limitBandwidth(B, C, BYTES_PER_SECOND / 8);
    load(B, 3);
    misjudgeLinksOf(B);
    story.partition(B);
    story.runUntil("B stands back", () -> !story.sequencer().equals(Optional.of(B)));
    story.mend();

    story.runFor(Duration.ofSeconds(12));

    assertThat(story.sequencer()).isPresent().get().isIn(A, B);
    story.finish();
  }

  @Test
  void noneWaitsForTheOthersBecauseEachKnowsOnlyOfItsOwnSlowDisk() {
    List<NodeId> all = List.of(A, B, C);
    all.forEach(node -> story.node(node).setDiskStalled(true));
    load(A, 3);
    all.forEach(from -> all.forEach(to -> story.cut(from, to)));
    story.runFor(Duration.ofSeconds(1));
    all.forEach(node -> story.node(node).setDiskStalled(false));
    story.runFor(Duration.ofSeconds(2));
    assertThat(story.sequencer()).isEmpty();
    story.mend();

    story.runFor(Duration.ofSeconds(3));

    assertThat(story.sequencer()).isPresent();
    story.finish();
  }

  private void haveAStandBack() {
    story.runFor(Duration.ofSeconds(5));
    story.limitBandwidth(A, BYTES_PER_SECOND);
    for (int i = 0; i < 7; i++) {
      story.send(manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("s" + i, KIBIBYTE))), A);
    }
    story.runFor(Duration.ofSeconds(2));
    story.limitBandwidth(0);
    story.runFor(Duration.ofSeconds(10)); // The role cannot rightly return any sooner.
    var handBack = story.intercept(packets().of(Message.Handover.class));
    story.runFor(Duration.ofSeconds(20));
    handBack.lift();
    assertThat(story.sequencer()).contains(B);
  }

  private void misjudgeLinksOf(NodeId slow) {
    List.of(A, B, C).forEach(node -> story.node(node).misjudge(slow, Pace.SLOW));
  }

  /** Enqueues twice as much as a slow link carries. */
  private void load(NodeId node, int seconds) {
    for (int i = 0; i < seconds; i++) {
      story.send(
          manager.prepare(
              Verbs.enqueue(Queues.PICK, Verbs.task("t" + ++tasks, 2 * BYTES_PER_SECOND))),
          node);
      story.runFor(Duration.ofSeconds(1));
    }
  }
}

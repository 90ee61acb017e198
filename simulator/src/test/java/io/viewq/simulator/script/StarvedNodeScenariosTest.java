package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.View;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.Message.Superseded;
import io.viewq.group.message.Message.Wedge;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A is starved of CPU, so it reads old messages late and its links come and go. */
final class StarvedNodeScenariosTest {
  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");

  @Test
  void oldQuestionsAboutALostSequencerDoNotUnseatItsSuccessor() {
    Interception dataLinks = returnToOldProbes(true);
    Epoch epoch = story.views().getLast().epoch();

    dataLinks.lift();
    story.runUntil("A is ready", () -> story.isReady(A));

    assertThat(story.sent(packets().from(A).of(Wedge.class, it -> it.epoch().isAfter(epoch))))
        .isEmpty();
    assertThat(story.views().getLast().epoch()).isEqualTo(epoch);
    story.finish();
  }

  @Test
  void aFlushThatNobodyHeardCostsTheHealthySequencerOneShortFlush() {
    Interception dataLinks = returnToOldProbes(false);
    assertThat(story.sent(packets().from(A).of(Wedge.class))).isNotEmpty();
    assertThat(story.views().getLast().sequencer()).isEqualTo(B);

    int viewsBefore = story.views().size();
    dataLinks.lift();
    story.awaitSent("A refuses B's epoch", packets().from(A).to(B).of(Superseded.class));
    Duration refusedAt = story.now();
    story.runUntil("there is a new view", () -> story.views().size() > viewsBefore);
    assertThat(story.await(device.enqueue(C, "y")).hasEnqueued()).isTrue();
    assertThat(story.now().minus(refusedAt)).isLessThan(Duration.ofMillis(500));
    story.runFor(Duration.ofSeconds(5));
    // Any replica may lead that flush, and A names the last resignation that it knows of.
    boolean ledByA = story.views().getLast().sequencer().equals(A);
    assertThat(story.views().stream().skip(viewsBefore).map(View::reason))
        .containsExactly(ledByA ? "n1 resigned" : "n2 resigned");
    story.finish();
  }

  /** A hears of B's epoch, and then that a majority has no sequencer, which is long out of date. */
  private Interception returnToOldProbes(boolean asQuestions) {
    Packets oldProbes = packets().from(C, D, E).to(A).of(Probe.class, Probe::lacksSequencer);
    story.partition(A);
    story.runUntil("B takes over", () -> story.sequencer().equals(Optional.of(B)));
    story.await(device.enqueue(C, "x"));
    story.runFor(Duration.ofSeconds(2));
    List<Packet> unread = story.sent(oldProbes);
    assertThat(unread).extracting(Packet::from).contains(C, D, E);

    Interception dataLinks =
        story.intercept(
            packet ->
                (packet.from().equals(A) || packet.to().equals(A))
                    && !packets().from(A, B).to(A, B).of(Probe.class).test(packet));
    story.mend();
    story.runFor(Duration.ofSeconds(1));
    for (Packet old : unread) {
      Probe probe = new Probe(((Probe) old.message()).report(), true, asQuestions);
      story.inject(new Packet(old.from(), A, old.group(), probe));
    }
    story.runFor(Duration.ofSeconds(2));
    return dataLinks;
  }
}

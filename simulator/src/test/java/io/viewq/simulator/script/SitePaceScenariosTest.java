package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.G;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.View;
import io.viewq.group.message.Message.Probe;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.storage.log.LogLimits;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three sites are 60 ms apart, and each node shares a group with two nodes of the other sites. */
final class SitePaceScenariosTest {
  private static final List<NodeId> ALL =
      IntStream.rangeClosed(1, 9).mapToObj(NodeId::new).toList();
  private static final int DISTANCE_MILLIS = 60;

  private final Scenario story =
      Scenario.founded(
          new Setup(3, 3, Tuning.DEFAULT, LogLimits.TINY, 600_000, 1 << 20, 1_000, 200, 500)
              .with(new Sites(List.of("a", "b", "c"), 1, "")));
  private int zones;

  @BeforeEach
  void moveTheSitesApart() {
    // In steps that make no silence.
    for (int millis = 20; millis <= DISTANCE_MILLIS; millis += 20) {
      lengthen(millis, 0);
      work(1);
    }
    work(30);
  }

  @AfterEach
  void allPromisesHold() {
    // A throttled link's fault lasts until it has carried what it was given.
    story.limitBandwidth(0);
    story.runUntil("the links are drained", story.cluster().network()::isDrained);
    story.finish();
  }

  @Test
  void theLastDistantPeerIsNotTakenForSlow() {
    // A, D and G have the first shared group.
    Predicate<Packet> seeksASequencer =
        packet ->
            !packet.from().equals(G)
                && packet.group() == 0
                && packet.message() instanceof Probe probe
                && probe.asks();
    int before = story.sent(seeksASequencer).size();

    story.partition(G);
    work(25);

    assertThat(story.sent(seeksASequencer)).hasSize(before);
  }

  @Test
  void distantPeersDoNotExcuseASlowSequencerOfASite() {
    lengthen(DISTANCE_MILLIS, 20);
    work(1);
    lengthen(DISTANCE_MILLIS, 40);
    work(25);

    assertThat(reasonsForTakeovers()).containsExactly("n1 is slower than the others");
  }

  @Test
  void aLossyUplinkMovesNoSequencerOfItsSite() {
    int group = story.sites().map().site("a").orElseThrow().firstGroup();
    Optional<View> before = story.node(A).view(group);
    Random dice = new Random(1);

    var losses =
        story.intercept(
            packet ->
                (packet.from().number() <= 3) != (packet.to().number() <= 3)
                    && dice.nextInt(10) < 3);
    throttle(ALL.subList(0, 3), ALL.subList(3, 9));
    work(100);
    losses.lift();

    assertThat(story.node(A).view(group)).isEqualTo(before);
  }

  @Test
  void aNodeThatItsPeersFindSlowLeavesItsBalancerUntilItKeepsUp() {
    lengthen(DISTANCE_MILLIS, 20);
    work(1);
    lengthen(DISTANCE_MILLIS, 40);
    work(25);

    assertThat(ALL).filteredOn(node -> !story.node(node).isServing()).containsExactly(A);
    assertThat(story.isReady(A)).as("it still votes").isTrue();

    lengthen(DISTANCE_MILLIS, 0);
    story.runUntil("A is back", story.node(A)::isServing);
  }

  @Test
  void aSlowUplinkCostsASharedGroupsSequencerItsRole() {
    throttle(ALL.subList(0, 3), ALL.subList(3, 9));
    work(100);

    assertThat(story.sequencer()).get().isNotEqualTo(A);
  }

  private void throttle(List<NodeId> senders, List<NodeId> receivers) {
    senders.forEach(from -> receivers.forEach(to -> story.limitBandwidth(from, to, 1_000)));
  }

  private void lengthen(int betweenSitesMillis, int moreToAMillis) {
    for (NodeId one : ALL) {
      for (NodeId other : ALL) {
        boolean areApart = (one.number() - 1) / 3 != (other.number() - 1) / 3;
        boolean hasA = one.equals(A) || other.equals(A);
        story.lengthen(
            one,
            other,
            ofMillis((areApart ? betweenSitesMillis : 0L) + (hasA ? moreToAMillis : 0)));
      }
    }
  }

  /** Writes to a shared zone and to one of A's site, since an idle group keeps its sequencer. */
  private void work(int fifthsOfASecond) {
    for (int i = 0; i < fifthsOfASecond; i++) {
      story.clients().settle("shared-" + ++zones);
      story.clients().settle("a-" + zones);
      story.runFor(ofMillis(200));
    }
  }

  private List<String> reasonsForTakeovers() {
    return story.seen(ViewDelivered.class).stream()
        .map(ViewDelivered::view)
        .filter(view -> view.cause() == View.Cause.FAILOVER)
        .map(View::reason)
        .distinct()
        .toList();
  }
}

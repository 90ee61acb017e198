package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.simulator.clients.Queues;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream of small writes goes to the sequencer, whose links are narrow or lose packets. */
final class PathScenariosTest extends DeviceStory {
  private static final int TASK_BYTES = 1_000;
  private static final int GAP_MILLIS = 25;

  /** The payloads alone are twice as much. */
  private static final int NARROW_BYTES_PER_SECOND = TASK_BYTES * 1_000 / GAP_MILLIS / 2;

  private int tasks;

  @BeforeEach
  void settle() {
    story.runFor(ofSeconds(5));
    work(ofSeconds(1));
  }

  @AfterEach
  void allPromisesHold() {
    story.limitBandwidth(0);
    story.runUntil("the links are drained", story.cluster().network()::isDrained);
    story.finish();
  }

  @Test
  void aSequencerWithANarrowUplinkIsLeftWithinAFifthOfASecond() {
    story.limitBandwidth(A, NARROW_BYTES_PER_SECOND);
    work(ofMillis(200));

    assertThat(story.sequencer()).contains(B);
    assertThat(story.views()).extracting(View::reason).contains("n1 has slow links");
  }

  @Test
  void soIsOneWithANarrowIntake() {
    List<NodeId> followers = List.of(B, C, D, E);
    followers.forEach(follower -> story.limitBandwidth(follower, A, NARROW_BYTES_PER_SECOND));
    for (int i = 0; i < 200 / GAP_MILLIS; i++) {
      followers.forEach(this::writeAt);
      story.runFor(ofMillis(GAP_MILLIS));
    }

    assertThat(story.sequencer()).contains(B);
  }

  @Test
  @KnownIssue("only leading shows whether an idle link is still narrow")
  void aLinkThatStaysNarrowIsTriedEverMoreSeldomAndGetsItsGroupBackOnceMended() {
    story.limitBandwidth(A, NARROW_BYTES_PER_SECOND);
    work(ofSeconds(60));
    assertThat(causes()).containsExactly(Cause.FAILOVER, Cause.HANDOVER, Cause.FAILOVER);

    story.limitBandwidth(0);
    work(ofSeconds(35));
    assertThat(story.sequencer()).contains(A);
  }

  @Test
  void aNetworkThatIsNarrowForAllDoesNotChaseTheRoleRound() {
    story.limitBandwidth(NARROW_BYTES_PER_SECOND);
    for (int second = 0; second < 60; second++) {
      work(ofMillis(300));
      story.runFor(ofMillis(700));
    }

    assertThat(causes()).filteredOn(Cause.FAILOVER::equals).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void aNarrowFollowerChangesNoSequencer() {
    story.limitBandwidth(A, B, NARROW_BYTES_PER_SECOND);
    work(ofSeconds(3));

    assertThat(causes()).doesNotContain(Cause.FAILOVER);
  }

  @Test
  void aSequencerThatLosesPacketsIsLeftUntilItIsMended() {
    losePacketsOf(A, 0.1);
    work(ofMillis(500));
    assertThat(story.sequencer()).get().isNotEqualTo(A);

    work(ofSeconds(35));
    assertThat(story.views()).filteredOn(it -> it.sequencer().equals(A)).hasSize(2);

    losePacketsOf(A, 0);
    work(ofSeconds(35));
    assertThat(story.sequencer()).contains(A);
  }

  @Test
  void soIsItsSuccessorIfThatHadLedWell() {
    losePacketsOf(A, 0.15);
    work(ofSeconds(1));
    losePacketsOf(A, 0);
    work(ofSeconds(4));
    NodeId successor = story.sequencer().orElseThrow();
    assertThat(successor).isNotEqualTo(A);

    losePacketsOf(successor, 0.15);
    work(ofMillis(500));

    assertThat(story.sequencer()).get().isNotEqualTo(successor);
    losePacketsOf(successor, 0);
  }

  @Test
  void aDistantSequencerMayBeSilentForARoundTripMore() {
    story.cluster().network().lengthen(ofMillis(80));
    work(ofSeconds(60));
    long before = causes().size();

    for (int i = 0; i < 3; i++) {
      story.node(story.sequencer().orElseThrow()).setPaused(true);
      story.runFor(ofMillis(80));
      Stream.of(ALL).forEach(node -> story.node(node).setPaused(false));
      work(ofSeconds(11));
    }

    assertThat(causes()).hasSize((int) before);
  }

  @Test
  void aNetworkThatLosesPacketsEverywhereChangesNothing() {
    Stream.of(ALL).forEach(node -> losePacketsOf(node, 0.02));
    work(ofSeconds(30));

    assertThat(causes()).isEmpty();
  }

  @Test
  void aSlowSequencerThatTheMajorityNeedsStandsBack() {
    story.crash(D, E);
    story.limitBandwidth(A, NARROW_BYTES_PER_SECOND);
    work(ofSeconds(2));

    assertThat(story.sequencer()).contains(B);
  }

  @Test
  void aBurstOfDelayCostsASequencerItsRoleOnlyIfItIsNotStarved() {
    story.node(A).setStarved(true);
    work(ofMillis(100));
    holdUpLinksOf(A);
    work(ofSeconds(12));
    story.node(A).setPaused(true);
    story.runFor(ofMillis(80));
    story.node(A).setPaused(false);
    work(ofSeconds(12));
    assertThat(causes()).isEmpty();

    story.node(A).setStarved(false);
    work(ofMillis(100));
    holdUpLinksOf(A);
    assertThat(causes()).containsExactly(Cause.FAILOVER);
  }

  @Test
  void aStarvedSequencerWhoseLinkStaysNarrowIsLeftAllTheSame() {
    story.node(A).setStarved(true);
    story.limitBandwidth(A, NARROW_BYTES_PER_SECOND);
    work(ofMillis(700));

    assertThat(story.sequencer()).contains(B);
  }

  @Test
  void soIsOneThatGoesSilent() {
    story.node(A).setStarved(true);
    work(ofMillis(100));
    story.node(A).setPaused(true);
    story.runFor(ofMillis(130));

    assertThat(story.sequencer()).contains(B);
  }

  /** Its packets fall about 150 ms behind, as when the host stops the core that carries them. */
  private void holdUpLinksOf(NodeId node) {
    story.limitBandwidth(node, NARROW_BYTES_PER_SECOND);
    work(ofMillis(125));
    story.limitBandwidth(0);
    work(ofMillis(500));
  }

  @Test
  void nodesThatAllStallByTurnsAreSoonLeftAlone() {
    Random dice = new Random(1);
    stallByTurns(dice, ofSeconds(20));
    long takeovers = causes().stream().filter(Cause.FAILOVER::equals).count();

    stallByTurns(dice, ofSeconds(100));

    assertThat(causes()).filteredOn(Cause.FAILOVER::equals).hasSize((int) takeovers);
  }

  /** Most stalls are short, and one in a hundred outlasts the usual time for a suspicion. */
  private void stallByTurns(Random dice, Duration time) {
    for (Duration end = story.now().plus(time); story.now().compareTo(end) < 0; ) {
      NodeId node = ALL[dice.nextInt(ALL.length)];
      story.node(node).setPaused(true);
      story.runFor(ofMillis(Math.min(260, Math.round(55 * dice.nextExponential()))));
      story.node(node).setPaused(false);
      work(ofMillis(2 * GAP_MILLIS));
    }
  }

  private void losePacketsOf(NodeId node, double rate) {
    for (NodeId peer : ALL) {
      story.cluster().network().losePackets(node, peer, rate);
      story.cluster().network().losePackets(peer, node, rate);
    }
  }

  private void work(Duration time) {
    for (long left = time.toMillis(); left > 0; left -= GAP_MILLIS) {
      writeAt(story.sequencer().orElse(C));
      story.runFor(ofMillis(GAP_MILLIS));
    }
  }

  /** The payload is random, or compression would leave the link nothing to carry. */
  private void writeAt(NodeId node) {
    byte[] noise = new byte[TASK_BYTES];
    new Random(++tasks).nextBytes(noise);
    String payload = '"' + Base64.getEncoder().encodeToString(noise) + '"';
    NewTask.Builder task = Verbs.task("t" + tasks).setPayload(ByteString.copyFromUtf8(payload));
    story.send(manager.prepare(Verbs.enqueue(Queues.PICK, task)), node);
  }
}

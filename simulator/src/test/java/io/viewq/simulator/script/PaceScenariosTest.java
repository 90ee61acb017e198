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
import io.viewq.group.View.Cause;
import io.viewq.group.detector.Pace;
import io.viewq.simulator.clients.Queues;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy group leaves a sequencer that is late or slow, but only if the others are not. */
final class PaceScenariosTest extends DeviceStory {
  private static final List<NodeId> FOLLOWERS = List.of(B, C, D, E);

  private int tasks;

  @BeforeEach
  void settle() {
    work(ofSeconds(6));
  }

  @AfterEach
  void allPromisesHold() {
    story.finish();
  }

  @Test
  void aSilentSequencerCostsUnderSixtyMilliseconds() {
    story.node(A).setPaused(true);

    assertThat(timeOfAWrite()).isLessThan(ofMillis(60));
    assertThat(story.sequencer()).contains(B);
  }

  @Test
  void soDoesOneThatGoesSilentWithItsSuccessor() {
    story.node(A).setPaused(true);
    story.node(B).setPaused(true);

    assertThat(timeOfAWrite()).isLessThan(ofMillis(60));
  }

  @Test
  void aShortPauseMovesTheRoleRemovesNobodyAndIsToleratedNextTime() {
    pause(A, 100);
    work(ofSeconds(25));
    assertThat(causes()).containsExactly(Cause.FAILOVER, Cause.HANDOVER);
    assertThat(story.views()).filteredOn(View::founded).allMatch(it -> it.members().size() == 5);

    pause(A, 100);
    work(ofSeconds(1));
    assertThat(causes()).hasSize(2);

    work(ofSeconds(31));
    story.node(A).setPaused(true);
    assertThat(timeOfAWrite()).as("once that is long past").isLessThan(ofMillis(60));
  }

  @Test
  void aPauseIsToleratedWhereAnotherNodeHasJustPausedHalfAsLong() {
    // None of these makes E late, so no doubt has proved wrong.
    for (int i = 0; i < 20; i++) {
      pause(E, 19);
      work(ofMillis(43));
    }

    pause(A, 45);
    work(ofSeconds(1));

    assertThat(causes()).isEmpty();
  }

  @Test
  void anIdleGroupKeepsALateSequencer() {
    story.runFor(ofSeconds(3));

    pause(A, 150);
    story.runFor(ofSeconds(1));

    assertThat(causes()).isEmpty();
  }

  @Test
  void butOnlyUntilARequestWaitsForIt() {
    story.runFor(ofSeconds(3));
    story.node(A).setPaused(true);
    assertThat(timeOfAWrite()).isLessThan(ofMillis(60));
  }

  @Test
  void aRestCausesNoTakeoverAndSlowsNoLaterOne() {
    for (int millis = 6_900; millis < 12_000; millis += 407) {
      story.runFor(ofMillis(millis));
      work(ofMillis(100));
    }
    assertThat(causes()).isEmpty();

    story.node(A).setPaused(true);
    assertThat(timeOfAWrite()).isLessThan(ofMillis(60));
  }

  @Test
  void aSequencerThatGoesSilentDuringARestCostsFortyMillisecondsMore() {
    story.runFor(ofSeconds(20));
    story.node(A).setPaused(true);
    assertThat(timeOfAWrite()).isLessThan(ofMillis(100));
  }

  @Test
  void aNodeThatBecomesSlowDuringARestIsLeftAtTheFirstRequest() {
    story.runFor(ofSeconds(20));
    moveAAway(ofMillis(36));
    story.runFor(ofSeconds(4));

    work(ofMillis(500));

    assertThat(story.sequencer()).contains(B);
  }

  @Test
  void nodesThatPauseTogetherAndWakeOneByOneDoubtNobody() {
    Stream.of(ALL).forEach(node -> story.node(node).setPaused(true));
    story.runFor(ofSeconds(1));
    FOLLOWERS.forEach(node -> story.node(node).setPaused(false));
    story.runFor(ofMillis(8));
    story.node(A).setPaused(false);
    work(ofSeconds(1));
    assertThat(causes()).isEmpty();

    story.node(A).setPaused(true);
    assertThat(timeOfAWrite()).as("nor do they grow tolerant").isLessThan(ofMillis(60));
  }

  @Test
  void aNetworkThatStallsForAllChangesNothing() {
    Stream.of(ALL).forEach(story::partition);
    story.runFor(ofMillis(120));
    story.mend();
    work(ofSeconds(1));

    assertThat(causes()).isEmpty();
  }

  @Test
  void theDoubtsOfAMinorityChangeNothing() {
    story.node(B).misjudge(A, Pace.LATE);
    story.node(C).misjudge(A, Pace.SLOW);
    work(ofSeconds(5));

    assertThat(causes()).isEmpty();
  }

  @Test
  void aNodeThatHasLedAFlushIsNoLongerTakenForSilent() {
    for (NodeId judge : ALL) {
      Stream.of(A, B)
          .filter(node -> !node.equals(judge))
          .forEach(node -> story.node(judge).misjudge(node, Pace.LATE));
    }
    work(ofSeconds(5));

    assertThat(causes()).hasSizeBetween(1, 2);
  }

  @Test
  void aSequencerThatBecomesDistantIsLeftOnceAndGetsItsGroupBackWhenItIsNear() {
    // In steps that make no silence.
    for (int millis = 20; millis <= 100; millis += 20) {
      moveAAway(ofMillis(millis));
      work(ofMillis(200));
    }
    work(ofSeconds(4));
    assertThat(story.views().getLast().reason())
        .isIn("n1 is slower than the others", "n1 has slow links");

    work(ofSeconds(60));
    assertThat(causes()).containsExactly(Cause.FAILOVER);

    moveAAway(Duration.ZERO);
    work(ofSeconds(35));
    assertThat(story.sequencer()).contains(A);
  }

  @Test
  void thePreferredSuccessorTakesOverThoughItIsTheLastToFindTheSequencerSlow() {
    Stream.of(C, D, E).forEach(node -> story.node(node).misjudge(A, Pace.SLOW));
    work(ofMillis(150));
    story.node(B).misjudge(A, Pace.SLOW);
    work(ofSeconds(1));
    assertThat(story.sequencer()).contains(B);
  }

  @Test
  void aSlowNodeIsPassedOverWhenItsSuccessorFails() {
    moveAAway(ofMillis(40));
    work(ofSeconds(5));
    assertThat(story.sequencer()).contains(B);

    story.crash(B);
    work(ofSeconds(1));

    assertThat(story.views()).last().extracting(View::sequencer).isEqualTo(C);
    assertThat(causes()).containsExactly(Cause.FAILOVER, Cause.FAILOVER);
  }

  @Test
  void aSequencerWithATenthOfItsProcessorIsLeftForGood() {
    for (int i = 0; i < 450; i++) {
      pause(A, 90);
      work(ofMillis(10));
    }

    assertThat(causes()).containsExactly(Cause.FAILOVER);
  }

  @Test
  void twoSlowNodesDoNotHideEachOther() {
    for (int millis = 20; millis <= 80; millis += 20) {
      moveAAway(ofMillis(millis));
      for (NodeId other : List.of(C, D, E)) {
        story.lengthen(B, other, ofMillis(millis));
      }
      work(ofMillis(200));
    }
    work(ofSeconds(4));
    assertThat(story.sequencer()).get().isIn(C, D, E);

    work(ofSeconds(40));
    assertThat(story.sequencer()).contains(C);
    assertThat(causes()).hasSizeBetween(1, 2);
  }

  @Test
  void aNodeThatIsMendedAndFailsAgainIsLeftAndPreferredAsSoonEachTime() {
    for (int round = 0; round < 4; round++) {
      moveAAway(ofMillis(36));
      work(ofSeconds(5));
      assertThat(story.sequencer()).contains(B);
      work(ofSeconds(8));

      moveAAway(Duration.ZERO);
      work(ofSeconds(32));
      assertThat(story.sequencer()).contains(A);
    }
  }

  @Test
  void aClusterThatIsDistantEverywhereChangesNothing() {
    story.lengthen(ofMillis(80));
    work(ofSeconds(30));

    assertThat(causes()).isEmpty();
  }

  @Test
  void norDoesOneInTwoDistantRooms() {
    for (int millis = 20; millis <= 80; millis += 20) {
      Duration roundTrip = ofMillis(millis);
      for (NodeId near : List.of(A, B)) {
        Stream.of(C, D, E).forEach(far -> story.lengthen(near, far, roundTrip));
      }
      work(ofMillis(200));
    }
    work(ofSeconds(30));

    assertThat(causes()).isEmpty();
  }

  @Test
  void aSlownessThatFollowsTheRoleMovesItEverMoreSeldom() {
    for (int second = 0; second < 120; second++) {
      NodeId slow = story.sequencer().orElse(A);
      for (NodeId one : ALL) {
        for (NodeId other : ALL) {
          boolean isFar = one.equals(slow) || other.equals(slow);
          story.lengthen(one, other, ofMillis(isFar ? 36 : 0));
        }
      }
      work(ofSeconds(1));
    }

    assertThat(causes()).filteredOn(Cause.FAILOVER::equals).hasSizeBetween(1, 4);
  }

  private void moveAAway(Duration roundTrip) {
    FOLLOWERS.forEach(node -> story.lengthen(A, node, roundTrip));
  }

  private void pause(NodeId node, int millis) {
    story.node(node).setPaused(true);
    story.runFor(ofMillis(millis));
    story.node(node).setPaused(false);
  }

  private Duration timeOfAWrite() {
    Duration began = story.now();
    write().await();
    return story.now().minus(began);
  }

  /** Writes every half second, which keeps the group from counting as idle. */
  private void work(Duration time) {
    for (long left = time.toMillis(); left > 0; left -= 500) {
      write();
      story.runFor(ofMillis(Math.min(left, 500)));
    }
  }

  private Copy write() {
    return story.send(manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("t" + ++tasks))), E);
  }
}

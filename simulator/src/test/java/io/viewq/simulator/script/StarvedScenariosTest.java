package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View.Cause;
import io.viewq.simulator.clients.Queues;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node's host gives its processors to others for a part of the time. */
final class StarvedScenariosTest extends DeviceStory {
  private static final int WRITE_GAP_MILLIS = 500;

  private final Random dice = new Random(1);
  private Duration nextWrite = Duration.ZERO;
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
  void aNodeThatKeepsStallingLosesItsRoleOnceAndGetsItBackWhenThatEnds() {
    starve(A, ofSeconds(90));
    assertThat(causes()).containsExactly(Cause.FAILOVER);

    work(ofSeconds(32));
    assertThat(story.sequencer()).contains(A);
  }

  @Test
  void soDoesOneWhoseEveryStallEndsInASuspicion() {
    for (int i = 0; i < 20; i++) {
      pause(A, ofMillis(400));
      work(ofSeconds(3));
    }
    work(ofSeconds(1));

    assertThat(causes()).containsOnlyOnce(Cause.FAILOVER).doesNotContain(Cause.HANDOVER);
  }

  @Test
  void oneThatStallsInSpellsIsSoonKeptOutBetweenThem() {
    for (int spell = 0; spell < 5; spell++) {
      starve(A, ofSeconds(8));
      work(ofSeconds(32));
    }

    assertThat(causes()).filteredOn(Cause.FAILOVER::equals).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void itsStallsDoNotDelayTheFailoverFromAnother() {
    starve(A, ofSeconds(45));
    assertThat(story.sequencer()).contains(B);

    story.node(B).setPaused(true);
    story.runFor(ofMillis(60));

    assertThat(story.sequencer()).contains(C);
  }

  /** Stalls are two fifths of the time. Most last about 10 ms, and one in a hundred over 100. */
  private void starve(NodeId node, Duration time) {
    for (Duration end = story.now().plus(time); story.now().compareTo(end) < 0; ) {
      pause(node, ofMillis(Math.round(10 * Math.exp(dice.nextGaussian()))));
      work(ofMillis(Math.round(15 * Math.exp(dice.nextGaussian()))));
    }
  }

  private void pause(NodeId node, Duration time) {
    story.node(node).setPaused(true);
    story.runFor(time);
    story.node(node).setPaused(false);
  }

  /** The writes keep the group from counting as idle. */
  private void work(Duration time) {
    for (long left = time.toMillis(); left > 0; left -= WRITE_GAP_MILLIS) {
      if (story.now().compareTo(nextWrite) >= 0) {
        nextWrite = story.now().plusMillis(WRITE_GAP_MILLIS);
        story.send(manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("t" + ++tasks))), E);
      }
      story.runFor(ofMillis(Math.min(left, WRITE_GAP_MILLIS)));
    }
  }
}

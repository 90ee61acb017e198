package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.View;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * One disk is slow, but never so slow that it counts as stuck, and a window fills during a sync.
 */
final class SlowDiskUnderLoadScenariosTest extends DeviceStory {
  private static final int WINDOW_KIBIBYTES = 4;

  /** A batch takes two operations: a write and a sync. */
  private static final Duration SLOW_OPERATION = ofMillis(450);

  private static final Duration LONG_WAIT = ofMillis(500);
  private static final Duration SHORT_WAIT = ofMillis(250);

  SlowDiskUnderLoadScenariosTest() {
    super(Setup.plain(3).with(new Tuning(KIBIBYTE, WINDOW_KIBIBYTES * KIBIBYTE, 1 << 20)));
  }

  @AfterEach
  void allPromisesHold() {
    story.finish();
  }

  @Test
  void aSequencersSlowDiskDelaysNobodyWhileItsWindowHasRoom() {
    story.node(A).slowDiskBy(SLOW_OPERATION);

    assertThat(timeToFill(WINDOW_KIBIBYTES / 2)).isLessThan(SHORT_WAIT);
  }

  @Test
  @KnownIssue("a sequencer orders only a window beyond its own disk, and hands over after 5 s")
  void aBusyGroupWaitsForItsSequencersSlowDiskUntilTheHandover() {
    Duration began = story.now();
    story.node(A).slowDiskBy(SLOW_OPERATION);

    while (story.now().minus(began).compareTo(ofSeconds(4)) < 0) {
      assertThat(timeToFill(2 * WINDOW_KIBIBYTES)).isGreaterThan(LONG_WAIT);
    }

    while (causes().isEmpty()) {
      fill(B, 1);
    }
    assertThat(story.now().minus(began)).isBetween(ofSeconds(5), ofSeconds(7));
    assertThat(story.views())
        .extracting(View::reason)
        .contains("n1 has a slower disk than the others");
    assertThat(timeToFill(2 * WINDOW_KIBIBYTES)).isLessThan(SHORT_WAIT);
  }

  @Test
  void aClaimThatWaitsAtAFollowerWithASlowDiskIsWokenAtOnceWhileItsWindowHasRoom() {
    assertThat(timeToWakeBehind(WINDOW_KIBIBYTES / 2, C)).isLessThan(SHORT_WAIT);
  }

  @Test
  @KnownIssue("a follower is sent only a window beyond its disk, and nobody doubts it")
  void inABusyGroupThatClaimWaitsForTheDisk() {
    assertThat(timeToWakeBehind(2 * WINDOW_KIBIBYTES, C)).isGreaterThan(LONG_WAIT);
  }

  private Duration timeToFill(int kibibytes) {
    Duration began = story.now();
    fill(B, kibibytes);
    return story.now().minus(began);
  }

  private Duration timeToWakeBehind(int kibibytes, NodeId slow) {
    var waiting = story.send(robot.prepare(Verbs.claim().setWaitMs(60_000)), slow);
    story.runFor(ofSeconds(1));
    story.node(slow).slowDiskBy(SLOW_OPERATION);
    fill(B, kibibytes);

    Duration began = story.now();
    enqueue(B, "awaited");
    assertThat(waiting.await().getClaims().getTasksList()).hasSize(1);
    return story.now().minus(began);
  }
}

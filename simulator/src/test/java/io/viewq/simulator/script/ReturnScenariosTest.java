package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A node that has been away passes requests on, until it has applied what it missed. */
final class ReturnScenariosTest extends DeviceStory {

  static final List<NodeId> SEQUENCER_AND_FOLLOWER = List.of(A, E);

  ReturnScenariosTest() {
    super(Setup.plain(5).relayed());
  }

  @AfterEach
  void allPromisesHold() {
    story.finish();
  }

  @ParameterizedTest
  @FieldSource("SEQUENCER_AND_FOLLOWER")
  void oneThatWakesKeepsNobodyWaiting(NodeId node) {
    story.node(node).setPaused(true);
    workWithoutIt();
    story.node(node).setApplyBlocked(true);
    story.node(node).setPaused(false);

    assertPromptAt(node);
    story.runFor(ofSeconds(1));
    assertPromptAt(node);
    assertServesItselfOnceItHasApplied(node);
  }

  @Test
  void nodesThatAllPausedServeThemselvesAgain() {
    Stream.of(ALL).forEach(node -> story.node(node).setPaused(true));
    story.runFor(ofSeconds(1));
    Stream.of(ALL).forEach(node -> story.node(node).setPaused(false));

    assertPromptAt(E);
    assertServesItselfOnceItHasApplied(E);
  }

  private void workWithoutIt() {
    fill(C, 3);
    story.runFor(ofSeconds(1));
  }

  private void assertServesItselfOnceItHasApplied(NodeId node) {
    story.node(node).setApplyBlocked(false);
    story.runFor(ofSeconds(1));
    long passedOn = story.node(node).passedOn();
    assertPromptAt(node);
    assertThat(story.node(node).passedOn()).isEqualTo(passedOn);
  }

  private void assertPromptAt(NodeId node) {
    Duration began = story.now();
    assertThat(story.send(robot.prepare(Verbs.claim()), node).await().hasClaims()).isTrue();
    assertThat(story.now().minus(began)).isLessThan(ofMillis(50));
  }
}

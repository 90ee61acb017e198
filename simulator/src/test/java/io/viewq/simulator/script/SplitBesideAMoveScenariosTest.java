package io.viewq.simulator.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.MapChange;
import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The parent's roster changes while its replicas prepare a split. */
final class SplitBesideAMoveScenariosTest extends SplitStory {
  SplitBesideAMoveScenariosTest() {
    super(Sites.FIRST_IS_ADDED);
  }

  @Test
  void aNodeThatJoinedTheParentMeanwhileKeepsItsForkUntilItHearsOfTheDecision() {
    NodeId newcomer = Scenario.D;
    REPLICAS.forEach(node -> story.node(node).allowCopies(false));
    move("", zone);
    story
        .sites()
        .split(
            new MapChange.Add(List.of(new MapChange.Newcomer(Setup.addressOf(newcomer), "", ""))),
            /* force= */ true);
    story.sites().split(new MapChange.Drain(List.of(Scenario.C)), /* force= */ true);
    story.runUntil(
        "D has taken the place of C",
        () ->
            story.sites().map().group(0).hasArrived()
                && story.sites().map().splitOf(CHILD).orElseThrow().copied().contains(newcomer));
    story.node(newcomer).setCutFromRegistry(true);

    REPLICAS.forEach(node -> story.node(node).allowCopies(true));
    story.runUntil("D has forked", () -> forkers().contains(newcomer));
    story.runFor(Duration.ofSeconds(2));

    story.finish();
    assertThat(hasInstalled(newcomer, CHILD)).isFalse();
  }
}

package io.viewq.simulator.directory;

import static io.viewq.simulator.directory.PromotionStory.HOST;
import static io.viewq.simulator.directory.PromotionStory.REPLICAS;
import static io.viewq.simulator.directory.PromotionStory.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Work at a site with a standby that waits for nodes which it could do without. */
final class WaitingForAbsentNodesScenariosTest {
  private static final int PATIENCE_MILLIS = 30_000;

  private final World world = new World(1, Trace.Printing.NONE);

  @Test
  @KnownIssue("any one node of a site may be the only one that knows of a promotion")
  void aSplitThatWasUnderWayAtARecoveryWaitsForEveryNodeOfTheHost() {
    PromotionStory story = new PromotionStory(world, "");
    story.addStandby(REPLICAS);
    story.machines.cutOff(story.machinesAt(SITE));
    assertThat(story.operator.move(SITE + "-dock", "")).isTrue();
    OldCopies old = story.story.copy();
    Node dead = story.machinesAt(HOST).getLast();
    dead.crash();

    story.story.forget(old, Set.of());
    story.story.reunite();

    assertThat(story.machines.poll(PATIENCE_MILLIS, () -> isDecided(story))).isFalse();
    dead.start();
    assertThat(story.machines.poll(PATIENCE_MILLIS, () -> isDecided(story))).isTrue();
  }

  @Test
  @KnownIssue("a rebooted disk may be an old copy, and one of three cannot outvote it")
  void withThreeSitesAPromotionWaitsIfAnotherOfTheDirectorysNodesLosesPower() {
    PromotionStory story = new PromotionStory(world, "north");
    story.addStandby(REPLICAS);
    assertThat(story.awaitCurrent()).isTrue();
    List<Node> lost = story.machinesAt(SITE);
    lost.forEach(Node::crash);
    story.machines.runFor(2_000);
    Topology map = story.operator.map();
    Node seat =
        story.machinesAt("north").stream()
            .filter(it -> map.directoryReplicas().contains(it.name()))
            .findAny()
            .orElseThrow();

    seat.reboot();
    seat.start();

    assertThat(story.promote(HOST)).isEmpty();
    story.operator.recoverDirectory();
    assertThat(story.promote(HOST)).isPresent();
  }

  private static boolean isDecided(PromotionStory story) {
    return story.operator.map().splits().getFirst().isDecided();
  }
}

package io.viewq.simulator.directory;

import static io.viewq.simulator.directory.PromotionStory.HOST;
import static io.viewq.simulator.directory.PromotionStory.REPLICAS;
import static io.viewq.simulator.directory.PromotionStory.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.MapChange;
import io.viewq.group.Checkpoint;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a promotion makes of what is left at the host: one seat of a switch, or only copies. */
final class SurvivingReplicaTest {
  private static final String ZONE = SITE + "-dock";

  private final PromotionStory story = new PromotionStory(new World(1, Trace.Printing.NONE), "");
  private final Machines machines = story.machines;
  private final int group = story.operator.map().zones().groupOf(ZONE);

  @Test
  void aPromotionLeavesOutWhatThatReplicaDoesNotKnowToBeStable() {
    story.addStandby(REPLICAS);
    assertThat(story.awaitCurrent()).isTrue();
    var _ = story.operator.change(new MapChange.SwitchSite(SITE, HOST)).orElseThrow();
    machines.await("the host has a seat", 60_000, () -> seatAtHost().isPresent());
    Node survivor = seatAtHost().orElseThrow();
    // That holds up the switch.
    story.machinesAt(HOST).stream().filter(it -> !it.equals(survivor)).forEach(Node::crash);
    machines.runFor(2_000);
    for (int millis = 0; millis < 60_000 && !hasTail(survivor); millis++) {
      machines.runFor(1);
    }

    List<Node> old = story.machinesAt(SITE);
    machines.cutOff(old);
    old.forEach(Node::wipe);
    story.machinesAt(HOST).stream().filter(it -> !it.equals(survivor)).forEach(Node::start);
    machines.runFor(5_000);
    assertThat(hasTail(survivor)).isTrue();
    long stablePosition = replicaAt(survivor).delivered().position();
    Fence fence = story.promote(HOST).orElseThrow();
    story.recover(fence);

    assertThat(story.latest(fence).group(group).orElseThrow().keptTo()).isEqualTo(stablePosition);
    story.requireKeptAsTold(fence);
  }

  @Test
  void aPromotionFromCopiesAloneCountsTheOutageTowardsTheRetryWindow() {
    story.addStandby(REPLICAS);
    assertThat(story.awaitCopied()).isNotEmpty();
    story.machinesAt(SITE).forEach(Node::wipe);
    machines.runFor(60_000);

    story.recover(story.promote(HOST).orElseThrow());

    Checkpoint first = replicaAt(seatAtHost().orElseThrow()).delivered();
    assertThat(first.elapsedMillis() - first.timeMillis()).isBetween(59_000L, 80_000L);
  }

  private boolean hasTail(Node node) {
    ReplicaState replica = replicaAt(node);
    return replica.logEnd().orElseThrow().index() > replica.delivered().index();
  }

  private ReplicaState replicaAt(Node node) {
    return machines.answer(node.running().orElseThrow().replicas()).orElseThrow().stream()
        .filter(it -> it.group() == group)
        .findAny()
        .orElseThrow();
  }

  private Optional<Node> seatAtHost() {
    return story.machinesAt(HOST).stream()
        .filter(
            it ->
                story
                    .operator
                    .map()
                    .replicasOf(group)
                    .contains(it.running().orElseThrow().config().self()))
        .findFirst();
  }
}

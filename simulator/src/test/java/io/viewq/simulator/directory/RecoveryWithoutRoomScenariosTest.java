package io.viewq.simulator.directory;

import static io.viewq.simulator.directory.PromotionStory.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.group.Status;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The only disk that is left has entries in doubt, and no room for a second copy of its group. */
final class RecoveryWithoutRoomScenariosTest {
  private static final String ZONE = SITE + "-dock";

  private final World world = new World(1, Trace.Printing.NONE);
  private final PromotionStory story = new PromotionStory(world, "");
  private final Machines machines = story.machines;
  private final List<Node> nodes = story.machinesAt(SITE);
  private final int group = story.operator.map().zones().groupOf(ZONE);

  @Test
  void theGroupGoesOnOnceWhatIsLeftOutHasBeenListed() {
    List<Observation> seen = new ArrayList<>();
    world.watch(seen::add);
    machines.await("the group serves", 60_000, () -> nodes.stream().allMatch(this::isReady));
    Node survivor =
        nodes.stream()
            .filter(it -> statusAt(it).role() == Status.Role.SEQUENCER)
            .findAny()
            .orElseThrow();
    var _ = story.story.owners.suspend();
    nodes.stream().filter(it -> !it.equals(survivor)).forEach(Node::wipe);
    enqueueAt(survivor, "in-doubt");
    machines.runFor(1_000);
    nodes.forEach(node -> node.setRoom(1L << 30, /* groupBytes= */ 2L << 30));
    nodes.stream().filter(it -> !it.equals(survivor)).forEach(Node::start);
    machines.runFor(5_000);

    assertThat(story.operator.recoverGroup(group)).isTrue();

    machines.await("the group serves again", 60_000, () -> isReady(survivor));
    assertThat(seen)
        .noneMatch(Observation.StateSetAside.class::isInstance)
        .anyMatch(
            it -> it instanceof Observation.TaskSetAside task && task.line().contains("in-doubt"));
  }

  private void enqueueAt(Node node, String id) {
    NewTask.Builder task = NewTask.newBuilder().setId(id).setPayload(ByteString.copyFromUtf8("1"));
    Write.Builder write =
        Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue("orders").addTasks(task));
    ZoneProbes.send(
        node.running().orElseThrow(),
        group,
        Request.newBuilder().setZone(ZONE).setWrite(write),
        _ -> {});
  }

  private boolean isReady(Node node) {
    return node.running().map(it -> it.host().group(group)).isPresent() && statusAt(node).ready();
  }

  private Status statusAt(Node node) {
    return node.running().orElseThrow().host().group(group).status();
  }
}

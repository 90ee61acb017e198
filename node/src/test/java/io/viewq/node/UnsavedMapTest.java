package io.viewq.node;

import static io.viewq.cluster.TestClusters.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.RecordingCaller;
import io.viewq.api.backend.Backend;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Sizing;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.Request;
import io.viewq.state.validation.ValidRequest;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes share no group until one is drained, and n1 cannot save the map that says so. */
@Tag("slow")
@Timeout(TestClusters.LIMIT_SECONDS * 2)
class UnsavedMapTest {
  /** Well over what it takes to suspect a node that does not link. */
  private static final int AMPLE_MILLIS = 5_000;

  private final ClusterConfig cluster = TestClusters.cluster(2, 8, 1);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Node> nodes = new ArrayList<>();

  @TempDir private Path disks;

  @AfterEach
  void noNodeFailed() throws IOException {
    nodes.forEach(Node::close);
    for (NodeId node : cluster.names()) {
      MappedWitness.delete(new Owner(cluster.name(), node));
    }
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void allGroupsAreServedEverywhereWhileTheMovesWait(int drained) throws Exception {
    List<Backend> both = List.of(start(1), start(2));
    Backend sound = both.getLast();
    await("all to be founded", () -> mapAt(sound).groups().stream().allMatch(Placement::founded));
    Path obstacle = obstruct(disks.resolve("data1/map.new"));

    change(sound, new MapChange.Drain(List.of(new NodeId(drained))));
    await("the moves to begin", () -> mapAt(sound).hasMoved());
    Thread.sleep(AMPLE_MILLIS);

    for (Backend node : both) {
      for (int group = 0; group < cluster.groups(); group++) {
        assertThat(comesToServe(node, group)).as("group %d is served", group).isTrue();
      }
    }
    assertThat(mapAt(sound).isSettled()).isFalse();

    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
    await("the moves", () -> mapAt(sound).isSettled());
  }

  /** Permissions would not stop root. A save that is under way holds the name for a moment. */
  private static Path obstruct(Path draft) throws InterruptedException {
    Path obstacle = draft.resolve("in-the-way");
    await("the obstacle", () -> obstacle.toFile().mkdirs());
    return obstacle;
  }

  private boolean comesToServe(Backend node, int group) throws Exception {
    Request read =
        Request.newBuilder()
            .setZone(zoneIn(group))
            .setGetQueue(GetQueue.newBuilder().setQueue("pick"))
            .build();
    long end = System.nanoTime() + TestClusters.LIMIT_SECONDS * 1_000_000_000L;
    while (System.nanoTime() - end < 0) {
      RecordingCaller caller = new RecordingCaller();
      node.submit(ValidRequest.of(read), caller);
      if (!Replies.asksForRetry(caller.await().getFailure().getCode())) {
        return true;
      }
      Thread.sleep(20);
    }
    return false;
  }

  private String zoneIn(int group) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "zone" + number)
        .filter(zone -> Zones.groupOf(zone, cluster.groups()) == group)
        .findFirst()
        .orElseThrow();
  }

  private Backend start(int number) throws IOException {
    nodes.add(
        Node.start(
            new NodeConfig(new NodeId(number), cluster),
            new NodePlaces(
                disks.resolve("home" + number),
                disks.resolve("home" + number),
                disks.resolve("data" + number)),
            new Sizing(1, 1, 1, new MemoryPlan(32 << 20)),
            failures::add));
    return nodes.getLast().backend();
  }

  private static Topology mapAt(Backend node) {
    return node.administration().map().map();
  }

  private static void change(Backend node, MapChange change) throws InterruptedException {
    await(
        "the change",
        () ->
            node.administration().propose(Proposal.of(change)).join()
                instanceof ProposalResult.Accepted);
  }
}

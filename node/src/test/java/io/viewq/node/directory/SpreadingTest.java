package io.viewq.node.directory;

import static io.viewq.cluster.TestClusters.await;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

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
import io.viewq.node.Node;
import io.viewq.node.NodePlaces;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The directory on five whole nodes, and the map's way over real sockets to many more. With {@code
 * -Dviewq.nodes=1000} it has the full size, which needs a large machine.
 */
class SpreadingTest {
  private static final int NODES = Integer.getInteger("viewq.nodes", 50);
  private static final int GROUPS = NODES * 64 / 100;
  private static final int ROOTS = 5;
  private static final int RACKS = 5;

  private final ClusterConfig cluster = TestClusters.cluster(NODES, GROUPS, ROOTS);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Node> roots = new ArrayList<>();
  private final List<Bystander> others = new ArrayList<>();

  @TempDir Path disks;

  @AfterEach
  void noNodeFailed() throws IOException {
    roots.forEach(Node::close);
    for (Bystander other : others) {
      other.close();
    }
    for (int number = 1; number <= ROOTS; number++) {
      MappedWitness.delete(new Owner(cluster.name(), new NodeId(number)));
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void theMapReachesEveryNodeAtTheStartAndAroundASilentRack() throws Exception {
    startAll();
    awaitAt(others, "all foundings", map -> map.groups().stream().allMatch(Placement::founded));

    Predicate<Bystander> isInRack = other -> other.name.number() % RACKS == 1;
    List<Bystander> survivors = others.stream().filter(not(isInRack)).toList();
    CompletableFuture<Void> outage = new CompletableFuture<>();
    others.stream().filter(isInRack).forEach(other -> other.silenceUntil(outage));
    roots.getFirst().close(); // The rack's first node sequences the directory.
    Thread.sleep(Bystander.REPORT_MILLIS);

    Directory leaf = survivors.getLast().directory;
    Proposal drain = Proposal.of(new MapChange.Drain(List.of(new NodeId(NODES / 2))));
    await("the change", () -> leaf.propose(drain).join() instanceof ProposalResult.Accepted);
    Predicate<Topology> hasChanged = map -> map.ring().size() == NODES - 1;
    awaitAt(survivors, "the change", hasChanged);

    outage.complete(null);
    awaitAt(others, "the change", hasChanged);
  }

  private void startAll() throws IOException {
    Topology map = Topology.of(cluster);
    Map<NodeId, List<Integer>> groupsByReporter =
        IntStream.range(0, GROUPS)
            .boxed()
            .collect(groupingBy(group -> Collections.max(map.replicasOf(group))));
    for (NodeId name : cluster.names().reversed()) {
      NodeConfig config = new NodeConfig(name, cluster);
      Path home = Files.createDirectory(disks.resolve(name.toString()));
      if (name.number() > ROOTS) {
        List<Integer> groups = groupsByReporter.getOrDefault(name, List.of());
        others.addFirst(new Bystander(config, home, groups, failures::add));
      } else {
        Sizing sizing = new Sizing(1, 1, 1, new MemoryPlan(32 << 20));
        roots.addFirst(
            Node.start(
                config, new NodePlaces(home, home, home.resolve("data")), sizing, failures::add));
      }
    }
  }

  private static void awaitAt(List<Bystander> nodes, String what, Predicate<Topology> isThere)
      throws InterruptedException {
    for (Bystander node : nodes) {
      await(what + " at " + node.name, () -> isThere.test(node.directory.map()));
    }
  }
}

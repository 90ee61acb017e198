package io.viewq.server.directory;

import static io.viewq.server.TestClusters.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.server.Node;
import io.viewq.server.TestClusters;
import io.viewq.server.api.Backend;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.MemoryPlan;
import io.viewq.server.config.NodeConfig;
import io.viewq.server.config.Protection;
import io.viewq.server.config.Sizing;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.peer.Connection;
import io.viewq.server.peer.Dialer;
import io.viewq.server.peer.Identity;
import io.viewq.server.peer.Link;
import io.viewq.server.peer.Purpose;
import io.viewq.server.security.Certificates;
import io.viewq.server.security.NodeSecurity;
import io.viewq.server.security.SecureDirectory;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A secure node starts while the directory is down, and a newer map is slow to arrive. */
@Tag("slow")
@Timeout(180)
class AnnouncedMapTest {
  private final ClusterConfig cluster = TestClusters.cluster(4, 4, 3, Protection.SECURE);
  private final Topology first = Topology.of(cluster);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Node> nodes = new ArrayList<>();

  @TempDir private Path scratch;

  @AfterEach
  void noNodeFailed() throws IOException {
    nodes.forEach(Node::close);
    for (NodeId node : cluster.names()) {
      MappedWitness.delete(new Owner(cluster.name(), node));
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void nodesTakeNoTokenWhileANewerMapIsOnItsWayToOneOfThem() throws Exception {
    foundAndStop();
    NodeId late = anyOf(cluster.names(), first.directoryReplicas());
    NodeId partner = anyOf(first.replicasOf(first.groupsOf(late).getFirst()), List.of(late));
    Backend told = start(late);
    Backend untold;
    try (IoLoop loop = new IoLoop("announcer", failures::add)) {
      announceANewerMap(loop, anyOf(cluster.names(), List.of(late, partner)), late);

      untold = start(partner);
      await("ready replicas", () -> hasReadyReplica(told) && hasReadyReplica(untold));
      // Longer than the word lasts unless it is renewed.
      Thread.sleep(AwaitedMap.ROUNDS * AwaitedMap.ROUND_MILLIS + 4_000);

      assertThat(told.isServing()).isFalse();
      assertThat(untold.isServing()).isFalse();
    }

    await("both to do without a map that nobody has", () -> told.isServing() && untold.isServing());
  }

  private static boolean hasReadyReplica(Backend node) {
    return node.replicas().join().stream().anyMatch(replica -> replica.status().ready());
  }

  private void foundAndStop() throws Exception {
    SecureDirectory.create(scratch.resolve("site"), cluster, Certificates.generated(cluster));
    for (NodeId node : cluster.names()) {
      Backend _ = start(node);
    }
    await("all to be ready", () -> nodes.stream().allMatch(node -> node.backend().isReady()));
    await(
        "all to have saved a map",
        () -> cluster.names().stream().allMatch(it -> Files.exists(home(it).resolve("data/map"))));
    nodes.forEach(Node::close);
    nodes.clear();
  }

  /** The answer to a question on the same link shows that the announcement has been read. */
  private void announceANewerMap(IoLoop loop, NodeId from, NodeId to) throws Exception {
    NodeConfig config = new NodeConfig(from, cluster);
    NodeSecurity security = requireNonNull(NodeSecurity.read(home(from), config));
    Identity identity = new Identity(config, 1, security.tls(), () -> first);
    CompletableFuture<Void> answered = new CompletableFuture<>();
    Link.Listener listener =
        new Link.Listener() {
          @Override
          public void received(Link link, ByteBuffer frame) {
            if (DirectoryFrame.decode(frame) instanceof DirectoryFrame.Answers) {
              answered.complete(null);
            }
          }

          @Override
          public void closed(Link link) {}
        };
    Dialer dialer = new Dialer(identity, Purpose.DIRECTORY, loop);
    Dialer.Outcome announcing =
        new Dialer.Outcome() {
          @Override
          public void connected(Connection connection) {
            Link link = connection.open(listener);
            new DirectoryFrame.Has(1_000_000).sendOn(link);
            new DirectoryFrame.Asks(1, 0, Proposal.of(new Change.Revoke(List.of()))).sendOn(link);
          }

          @Override
          public void failed(boolean refused) {
            dialer.dial(to, this);
          }
        };
    loop.execute(() -> dialer.dial(to, announcing));
    loop.start();
    answered.get();
  }

  private Backend start(NodeId node) throws IOException {
    nodes.add(
        Node.start(
            new NodeConfig(node, cluster),
            new MapSeed(home(node), cluster.name()),
            home(node).resolve("data"),
            new Sizing(1, 1, 1, new MemoryPlan(32 << 20)),
            failures::add));
    return nodes.getLast().backend();
  }

  private Path home(NodeId node) {
    return scratch.resolve("site").resolve(node.toString());
  }

  private static NodeId anyOf(List<NodeId> nodes, List<NodeId> except) {
    return nodes.stream().filter(node -> !except.contains(node)).findFirst().orElseThrow();
  }
}

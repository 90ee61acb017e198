package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.FakeNode.Received;
import io.viewq.client.io.DeafPort;
import io.viewq.protocol.Framing;
import io.viewq.protocol.wire.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients with few ways into the cluster: one live node, a balancer, or a name for all nodes. */
class WayInTest extends ScriptedTest {
  private static final Duration HEDGE = Duration.ofMillis(200);

  private final List<DeafPort> deafPorts = new ArrayList<>();

  @AfterEach
  void closePorts() throws IOException {
    for (DeafPort port : deafPorts) {
      port.close();
    }
  }

  @Test
  @Tag("slow")
  void oneLiveNodeIsFoundAmongMachinesThatAreOff() throws Exception {
    List<String> nodes = new ArrayList<>(List.of(cluster.node(1).address()));
    deafHttpPorts(7).forEach(port -> nodes.add("127.0.0.1:" + port));
    try (IoThreads thread = new IoThreads(1)) {
      // Each client draws its own order.
      var builder = ViewqClient.builder(nodes).threads(thread).minHedgeDelay(HEDGE);
      var maps = Stream.generate(() -> builder.build().describeCluster().start()).limit(20);
      for (var map : maps.toList()) {
        assertThat(map.get().getNodesCount()).isEqualTo(5);
      }
    }
  }

  @Test
  @Tag("slow")
  void aBalancerIsDialledAgainThoughTheReplicasAreOutOfReach() throws Exception {
    cluster.placeOn(1, 2, 3, 4, 5);
    cluster.advertise(deafHttpPorts(5));
    cluster.script = copy -> copy.answer(cancelled());
    Session session = open(cluster.client().minHedgeDelay(HEDGE));

    Thread.sleep(17_000); // Longer than a connection that is not wanted stays open.

    assertThat(cluster.node(1).connections()).isEqualTo(1);
    assertThat(session.cancel("t").run()).isEqualTo(cancelled().getChanged());
  }

  @Test
  void aBalancersConnectionToANodeThatIsCutOffIsReplaced() throws Exception {
    IntStream.rangeClosed(1, 3).mapToObj(cluster::node).forEach(FakeNode::kill);
    var cancel = open(cluster.client(cluster.node(5))).cancel("t").start();
    Received first = cluster.next();
    cluster.script =
        copy -> {
          if (copy.socket().equals(first.socket())) {
            copy.refuse(ErrorCode.NO_QUORUM);
          } else {
            copy.answer(cancelled());
          }
        };
    first.refuse(ErrorCode.NO_QUORUM);

    assertThat(cancel.get()).isEqualTo(cancelled().getChanged());
  }

  @Test
  void aNamesFrozenAddressIsLeftForItsNext(@TempDir Path directory) throws Exception {
    Path hosts = directory.resolve("hosts");
    Files.writeString(hosts, "127.0.0.2 viewq.test\n127.0.0.1 viewq.test\n");
    int port = cluster.node(1).httpPort();
    // The kernel takes connections for a process that does not.
    try (var _ =
        new ServerSocket(port + Framing.PORT_OFFSET, 50, InetAddress.ofLiteral("127.0.0.2"))) {
      Process program =
          java("-Djdk.net.hosts.file=" + hosts, CountNodes.class.getName(), "viewq.test:" + port)
              .start();
      assertThat(program.inputReader().lines()).containsExactly("5 nodes");
    }
  }

  private List<Integer> deafHttpPorts(int count) throws IOException {
    while (deafPorts.size() < count) {
      deafPorts.add(new DeafPort(InetAddress.getLoopbackAddress(), 0));
    }
    return deafPorts.stream().map(deaf -> deaf.port() - Framing.PORT_OFFSET).toList();
  }

  static final class CountNodes {
    private CountNodes() {}

    static void main(String[] nodes) {
      Call<?> describe = ViewqClient.connect(nodes).describeCluster();
      var reply = describe.wholeReply().deadline(Duration.ofSeconds(45)).run();
      System.out.println(reply.getCluster().getNodesCount() + " nodes");
    }
  }
}

package io.viewq.node.peer;

import static io.viewq.cluster.TestClusters.next;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.security.NodeSecurity;
import io.viewq.cluster.security.SecureDirectory;
import io.viewq.cluster.security.Tls;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes on one host, so that only their certificates tell them apart. */
class SecurePeersTest {
  private final ClusterConfig cluster = onOneHost(TestClusters.cluster(3, 1, 3, Protection.SECURE));
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final IoLoop loop = new IoLoop("test", failures::add);
  @TempDir private Path scratch;

  @BeforeEach
  void create() throws IOException {
    SecureDirectory.create(scratch.resolve("ours"), cluster, Certificates.generated(cluster));
    loop.start();
  }

  @AfterEach
  void noNodeFailed() throws Exception {
    loop.close();
    for (AutoCloseable part : opened) {
      part.close();
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void aNodeIsAcceptedAsItselfOnly() throws Exception {
    listenAsTwo(tls("ours", 2));

    assertThat(dialAsOne(tls("ours", 3))).isEqualTo("connected n2"); // It is told who answered.
    assertThat(dialAsOne(null)).isEqualTo("failed");
    assertThat(events).isEmpty();

    assertThat(dialAsOne(tls("ours", 1))).isEqualTo("connected n2");
    assertThat(next(events)).isEqualTo("accepted n1");
  }

  @Test
  void theNodeThatAnswersMustBeTheOneThatWasDialled() throws Exception {
    listenAsTwo(tls("ours", 3));

    assertThat(dialAsOne(tls("ours", 1))).isEqualTo("failed");
  }

  @Test
  void theRightNameFromAnotherAuthorityIsRefused() throws Exception {
    Path theirs =
        SecureDirectory.create(scratch.resolve("theirs"), cluster, Certificates.generated(cluster))
            .getFirst();
    String ours = Files.readString(scratch.resolve("ours/ca.pem"));
    Files.writeString(theirs.resolve("ca.pem"), ours + Files.readString(theirs.resolve("ca.pem")));
    listenAsTwo(tls("ours", 2));

    assertThat(dialAsOne(tls("theirs", 1))).isEqualTo("failed");
    assertThat(events).isEmpty();
  }

  private Tls tls(String directory, int node) {
    Path home = scratch.resolve(directory).resolve("n" + node);
    Tls tls = NodeSecurity.read(home, home, NodeFile.read(home)).tls();
    opened.push(tls);
    return tls;
  }

  private void listenAsTwo(Tls tls) throws IOException {
    PeerPort.Acceptor acceptor =
        new PeerPort.Acceptor(loop, connection -> events.add("accepted " + connection.peer()));
    opened.push(PeerPort.open(identity(2, tls), _ -> acceptor, failures::add));
  }

  private String dialAsOne(Tls tls) throws InterruptedException {
    BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
    Dialer.Outcome outcome =
        new Dialer.Outcome() {
          @Override
          public void connected(PeerConnection connection) {
            outcomes.add("connected " + connection.peer());
          }

          @Override
          public void failed(boolean refused) {
            outcomes.add("failed");
          }
        };
    loop.execute(
        () -> new Dialer(identity(1, tls), Purpose.DATA, loop).dial(new NodeId(2), outcome));
    return next(outcomes);
  }

  private PeerIdentity identity(int node, Tls tls) {
    return new PeerIdentity(
        new NodeConfig(new NodeId(node), cluster), node, tls, () -> Topology.of(cluster));
  }

  private static ClusterConfig onOneHost(ClusterConfig apart) {
    Address first = apart.nodes().getFirst();
    List<Address> nodes =
        Stream.of(0, 10, 20).map(step -> new Address(first.host(), first.port() + step)).toList();
    return new ClusterConfig(
        apart.id(), nodes, 1, 3, apart.retryWindow(), apart.keepFinished(), apart.protection());
  }
}

package io.viewq.node.peer;

import static io.viewq.cluster.TestClusters.next;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Locator;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import io.viewq.protocol.AddressBook;
import io.viewq.storage.WholeFile;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes whose map has host names. Each listens at one of three loopback addresses. */
class NamedPeersTest {
  private final ClusterConfig places = TestClusters.cluster(3, 1, 1, Protection.INSECURE);
  private final Topology map =
      Topology.of(clusterAt(new Address("n1.test", port()), new Address("n2.test", port())));
  private final FakeNames names = new FakeNames();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<PeerPort> ports = new ArrayList<>();
  private final IoLoop loop = new IoLoop("test", failures::add);

  @BeforeEach
  void start() {
    names.put("n1.test", place(0));
    names.put("n2.test", place(1));
    loop.start();
  }

  @AfterEach
  void noNodeFailed() {
    ports.forEach(PeerPort::close);
    loop.close();
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerIsFoundWhereItWasWhileTheNameServerFails(boolean byHanging) throws Exception {
    PeerIdentity one = node(1, 0);
    node(2, 1);
    assertThat(dial(one, 2)).isEqualTo("connected");

    names.fail(byHanging);

    assertThat(dial(one, 2)).isEqualTo("connected");
    assertThat(dial(one, 2)).isEqualTo("connected");
  }

  @Test
  void aPeerIsFollowedToItsNewAddress() throws Exception {
    PeerIdentity one = node(1, 0);
    node(2, 2);
    assertThat(dial(one, 2)).isEqualTo("refused");

    names.put("n2.test", place(2));

    assertThat(dial(one, 2)).isEqualTo("connected");
  }

  @Test
  void eachAddressOfANameIsTriedAndOnlyTheOneThatWorkedShowsADeath() throws Exception {
    names.put("n2.test", place(2), place(1));
    PeerIdentity one = node(1, 0);
    node(2, 1);

    assertThat(dial(one, 2)).isEqualTo("failed");
    assertThat(dial(one, 2)).isEqualTo("connected");
    assertThat(dial(one, 2)).isEqualTo("connected");
    ports.removeLast().close();
    assertThat(dial(one, 2)).isEqualTo("refused");
    assertThat(dial(one, 2)).isEqualTo("failed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatStartsWithoutANameServerCallsItsPeersBack(boolean byHanging) throws Exception {
    PeerIdentity two = node(2, 1);
    assertThat(dial(two, 1)).isEqualTo("refused");
    names.fail(byHanging);
    PeerIdentity one = node(1, 0);
    assertThat(dial(one, 2)).isEqualTo("failed");

    assertThat(dial(two, 1)).isEqualTo("connected");

    assertThat(dial(one, 2)).isEqualTo("connected");
  }

  @Test
  void aCopyOfAPeerIsNotCalledBackWhileTheNameServerAnswers() throws Exception {
    PeerIdentity one = node(1, 0);
    PeerIdentity copy = node(2, 2);
    assertThat(dial(copy, 1)).isEqualTo("connected");

    assertThat(dial(one, 2)).isEqualTo("refused");
    assertThat(dial(one, 2)).isEqualTo("refused");
  }

  @Test
  void aCopyThatCalledFirstGivesWayToTheOriginal() throws Exception {
    PeerIdentity two = node(2, 1);
    assertThat(dial(two, 1)).isEqualTo("refused");
    Hello original = hello(1);
    Hello copy = hello(7);

    two.processes().seat(copy, at(2));
    assertThatNoException().isThrownBy(() -> two.check(from(at(0)), original));

    two.processes().seat(original, at(0));
    assertThatThrownBy(() -> two.check(from(at(2)), copy)).hasMessageContaining("stop the copy");
    assertThatThrownBy(() -> two.check(from(at(0)), copy)).hasMessageContaining("stop the copy");
  }

  @Test
  void addressesOutliveTheProcessAndADamagedLine(@TempDir Path data) throws Exception {
    try (RealDisk disk = new RealDisk(data)) {
      WholeFile file = WholeFile.addresses(disk);
      new SavedAddresses(names.newBook(), file, () -> map).update();
      file.write(("\0x\n\n" + new String(file.read().orElseThrow(), US_ASCII)).getBytes(US_ASCII));
      names.fail(/* byHanging= */ true);
      PeerIdentity one = node(1, 0);
      node(2, 1);

      var _ = new SavedAddresses(one.locator().book(), file, () -> map);

      assertThat(dial(one, 2)).isEqualTo("connected");
    }
  }

  /** Returns what that process of n1 says to n2. */
  private Hello hello(long process) {
    ClusterConfig cluster = clusterAt(places.nodes().get(0), places.nodes().get(1));
    return new PeerIdentity(new NodeConfig(new NodeId(1), cluster), process, null, () -> map)
        .hello(new NodeId(2), Purpose.HEARTBEAT);
  }

  private SocketAddress at(int place) {
    return new InetSocketAddress(InetAddress.ofLiteral(place(place)), port());
  }

  private static Channel from(SocketAddress source) {
    return new EmbeddedChannel() {
      @Override
      protected SocketAddress remoteAddress0() {
        return source;
      }
    };
  }

  /** Starts a node that knows no address yet. Its own settings keep it to that one place. */
  private PeerIdentity node(int number, int place) throws IOException {
    Address own = places.nodes().get(place);
    Address other = new Address("127.0.0.1", port());
    ClusterConfig cluster = number == 1 ? clusterAt(own, other) : clusterAt(other, own);
    AddressBook book = names.newBook();
    PeerIdentity identity =
        new PeerIdentity(
            new NodeConfig(new NodeId(number), cluster),
            number,
            null,
            () -> map,
            new Locator(book));
    ports.add(PeerPort.open(identity, _ -> new PeerPort.Acceptor(loop, _ -> {}), failures::add));
    return identity;
  }

  private String dial(PeerIdentity from, int to) throws InterruptedException {
    BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
    Dialer.Outcome outcome =
        new Dialer.Outcome() {
          @Override
          public void connected(PeerConnection connection) {
            outcomes.add("connected");
          }

          @Override
          public void failed(boolean refused) {
            outcomes.add(refused ? "refused" : "failed");
          }
        };
    loop.execute(() -> new Dialer(from, Purpose.DATA, loop).dial(new NodeId(to), outcome));
    return next(outcomes);
  }

  private ClusterConfig clusterAt(Address... nodes) {
    return new ClusterConfig(
        places.id(),
        List.of(nodes),
        1,
        1,
        places.retryWindow(),
        places.keepFinished(),
        places.protection());
  }

  private String place(int index) {
    return places.nodes().get(index).host();
  }

  private int port() {
    return places.nodes().getFirst().port();
  }
}

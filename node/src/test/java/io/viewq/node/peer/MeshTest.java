package io.viewq.node.peer;

import static io.viewq.cluster.TestClusters.next;
import static io.viewq.node.peer.TestPeers.identity;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.group.detector.LinkMeter.Reading;
import io.viewq.group.message.Flow;
import io.viewq.loop.IoLoop;
import io.viewq.state.levels.Program;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MeshTest {
  private final ClusterConfig cluster = TestClusters.cluster(3, 1, 3);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Peer> peers = new ArrayList<>();

  /** A node that has links of only one purpose. */
  private final class Peer implements Mesh.Listener {
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    final IoLoop loop = new IoLoop("test", failures::add);
    final Mesh mesh;
    final PeerPort port;

    Peer(int number) throws IOException {
      this(identity(cluster, number), Purpose.DATA);
    }

    Peer(PeerIdentity identity, Purpose purpose) throws IOException {
      List<NodeId> others = identity.map().get().neighboursOf(identity.self());
      mesh = new Mesh(identity, purpose, loop, this);
      loop.execute(() -> mesh.setPeers(others));
      port = PeerPort.open(identity, _ -> mesh.acceptor(), failures::add);
      loop.start();
      peers.add(this);
    }

    void send(int to, String text) {
      byte[] bytes = text.getBytes(UTF_8);
      loop.execute(() -> mesh.linkTo(new NodeId(to)).send(bytes.length).writeBytes(bytes));
    }

    void awaitFlow(int peer, Flow expected) throws InterruptedException {
      awaitLink(peer, "its flow was " + expected, link -> link.flow() == expected);
    }

    void awaitLink(int peer, String what, Predicate<PeerLink> holds) throws InterruptedException {
      BlockingQueue<Boolean> seen = new LinkedBlockingQueue<>();
      for (int looks = 0; looks < 3_000; looks++) {
        loop.execute(() -> seen.add(holds.test(mesh.linkTo(new NodeId(peer)))));
        if (next(seen)) {
          return;
        }
        Thread.sleep(10);
      }
      throw new AssertionError("the link never showed that " + what);
    }

    void close() {
      port.close();
      loop.close();
    }

    @Override
    public void received(NodeId from, ByteBuffer frame) {
      events.add(from + ": " + UTF_8.decode(frame));
    }

    @Override
    public void connected(NodeId peer) {
      events.add("connected " + peer);
    }

    @Override
    public void disconnected(NodeId peer) {
      events.add("disconnected " + peer);
    }

    @Override
    public void refused(NodeId peer) {
      events.add("refused " + peer);
    }
  }

  @AfterEach
  void noNodeFailed() {
    peers.forEach(Peer::close);
    assertThat(failures).isEmpty();
  }

  @Test
  void framesOfAnySizeArriveInOrder() throws Exception {
    Peer one = new Peer(1);
    Peer two = new Peer(2);
    assertThat(next(one.events)).isEqualTo("connected n2");
    assertThat(next(two.events)).isEqualTo("connected n1");
    List<String> texts = List.of("a", "b".repeat(32_764), "c".repeat(9 << 20), "d");
    for (String text : texts) {
      one.send(2, text);
      two.send(1, text);
    }
    for (String text : texts) {
      assertThat(next(one.events).equals("n2: " + text)).isTrue();
      assertThat(next(two.events).equals("n1: " + text)).isTrue();
    }
  }

  @Test
  void aLinkIsBehindWhileItsFramesWait() throws Exception {
    Peer one = new Peer(1);
    Peer two = new Peer(2);
    assertThat(next(one.events)).isEqualTo("connected n2");
    assertThat(next(two.events)).isEqualTo("connected n1");

    two.loop.execute(() -> two.mesh.setReading(false));
    one.awaitFlow(2, Flow.BEHIND);
    two.loop.execute(() -> two.mesh.setReading(true));
    one.awaitFlow(2, Flow.CLEAR);

    assertThat(one.events).as("the link stayed open").isEmpty();
  }

  @Test
  void probesCountAsUnansweredUntilThePeerReadsThem() throws Exception {
    Peer one = new Peer(1);
    Peer two = new Peer(2);
    assertThat(next(one.events)).isEqualTo("connected n2");
    assertThat(next(two.events)).isEqualTo("connected n1");

    two.loop.execute(() -> two.mesh.setReading(false));
    one.awaitLink(2, "ten probes wait", link -> probe(link).unansweredProbes() >= 10);
    two.awaitLink(1, "it is not judged", link -> probe(link).equals(Reading.NONE));
    two.loop.execute(() -> two.mesh.setReading(true));
    one.awaitLink(2, "no probe waits", link -> probe(link).unansweredProbes() == 0);
    one.awaitLink(2, "TCP counts packets", link -> probe(link).packets() >= 10);
  }

  @Test
  void aPeerThatStopsProbingStillEchoesAllProbes() throws Exception {
    Peer one = new Peer(1);
    Peer two = new Peer(2);
    assertThat(next(one.events)).isEqualTo("connected n2");
    assertThat(next(two.events)).isEqualTo("connected n1");
    two.awaitLink(1, "it has probed", link -> !probe(link).equals(Reading.NONE));

    one.awaitLink(2, "many probes have gone", link -> probe(link).packets() >= 40);

    one.awaitLink(2, "no probe waits", link -> probe(link).unansweredProbes() == 0);
  }

  private static Reading probe(PeerLink link) {
    link.probe();
    return link.reading();
  }

  @Test
  void theStampsAndPaddingOfTheLastReleaseAreSkipped() throws Exception {
    Peer two = new Peer(2);
    try (Socket socket = connect(2, hello(identity(cluster, 1), 2))) {
      assertThat(next(two.events)).isEqualTo("connected n1");
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(PeerLink.STAMP);
      out.writeLong(7);
      out.writeInt(PeerLink.PADDING);
      out.write(new byte[4 << 10]);
      out.writeInt(1);
      out.write('x');

      assertThat(next(two.events)).isEqualTo("n1: x");
    }
  }

  @Test
  void aLinkThatStopsAmidAFrameIsStuck() throws Exception {
    Peer two = new Peer(2);
    try (Socket socket = connect(2, hello(identity(cluster, 1), 2))) {
      assertThat(next(two.events)).isEqualTo("connected n1");
      new DataOutputStream(socket.getOutputStream()).writeInt(2_000);

      two.awaitFlow(1, Flow.STUCK);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void bothEndsNoticeADeathAndAReturn(int victim) throws Exception {
    Peer survivor = new Peer(2);
    Peer doomed = new Peer(victim);
    assertThat(next(survivor.events)).isEqualTo("connected n" + victim);
    doomed.close();
    assertThat(next(survivor.events)).isEqualTo("disconnected n" + victim);
    assertThat(next(survivor.events)).isEqualTo("refused n" + victim);
    assertThat(next(new Peer(victim).events)).isEqualTo("connected n2");
    assertThat(next(survivor.events)).isEqualTo("connected n" + victim);
  }

  @ParameterizedTest
  @EnumSource(Purpose.class)
  void aCopyOfANodeIsRefusedForAsLongAsTheOriginalLives(Purpose purpose) throws Exception {
    PeerIdentity identity = identity(cluster, 2);
    Peer original = new Peer(identity(cluster, 1), Purpose.HEARTBEAT);
    Peer two = new Peer(identity, Purpose.HEARTBEAT);
    assertThat(next(two.events)).isEqualTo("connected n1");
    Hello copy = identity(cluster, 1).hello(new NodeId(2), purpose);
    Channel channel = new EmbeddedChannel();

    assertThatThrownBy(() -> identity.check(channel, copy)).hasMessageContaining("another process");

    original.close();
    assertThat(next(two.events)).isEqualTo("disconnected n1");
    identity.check(channel, copy);
  }

  @Test
  void aMeshThatHasStoppedReadingTakesNothingInUntilItResumes() throws Exception {
    Peer one = new Peer(1);
    Peer two = new Peer(2);
    assertThat(next(one.events)).isEqualTo("connected n2");
    assertThat(next(two.events)).isEqualTo("connected n1");
    two.loop.execute(() -> two.mesh.setReading(false));
    two.send(1, "stopped");
    assertThat(next(one.events)).isEqualTo("n2: stopped");

    // A mesh that was reading would take the first in before the third had been answered.
    for (int i = 0; i < 3; i++) {
      one.send(2, "a");
      two.send(1, "b");
      assertThat(next(one.events)).isEqualTo("n2: b");
    }
    assertThat(two.events).isEmpty();

    two.loop.execute(() -> two.mesh.setReading(true));
    assertThat(next(two.events)).isEqualTo("n1: a");
  }

  @Test
  void aSilentLinkIsResetSoThatNothingOfItArrivesLater() throws Exception {
    Peer two = new Peer(2);
    try (Socket socket = connect(2, hello(identity(cluster, 1), 2))) {
      assertThat(next(two.events)).isEqualTo("connected n1");
      assertThat(next(two.events)).isEqualTo("disconnected n1");
      assertThatThrownBy(socket.getInputStream()::readAllBytes).isInstanceOf(SocketException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, (16 << 20) + 1})
  void anImpossibleLengthClosesTheLink(int length) throws Exception {
    Peer two = new Peer(2);
    try (Socket socket = connect(2, hello(identity(cluster, 1), 2))) {
      assertThat(next(two.events)).isEqualTo("connected n1");
      new DataOutputStream(socket.getOutputStream()).writeInt(length);
      assertThat(next(two.events)).isEqualTo("disconnected n1");
    }
  }

  @Test
  void strangersAreClosedAndDisturbNoLink() throws Exception {
    Peer one = new Peer(1);
    Peer two = new Peer(2);
    assertThat(next(one.events)).isEqualTo("connected n2");
    assertThat(next(two.events)).isEqualTo("connected n1");
    byte[] nextVersion = hello(identity(cluster, 1), 2);
    nextVersion[3]++;
    byte[] unknownPurpose = hello(identity(cluster, 1), 2);
    unknownPurpose[Hello.BYTES - 1] = 99;
    for (byte[] opening :
        List.of(
            "GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8),
            "VW".getBytes(UTF_8),
            nextVersion,
            unknownPurpose,
            hello(identity(TestClusters.cluster(3, 1, 3), 1), 2),
            hello(identity(withAnotherWindow(), 1), 2),
            hello(identity(cluster, 1), 3))) {
      try (Socket socket = connect(2, opening)) {
        assertThat(socket.getInputStream().readAllBytes().length).isIn(0, TestPeers.HELLO_BYTES);
      }
    }
    one.send(2, "still here");
    assertThat(next(two.events)).isEqualTo("n1: still here");
  }

  @Test
  void aRefusalNamesItsCause() {
    PeerIdentity two = identity(cluster, 2);
    Hello odd = identity(withAnotherWindow(), 1).hello(two.self(), Purpose.DATA);
    assertThatThrownBy(() -> two.check(odd)).hasMessageContaining("retry window 10m");
    assertThatThrownBy(() -> two.check(two.hello(two.self(), Purpose.DATA)))
        .hasMessage("it calls itself n2");
    assertThatThrownBy(() -> Hello.decode(Unpooled.copyInt(Hello.PREAMBLE + 1)))
        .hasMessageContaining("speaks version " + (Hello.VERSION + 1));
  }

  @Test
  void fieldsThatALaterReleaseAppendsToItsHelloAreSkipped() throws Exception {
    Peer two = new Peer(2);
    byte[] longer =
        Arrays.copyOf(hello(running(1, new Program("9.0.0", 1, 9), 1), 2), Hello.BYTES + 300);
    ByteBuffer.wrap(longer).putShort(Integer.BYTES, (short) 300);
    Arrays.fill(longer, TestPeers.HELLO_BYTES, longer.length, (byte) -1);

    try (Socket socket = connect(2, Arrays.copyOf(longer, Hello.BYTES))) {
      socket.getOutputStream().write(longer, Hello.BYTES, 300);
      assertThat(socket.getInputStream().readNBytes(TestPeers.HELLO_BYTES))
          .hasSize(TestPeers.HELLO_BYTES);
      socket.getOutputStream().write(new byte[] {0, 0, 0, 2, 'h', 'i'});

      assertThat(next(two.events)).isEqualTo("connected n1");
      assertThat(next(two.events)).isEqualTo("n1: hi");
    }
  }

  @Test
  void twoReleasesPairUntilTheLevelRisesAndThenBothSayWhyNot() {
    PeerIdentity older = running(1, new Program("1.0.0", 1, 1), 1);
    Program next = new Program("2.0.0", 1, 2);

    greet(older, running(2, next, 1));
    greet(running(2, next, 1), older);

    assertThatThrownBy(() -> greet(older, running(2, next, 2)))
        .hasMessage("n1 runs viewq 1.0.0, which is too old for the cluster's level, 2; upgrade it");
    assertThatThrownBy(() -> greet(running(2, next, 2), older))
        .isInstanceOf(BadFrameException.class)
        .hasMessageContaining("upgraded to level 2, and this is viewq 1.0.0");
    assertThatThrownBy(() -> greet(running(2, new Program("3.0.0", 2, 3), 1), older))
        .hasMessageContaining("n2 runs viewq 3.0.0, which shares no level");
  }

  @Test
  void aRemovedNodeIsToldSo() {
    Topology first = Topology.of(cluster);
    Topology withoutOne =
        new Topology(2, first.nodes().subList(1, 3), 3, List.of(), List.of(), List.of());
    PeerIdentity one = identity(cluster, 1);
    PeerIdentity two = new PeerIdentity(identity(cluster, 2).config(), 2, null, () -> withoutOne);

    Hello answer = two.answerTo(one.hello(two.self(), Purpose.DATA));

    assertThatThrownBy(() -> one.check(answer)).hasMessageContaining("this node has been removed");
  }

  @Test
  void aNewNodeWithoutAMapCallsNobodyRemoved() {
    ClusterConfig three = TestClusters.cluster(3, 1, 1);
    List<NodeId> listed = List.of(new NodeId(4), new NodeId(5), new NodeId(6));
    PeerIdentity newcomer =
        TestPeers.identity(
            TestClusters.withOrigin(three, new Origin.Added(listed, Optional.empty())), 4);
    Hello visit = TestPeers.identity(three, 1).hello(new NodeId(4), Purpose.DIRECTORY);

    assertThat(newcomer.answerTo(visit).to()).isEqualTo(new NodeId(1));
  }

  @Test
  void aPortInUseIsNamed() throws IOException {
    Peer one = new Peer(1);
    assertThatThrownBy(
            () -> PeerPort.open(identity(cluster, 1), _ -> one.mesh.acceptor(), failures::add))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("cannot listen for peers on port 17402");
  }

  private ClusterConfig withAnotherWindow() {
    return new ClusterConfig(
        cluster.id(),
        cluster.nodes(),
        1,
        3,
        Duration.ofSeconds(5),
        cluster.keepFinished(),
        cluster.protection());
  }

  private PeerIdentity running(int node, Program program, int level) {
    Topology map = Topology.of(cluster).withLevel(level);
    return new PeerIdentity(
        new NodeConfig(new NodeId(node), cluster, program), node, null, () -> map);
  }

  private static void greet(PeerIdentity from, PeerIdentity to) {
    to.check(new EmbeddedChannel(), Hello.decode(from.hello(to.self(), Purpose.DATA).encode()));
  }

  private static byte[] hello(PeerIdentity from, int to) {
    return ByteBufUtil.getBytes(from.hello(new NodeId(to), Purpose.DATA).encode());
  }

  private Socket connect(int node, byte[] opening) throws IOException {
    Address address = cluster.addressOf(new NodeId(node));
    Socket socket = new Socket(address.host(), address.peerPort());
    socket.setSoTimeout(TestClusters.LIMIT_SECONDS * 1000);
    socket.getOutputStream().write(opening);
    return socket;
  }
}

package io.viewq.node.peer;

import static io.viewq.cluster.TestClusters.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufUtil;
import io.viewq.api.RecordingCaller;
import io.viewq.cluster.Mutations;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Sizing;
import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.Waits;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Message;
import io.viewq.group.message.ReplicaReport;
import io.viewq.group.message.ReplicaTrust;
import io.viewq.group.message.SequencerTimes;
import io.viewq.node.Node;
import io.viewq.node.NodePlaces;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.ValidRequest;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whole nodes, n2 and n3, hear from a broken n1 that says a proper hello. A peer is trusted not to
 * lie about the present epoch, but whatever else it sends may cost no more than its connection.
 */
@Timeout(TestClusters.LIMIT_SECONDS * 2)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BadPeerTest {
  private static final long[] EDGES = {0, 1, 2, 7, Integer.MAX_VALUE, Long.MAX_VALUE};
  private static final Request READ =
      Request.newBuilder().setZone("z").setListQueues(ListQueues.getDefaultInstance()).build();

  private final ClusterConfig cluster = TestClusters.cluster(3, 1, 3);
  private final PeerIdentity broken = TestPeers.identity(cluster, 1);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private Random random;

  @BeforeAll
  void foundTheGroupAndStopOneNode(@TempDir Path disks) throws Exception {
    for (int n = 1; n <= 3; n++) {
      NodeConfig config = TestPeers.identity(cluster, n).config();
      nodes.add(
          Node.start(
              config,
              new NodePlaces(disks, disks, disks.resolve("n" + n)),
              new Sizing(1, 1, 1, new MemoryPlan(32 << 20)),
              failures::add));
    }
    await("ready", () -> nodes.stream().allMatch(node -> node.backend().isReady()));
    nodes.removeFirst().stop();
  }

  @BeforeEach
  void seed() {
    random = new Random(1);
  }

  @AfterEach
  void bothNodesStillServe() throws Exception {
    for (Node node : nodes) {
      RecordingCaller caller = new RecordingCaller();
      do {
        assertThat(failures).isEmpty();
        node.backend().submit(ValidRequest.of(READ), caller);
      } while (!caller.await().hasQueues());
    }
    assertThat(failures).isEmpty();
  }

  @AfterAll
  void stop() throws IOException {
    nodes.forEach(Node::close);
    for (int n = 1; n <= 3; n++) {
      MappedWitness.delete(new Owner(cluster.name(), new NodeId(n)));
    }
  }

  @Test
  void damagedHellosDoNoHarm() throws IOException {
    Address address = cluster.addressOf(new NodeId(2));
    for (int i = 0; i < 500; i++) {
      Hello hello = broken.hello(new NodeId(2), i % 2 == 0 ? Purpose.DATA : Purpose.RELAY);
      try (Socket socket = new Socket(address.ip().orElseThrow(), address.peerPort())) {
        socket.getOutputStream().write(Mutations.of(ByteBufUtil.getBytes(hello.encode()), random));
        socket.shutdownOutput();
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      }
    }
  }

  @Test
  void groupMessagesThatCannotBeReadEndTheConnection() throws IOException {
    byte[] harmless = new Message.BarrierRequest(1).encode();
    byte[] newer = harmless.clone();
    newer[0]++;

    assertEachCloses(
        Purpose.DATA,
        new byte[] {0},
        inGroup(ClusterConfig.MAX_GROUPS + 1, harmless),
        inGroup(-1, harmless),
        inGroup(0, newer),
        inGroup(0, new byte[] {1, 99}),
        inGroup(0, new Message.Chunk(1, 7, 0, new byte[] {1, 2, 3}).encode()),
        inGroup(0, new Message.Chunk(1, 7, 0, null).encode()),
        inGroup(0, new Message.ChunkRequest(1, -1).encode()),
        inGroup(0, new Message.Fetched(Epoch.NONE, new Mark(Epoch.NONE, -1), List.of()).encode()),
        inGroup(
            0,
            new Message.Fetch(Epoch.NONE, Mark.ORIGIN, new LogOutline(2, 2, 1, List.of()))
                .encode()));
  }

  @Test
  void groupMessagesThatMakeNoSenseDoNoHarm() throws IOException {
    for (int node = 2; node <= 3; node++) {
      try (Peer peer = new Peer(node, Purpose.DATA)) {
        for (int i = 0; i < 2_000; i++) {
          peer.send(inGroup(0, nonsense().encode()));
          peer.send(inGroup(ClusterConfig.MAX_GROUPS, nonsense().encode()));
        }
        peer.hangUp();
      }
    }
  }

  @Test
  void relayedRequestsThatNoNodeWouldPassOnEndTheConnection() throws IOException {
    Request.Builder inZone = Request.newBuilder().setZone("z");

    assertEachCloses(
        Purpose.RELAY,
        new byte[] {1},
        relayed(9, new byte[0]),
        relayed(3, new byte[Integer.BYTES]),
        relayed(1, new byte[] {1, -1, -1}),
        ask(inZone.build()),
        ask(inZone.setWrite(Write.newBuilder().setSession("s").setSeq(1)).build()),
        ask(inZone.setResolve(Resolve.newBuilder().setSession("s")).build()),
        ask(inZone.setDescribeCluster(DescribeCluster.getDefaultInstance()).build()),
        ask(inZone.setOpenSession(OpenSession.newBuilder().setKey("k".repeat(6 << 20))).build()));
  }

  @Test
  void damagedRelayFramesDoNoHarm() throws IOException {
    Write.Builder write =
        Write.newBuilder()
            .setSession("s")
            .setSeq(2)
            .setAfter(1)
            .setWaitMs(9)
            .setClaim(Claim.newBuilder().addQueues("pick").setMax(3));
    OpenSession.Builder opening = OpenSession.newBuilder().setWorker("robot");
    List<byte[]> samples =
        List.of(
            ask(READ),
            ask(READ.toBuilder().setWrite(write).build()),
            ask(READ.toBuilder().setOpenSession(opening).build()));
    for (int i = 0; i < 500; i++) {
      try (Peer peer = new Peer(2, Purpose.RELAY)) {
        peer.send(Mutations.of(samples.get(i % samples.size()), random));
        peer.hangUp();
      }
    }
  }

  @Test
  void heartbeatsOfAnotherSizeEndTheConnectionAndOthersDoNoHarm() throws IOException {
    assertEachCloses(
        Purpose.HEARTBEAT, new byte[1], new byte[Heartbeat.FIXED_BYTES + 1], new byte[2_000]);

    try (Peer peer = new Peer(2, Purpose.HEARTBEAT)) {
      for (int i = 0; i < 2_000; i++) {
        ByteBuffer beat = ByteBuffer.allocate(Heartbeat.FIXED_BYTES + Waits.NONE.bytes());
        beat.putLong(edge()).putLong(edge()).putLong(edge());
        beat.putLong(~edge()).putLong(-edge()).putShort((short) i);
        peer.send(beat.putLong(edge()).putLong(edge()).putLong(edge()).array());
      }
      peer.hangUp();
    }
  }

  private Message nonsense() {
    Epoch past = new Epoch(0, random.nextLong());
    Mark mark = new Mark(past, edge());
    LogOutline log = new LogOutline(0, 0, edge(), List.of());
    Incarnation incarnation = new Incarnation(edge(), edge());
    Message.Ack ack = new Message.Ack(past, edge(), incarnation, ReplicaTrust.VOTER, edge(), 99);
    ReplicaReport.Reading reading = new ReplicaReport.Reading(past, ~edge());
    ReplicaReport report =
        new ReplicaReport(
            incarnation,
            ReplicaTrust.VOTER,
            past,
            true,
            log,
            edge(),
            Lineup.founding(List.of(new NodeId(99))),
            true,
            reading,
            reading,
            edge());
    Bundle bundle = Bundle.of(new NodeId(99), edge(), edge(), List.of(new byte[1]), 1);
    List<Entry> entries = List.of(new Entry.Stamp(past, edge(), edge()).on(bundle));
    List<Message> all =
        List.of(
            new Message.Submit(past, edge(), edge(), bundle),
            new Message.Append(
                past,
                edge(),
                mark,
                entries,
                edge(),
                edge(),
                edge(),
                new SequencerTimes(edge(), edge(), edge())),
            ack,
            new Message.Mismatch(ack, log, edge()),
            new Message.BarrierRequest(edge()),
            new Message.BarrierReply(edge(), edge()),
            new Message.Attestation(mark, edge(), edge()),
            new Message.Probe(report, random.nextBoolean(), random.nextBoolean()),
            new Message.Handover(past, "\0", true),
            new Message.Wedge(past, 0),
            new Message.Promise(2, report),
            new Message.Superseded(past),
            new Message.Fetch(past, mark, log),
            new Message.Fetched(past, mark, entries),
            new Message.NeedsSnapshot(past, 0, List.of(new NodeId(99))),
            new Message.ChunkRequest(edge(), edge()),
            new Message.Chunk(edge(), 7, 1, new byte[1]));
    return all.get(random.nextInt(all.size()));
  }

  private long edge() {
    return EDGES[random.nextInt(EDGES.length)];
  }

  /** Keeps the link alive meanwhile, so that it cannot be closed merely for its silence. */
  private void assertEachCloses(Purpose purpose, byte[]... frames) throws IOException {
    for (byte[] frame : frames) {
      try (Peer peer = new Peer(2, purpose)) {
        assertThatThrownBy(() -> peer.sendAndKeepAlive(frame))
            .isInstanceOfAny(EOFException.class, SocketException.class);
      }
    }
  }

  private static byte[] inGroup(int group, byte[] message) {
    return ByteBuffer.allocate(Short.BYTES + message.length)
        .putShort((short) group)
        .put(message)
        .array();
  }

  private static byte[] ask(Request request) {
    ByteBuffer insistingAndUnstamped = ByteBuffer.allocate(1 + 2 * Long.BYTES);
    insistingAndUnstamped.put((byte) 1).putLong(0).putLong(Long.MIN_VALUE);
    ByteString terms = ByteString.copyFrom(insistingAndUnstamped.array());
    return relayed(1, terms.concat(request.toByteString()).toByteArray());
  }

  private static byte[] relayed(int kind, byte[] rest) {
    return ByteBuffer.allocate(1 + Long.BYTES + rest.length)
        .put((byte) kind)
        .putLong(5)
        .put(rest)
        .array();
  }

  private final class Peer implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;

    Peer(int node, Purpose purpose) throws IOException {
      Address address = cluster.addressOf(new NodeId(node));
      socket = new Socket(address.ip().orElseThrow(), address.peerPort());
      in = new DataInputStream(socket.getInputStream());
      socket
          .getOutputStream()
          .write(ByteBufUtil.getBytes(broken.hello(new NodeId(node), purpose).encode()));
      assertThat(in.readNBytes(TestPeers.HELLO_BYTES)).hasSize(TestPeers.HELLO_BYTES);
    }

    void send(byte[] frame) throws IOException {
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(Integer.BYTES + frame.length)
                  .putInt(frame.length)
                  .put(frame)
                  .array());
    }

    void sendAndKeepAlive(byte[] frame) throws IOException {
      send(frame);
      while (failures.isEmpty()) {
        in.skipNBytes(in.readInt());
        send(new byte[0]);
      }
    }

    /** Returns once the node has read all that was sent. */
    void hangUp() throws IOException {
      socket.shutdownOutput();
      in.transferTo(OutputStream.nullOutputStream());
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}

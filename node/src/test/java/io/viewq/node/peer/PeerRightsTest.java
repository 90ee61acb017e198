package io.viewq.node.peer;

import static io.viewq.cluster.TestClusters.next;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.security.Tls;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import io.viewq.state.levels.Program;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Who gets which kind of link, whatever era and level its hello claims. The map lists n4, has
 * removed n5, and has never had n6.
 */
class PeerRightsTest {
  private static final Address OWN = new Address("127.0.9.4", 17_400);
  private static final Address OTHER = new Address("127.0.9.9", 17_400);
  private static final Program TOO_OLD = new Program("0.4.0", 1, 2);

  private final ClusterConfig cluster = TestClusters.cluster(3, 1, 3, Protection.SECURE);
  private final Topology withFour = adding(Topology.of(cluster).withVersion(2).withLevel(3), OWN);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final IoLoop loop = new IoLoop("test", failures::add);
  private volatile BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private volatile Topology map = adding(withFour, OTHER).without(new NodeId(5));
  private FirmAuthority firm;
  private PeerIdentity first;
  private Channel channel;

  @BeforeEach
  void listen(@TempDir Path scratch) throws Exception {
    firm = new FirmAuthority(scratch);
    loop.start();
    NodeConfig config = new NodeConfig(new NodeId(1), cluster);
    first = new PeerIdentity(config, 1, issue(config, true), () -> map);
    PeerPort.Acceptor acceptor = new PeerPort.Acceptor(loop, this::accept);
    opened.push(PeerPort.open(first, _ -> acceptor, failures::add));
  }

  @AfterEach
  void noNodeFailed() throws Exception {
    loop.close();
    for (AutoCloseable part : opened) {
      part.close();
    }
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          name, certificate's host, with the name, claimed host, gets
          4,    own,                true,          own,          all
          4,    own,                false,         own,          all
          4,    other,              false,         own,          none
          4,    other,              true,          own,          none
          4,    other,              false,         other,        none
          4,    other,              true,          other,        guest
          4,    own,                true,          other,        none
          5,    other,              false,         other,        none
          5,    other,              true,          other,        guest
          6,    other,              false,         other,        none
          6,    other,              true,          other,        map
          6,    other,              true,          own,          none
          """)
  void aCertificateSpeaksOnlyForTheNodeThatItProves(
      int name, String certified, boolean hasName, String claimed, String gets) throws Exception {
    Tls tls = issue(configOf(name, addressOf(certified)), hasName);
    List<String> links = new ArrayList<>();
    for (Purpose purpose : Purpose.values()) {
      for (long era : List.of(-1L, 0L, 1L)) {
        for (Program program : List.of(Program.CURRENT, TOO_OLD)) {
          links.add(call(tls, hello(name, addressOf(claimed), purpose, era, program)));
        }
      }
    }
    links.removeIf("closed"::equals);

    assertThat(links.stream().distinct())
        .containsExactlyInAnyOrderElementsOf(
            switch (gets) {
              case "all" ->
                  Stream.concat(
                          Stream.of("DIRECTORY as n0"),
                          Stream.of(Purpose.values()).map(it -> it + " as n4"))
                      .toList();
              case "map" -> List.of("DIRECTORY as n0", "DIRECTORY as n" + name);
              case "guest" -> List.of("DIRECTORY as n0");
              default -> List.of();
            });
  }

  /** A lifeline carries no frames, and ends with the heartbeats. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "LIFELINE")
  void aRemovalClosesALinkThatIsOpenAndBusy(Purpose purpose) throws Exception {
    Tls tls = issue(configOf(4, OWN), true);
    assertThat(call(tls, hello(4, OWN, purpose, 0, Program.CURRENT))).endsWith("as n4");
    sendFrame();
    assertThat(next(events)).isEqualTo("frame");

    map = Editor.publish(map.without(new NodeId(4)));

    List<String> seen = new ArrayList<>();
    for (int tries = 0; tries < 200 && !seen.contains("closed"); tries++) {
      sendFrame();
      Optional.ofNullable(events.poll(100, TimeUnit.MILLISECONDS)).ifPresent(seen::add);
      Thread.sleep(20);
      events.drainTo(seen);
    }
    assertThat(seen).contains("closed");
    if (purpose != Purpose.DIRECTORY) {
      assertThat(seen).doesNotContain("frame");
    }
  }

  private void sendFrame() {
    var _ = channel.writeAndFlush(Unpooled.buffer().writeInt(1).writeByte(0));
  }

  private void accept(PeerConnection connection) {
    BlockingQueue<String> ofCall = events;
    var _ =
        connection.open(
            new PeerLink.Listener() {
              @Override
              public void received(PeerLink link, ByteBuffer frame) {
                ofCall.add("frame");
              }

              @Override
              public void closed(PeerLink link) {}
            });
    ofCall.add(connection.theirs.purpose() + " as " + connection.introduction().name());
  }

  /** Says the hello, and returns how the link was accepted, or that it was closed. */
  private String call(Tls tls, Hello hello) throws InterruptedException {
    BlockingQueue<String> ofCall = new LinkedBlockingQueue<>();
    events = ofCall;
    Address address = cluster.addressOf(first.self());
    channel =
        new Bootstrap()
            .group(loop.netty())
            .channel(EpollSocketChannel.class)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel dialled) {
                    dialled.pipeline().addLast(tls.dialPeer(dialled.alloc()), new Deaf());
                  }
                })
            .connect(address.host(), address.peerPort())
            .sync()
            .channel();
    var _ = channel.closeFuture().addListener(_ -> ofCall.add("closed"));
    var _ = channel.writeAndFlush(hello.encode());
    return next(ofCall);
  }

  private static final class Deaf extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object ignored) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }

  private Hello hello(int name, Address claimed, Purpose purpose, long era, Program program) {
    Hello own = first.hello(new NodeId(name), purpose);
    return new Hello(
        own.cluster(),
        own.settings(),
        0,
        own.to(),
        own.from(),
        2,
        program,
        2,
        purpose,
        Optional.of(new Hello.Place(era, Optional.of(claimed))));
  }

  private Tls issue(NodeConfig node, boolean hasName) throws Exception {
    Tls tls = firm.issue(node, hasName);
    opened.push(tls);
    return tls;
  }

  /** Returns the settings of a node of that name, in a history that added it there. */
  private NodeConfig configOf(int name, Address address) {
    Topology history = Topology.of(cluster).withVersion(2);
    for (int number = 4; number < name; number++) {
      history = adding(history, new Address("127.0.8." + number, 17_400));
    }
    return MapPage.of(cluster, adding(history, address)).configAt(address, Optional.empty());
  }

  private static Address addressOf(String word) {
    return word.equals("own") ? OWN : OTHER;
  }

  private Topology adding(Topology before, Address address) {
    MapChange add = new MapChange.Add(List.of(new MapChange.Newcomer(address, "")));
    return Editor.publish(new Editor(cluster).apply(before, Proposal.of(add)));
  }
}

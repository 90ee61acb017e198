package io.viewq.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.api.backend.Backend;
import io.viewq.api.binary.Descriptions;
import io.viewq.api.binary.FirstToken;
import io.viewq.api.binary.NativeConnection;
import io.viewq.api.binary.Throttles;
import io.viewq.api.binary.Watchers;
import io.viewq.api.connection.ClientConnections;
import io.viewq.api.connection.Handshakes;
import io.viewq.api.connection.Loop;
import io.viewq.api.connection.PortLimits;
import io.viewq.api.http.HttpApi;
import io.viewq.api.http.HttpConnection;
import io.viewq.api.survey.Surveyor;
import io.viewq.cluster.security.Gate;
import io.viewq.cluster.security.NodeSecurity;
import io.viewq.cluster.security.TokenVerifier;
import io.viewq.group.Clock;
import io.viewq.loop.SystemClock;
import io.viewq.protocol.Framing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A node's HTTP port, and the native port above it. */
public final class ClientPorts implements AutoCloseable {
  private static final Duration CLOSING_GRACE = Duration.ofSeconds(2);

  /** A starting node accepts nobody while it learns the revocations, unless that takes longer. */
  private static final long REVOCATIONS_MILLIS = 2_000;

  // Idle connections stay open, so only probes can find a device that vanished without a word.
  private static final int PROBE_AFTER_SECONDS = 60;
  private static final int PROBE_INTERVAL_SECONDS = 10;
  private static final int PROBES = 6;

  private final EventLoopGroup acceptor =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("viewq-accept"), EpollIoHandler.newFactory());
  private final List<Channel> listeners = new CopyOnWriteArrayList<>();
  private final ClientConnections connections;
  private final Surveyor surveyor;
  private final @Nullable Handshakes handshakes;

  /**
   * What the ports of a secure cluster need.
   *
   * @param handshakeThreads how many threads the ports start for TLS handshakes
   */
  public record Secured(NodeSecurity security, int handshakeThreads) {}

  private ClientPorts(
      EventLoopGroup loops,
      PortLimits limits,
      Backend backend,
      PrometheusRegistry registry,
      @Nullable Secured secured,
      Clock clock) {
    this.surveyor =
        new Surveyor(backend, registry, secured == null ? null : secured.security().tls());
    this.connections =
        new ClientConnections(acceptor, loops, limits, registry, backend.holderWaits(), clock);
    this.handshakes =
        secured == null
            ? null
            : new Handshakes(
                secured.security().tls(), secured.handshakeThreads(), connections, limits);
  }

  /**
   * Listens on both ports.
   *
   * @param registry gains the ports' own metrics, and is what {@code /metrics} shows
   * @param loops epoll event loops for the connections; the caller shuts them down after {@link
   *     #close}. Accepting has a thread of its own.
   * @param secured null for plain text without tokens
   * @throws IOException with a message for the operator, if a port cannot be had
   */
  public static ClientPorts open(
      String host,
      int port,
      Backend backend,
      PrometheusRegistry registry,
      EventLoopGroup loops,
      @Nullable Secured secured)
      throws IOException {
    return open(
        host, port, backend, registry, loops, secured, PortLimits.standard(), new SystemClock());
  }

  static ClientPorts open(
      String host,
      int port,
      Backend backend,
      PrometheusRegistry registry,
      EventLoopGroup loops,
      @Nullable Secured secured,
      PortLimits limits,
      Clock clock)
      throws IOException {
    InetAddress address = InetAddress.getByName(host);
    InetSocketAddress httpAddress = new InetSocketAddress(address, port);
    ClientPorts ports = new ClientPorts(loops, limits, backend, registry, secured, clock);
    HttpApi api =
        new HttpApi(httpAddress, backend, registry, ports.surveyor, limits.backupPatience());
    TokenVerifier tokens = secured == null ? null : secured.security().tokens();
    Map<Loop, Throttles> throttles = new ConcurrentHashMap<>();
    Map<Loop, Watchers> watchers = new ConcurrentHashMap<>();
    Descriptions descriptions = new Descriptions(backend::mapVersion, backend::clusterMap);
    try {
      ports.listen(
          httpAddress,
          (channel, loop) ->
              new HttpConnection(channel, loop, new Gate(tokens), ports.handshakes, backend, api),
          // Its first request may come much later, so it hands that token back to be checked.
          _ -> true,
          HttpConnection.plainTextRefusal());
      ports.listen(
          new InetSocketAddress(address, port + Framing.PORT_OFFSET),
          (channel, loop) ->
              new NativeConnection(
                  channel,
                  loop,
                  new Gate(tokens),
                  throttles.computeIfAbsent(loop, _ -> new Throttles()),
                  watchers.computeIfAbsent(loop, _ -> Watchers.start(backend, loop::execute)),
                  descriptions,
                  backend),
          firstBytes -> FirstToken.check(firstBytes, new Gate(tokens)),
          NativeConnection.plainTextRefusal());
      ports.beginAccepting(tokens);
      return ports;
    } catch (IOException e) {
      ports.close();
      throw e;
    }
  }

  /** For any thread. */
  public long openConnections() {
    return connections.count();
  }

  /** Refuses new connections, and goes on serving the open ones. */
  public void stopAccepting() {
    listeners.forEach(listener -> listener.close().awaitUninterruptibly());
    listeners.clear();
  }

  /** Asks native clients to move to other nodes, and serves them for the seconds that takes. */
  public void seeOff() {
    connections.seeOff();
  }

  /**
   * Takes no more requests, sends the replies that are due within two seconds, and closes every
   * connection. It does not wait for waiting claims, whose clients retry elsewhere.
   */
  @Override
  public void close() {
    stopAccepting();
    if (handshakes != null) {
      handshakes.close();
    }
    acceptor.shutdownGracefully(0, CLOSING_GRACE.toMillis(), MILLISECONDS).awaitUninterruptibly();
    connections.close(CLOSING_GRACE);
    surveyor.close();
  }

  private void beginAccepting(@Nullable TokenVerifier tokens) {
    Runnable accept =
        () -> {
          listeners.forEach(listener -> listener.config().setAutoRead(true));
          connections.beganAccepting(handshakes);
        };
    if (tokens == null) {
      accept.run();
    } else {
      tokens.onRevocation(connections::reviewTokens);
      var _ =
          tokens
              .whenCurrent()
              .completeOnTimeout(null, REVOCATIONS_MILLIS, MILLISECONDS)
              .thenRun(accept);
    }
  }

  private void listen(
      InetSocketAddress address,
      ClientConnections.Factory protocol,
      Handshakes.Preview preview,
      byte[] plainRefusal)
      throws IOException {
    ServerBootstrap port =
        handshakes == null
            ? connections.plain(acceptor, protocol)
            : handshakes.secure(acceptor, protocol, preview, plainRefusal);
    ChannelFuture bound =
        port.channel(EpollServerSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ClientConnections.ACCEPT_BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(EpollChannelOption.TCP_KEEPIDLE, PROBE_AFTER_SECONDS)
            .childOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_INTERVAL_SECONDS)
            .childOption(EpollChannelOption.TCP_KEEPCNT, PROBES)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot listen for clients on %s:%s: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    listeners.add(bound.channel());
  }
}

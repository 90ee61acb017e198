package io.viewq.lab.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewq.admin.Libc;
import io.viewq.admin.connect.Credentials;
import io.viewq.cluster.config.Address;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Deals devices over HTTP connections, and those over the nodes, as a load balancer would. */
public final class HttpConnector implements Connector {
  /** Java's own priorities have no effect in Linux. */
  private static final int NICENESS = 10;

  private final EventLoopGroup loops;
  private final List<HttpConnection> connections = new ArrayList<>();
  private final Credentials credentials;
  private final @Nullable SslContext tls;
  private int opened;

  /** Each connection has a standby, if this process has the sockets for that. */
  public HttpConnector(
      List<Address> addresses, Credentials credentials, int connections, int threads) {
    this(
        IntStream.range(0, connections).mapToObj(i -> startingAt(i, addresses)).toList(),
        credentials,
        threads,
        /* keepsStandbys= */ 2L * connections <= Access.socketsPerProcess());
  }

  /**
   * Has a connection for each route.
   *
   * @param routes each lists the nodes that a connection tries, in turn
   */
  public HttpConnector(
      List<List<Address>> routes, Credentials credentials, int threads, boolean keepsStandbys) {
    this.credentials = credentials;
    this.tls = DeviceTls.trusting(credentials);
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("fleet-http", true), EpollIoHandler.newFactory());
    Map<EventLoop, Deadlines> deadlinesByLoop = new HashMap<>();
    for (List<Address> route : routes) {
      EventLoop loop = loops.next();
      Deadlines deadlines = deadlinesByLoop.computeIfAbsent(loop, Deadlines::new);
      connections.add(new HttpConnection(loop, deadlines, resolve(route), tls, keepsStandbys));
    }
  }

  @Override
  public CompletableFuture<Link> open(String zone, String worker) {
    HttpConnection connection = connections.get(opened++ % connections.size());
    return credentials
        .ofWorker(worker)
        .thenCompose(own -> HttpLink.open(connection, own.authorization(), zone, worker));
  }

  /** Lets these devices use only the cores that nothing else on this machine wants. */
  public void runAtLowPriority() {
    loops.forEach(loop -> loop.execute(() -> Libc.NICE.call(NICENESS)));
  }

  public boolean hasAllStandbys() {
    return connections.stream().allMatch(HttpConnection::hasStandby);
  }

  /** Has each connection give up the first node of its route, and retry what it has under way. */
  public void leaveFirstNodes() {
    connections.forEach(HttpConnection::leaveFirstNode);
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    ReferenceCountUtil.release(tls);
  }

  private static List<Address> startingAt(int first, List<Address> nodes) {
    return IntStream.range(first, first + nodes.size())
        .mapToObj(i -> nodes.get(i % nodes.size()))
        .toList();
  }

  private static List<InetSocketAddress> resolve(List<Address> nodes) {
    return nodes.stream().map(node -> new InetSocketAddress(node.host(), node.port())).toList();
  }
}

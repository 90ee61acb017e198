package io.viewq.fleet.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewq.server.config.Address;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Deals devices over HTTP connections, and those over the nodes, as a load balancer would. */
public final class HttpConnector implements Connector {
  private final EventLoopGroup loops;
  private final List<HttpConnection> connections;
  private final Credentials credentials;
  private final @Nullable SslContext tls;
  private int opened;

  public HttpConnector(
      List<Address> addresses, Credentials credentials, int connections, int threads) {
    this.credentials = credentials;
    this.tls = credentials.nettyTls();
    List<InetSocketAddress> nodes =
        addresses.stream().map(node -> new InetSocketAddress(node.host(), node.port())).toList();
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("fleet-http", true), NioIoHandler.newFactory());
    this.connections =
        IntStream.range(0, connections)
            .mapToObj(i -> new HttpConnection(loops.next(), nodes, i % nodes.size(), tls))
            .toList();
  }

  @Override
  public CompletableFuture<Link> open(String zone, String worker) {
    HttpConnection connection = connections.get(opened++ % connections.size());
    return credentials
        .ofWorker(worker)
        .thenCompose(own -> HttpLink.open(connection, own.authorization(), zone, worker));
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    ReferenceCountUtil.release(tls);
  }
}

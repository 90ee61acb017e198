package io.viewq.server.api.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.server.api.Backend;
import io.viewq.server.peer.Locator;
import io.viewq.server.security.Tls;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's part in surveys: it answers them, and makes them on a thread that starts if needed. */
public final class Surveyor implements AutoCloseable {
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("survey", /* daemon= */ true), EpollIoHandler.newFactory());
  private final Backend backend;
  private final Reporter reporter;
  private final Survey survey;

  /** Takes null for the TLS of a cluster that has none. */
  public Surveyor(Backend backend, PrometheusRegistry registry, @Nullable Tls tls) {
    this.backend = backend;
    this.reporter = new Reporter(backend, registry);
    this.survey =
        new Survey(
            (node, token) -> new Inquiry(node, token, tls).start(loop, Locator.SHARED),
            () -> NANOSECONDS.toMillis(System.nanoTime()));
  }

  /** Returns this node's report, as JSON. */
  public CompletableFuture<byte[]> report() {
    return reporter.report().thenApplyAsync(Json.MAPPER::writeValueAsBytes);
  }

  /** Returns the cluster's overview as JSON, asking the other nodes with a token that may. */
  public CompletableFuture<byte[]> overview(String token) {
    return CompletableFuture.completedFuture(token).thenComposeAsync(this::join);
  }

  private CompletableFuture<byte[]> join(String token) {
    return survey.overview(
        backend.clusterMap(), Roles.of(backend.administration().map().map()), token);
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
  }
}

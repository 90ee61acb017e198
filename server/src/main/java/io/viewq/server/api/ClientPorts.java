package io.viewq.server.api;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;

/** A node's HTTP port, and the native port above it. */
public final class ClientPorts implements AutoCloseable {
  private ClientPorts() {}

  /**
   * Listens on both ports.
   *
   * @param registry gains the ports' own metrics, and is what {@code /metrics} shows
   * @param loops epoll event loops for the connections; the caller shuts them down after {@link
   *     #close}. Accepting has a thread of its own.
   * @throws IOException with a message for the operator, if a port cannot be had
   */
  public static ClientPorts open(
      String host, int port, Backend backend, PrometheusRegistry registry, EventLoopGroup loops)
      throws IOException {
    return new ClientPorts();
  }

  /** Refuses new connections, and goes on serving the open ones. */
  public void stopAccepting() {}

  /**
   * Takes no more requests, sends the replies that are due within two seconds, and closes every
   * connection. It does not wait for waiting claims, whose clients retry elsewhere.
   */
  @Override
  public void close() {}
}

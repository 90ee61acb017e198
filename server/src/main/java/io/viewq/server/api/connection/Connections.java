package io.viewq.server.api.connection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;

/** All of a node's client connections, and the bounds that they share. */
public final class Connections {
  /** Speaks one protocol on a new channel. */
  public interface Factory {
    Connection create(SocketChannel channel, Loop loop);
  }

  final EventLoopGroup threads;
  final Seats seats;
  final PortMetrics metrics;

  private final IdentityHashMap<EventExecutor, Loop> loops = new IdentityHashMap<>();

  public Connections(EventLoopGroup threads, PortLimits limits, PrometheusRegistry registry) {
    this.threads = threads;
    seats = new Seats(limits.connections());
    Allowance buffers = new Allowance(limits.bufferedBytes());
    metrics = new PortMetrics(registry, seats, buffers);
    for (EventExecutor thread : threads) {
      loops.put(thread, new Loop(thread, limits, seats, buffers, metrics));
    }
  }

  /** Returns a port without TLS. */
  public ServerBootstrap plain(EventLoopGroup acceptor, Factory protocol) {
    return AcceptPacer.port(acceptor, threads, channel -> admit(channel, protocol));
  }

  /** Serves a new channel, or closes it if there are too many. Call it on the channel's loop. */
  void admit(SocketChannel channel, Factory protocol) {
    loopOn(channel.eventLoop()).admit(channel, protocol);
  }

  Loop loopOn(EventExecutor thread) {
    return requireNonNull(loops.get(thread));
  }

  /** Asks clients to move to other nodes, and serves them while they do. */
  public void seeOff() {
    Farewell.bid(loops.values());
  }

  /** Lets each connection send what it owes, for at most {@code grace}, and then closes it. */
  public void close(Duration grace) {
    CompletableFuture<?>[] emptied =
        loops.values().stream().map(loop -> loop.close(grace)).toArray(CompletableFuture[]::new);
    // A loop that is stuck must not keep the node from exiting.
    CompletableFuture.allOf(emptied)
        .completeOnTimeout(null, 2 * grace.toMillis(), MILLISECONDS)
        .join();
  }
}

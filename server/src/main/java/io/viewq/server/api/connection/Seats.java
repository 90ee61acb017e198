package io.viewq.server.api.connection;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.viewq.server.loop.Budget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts each client connection from its accept to its close, and turns away those that do not fit.
 * It runs on the one thread that accepts for all ports.
 *
 * <p>Accepting never pauses. A herd is larger than the kernel's backlog, and a client that finds
 * that full tries again only after a second. So connections wait in {@link Arrivals} instead.
 */
@ChannelHandler.Sharable
final class Seats extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Seats.class);
  private static final long WARNING_GAP_NANOS = SECONDS.toNanos(30);

  private final Budget seats;
  private final PortMetrics metrics;
  private long nextWarningNanos = System.nanoTime();

  Seats(Budget seats, PortMetrics metrics) {
    this.seats = seats;
    this.metrics = metrics;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    if (!seats.isUsedUp()) {
      seats.take(1);
      var _ = channel.closeFuture().addListener(_ -> seats.giveBack(1));
      context.fireChannelRead(channel);
    } else {
      channel.unsafe().closeForcibly(); // It has no event loop yet.
      metrics.dropped(Drop.TOO_MANY_CONNECTIONS);
      warn();
    }
  }

  private void warn() {
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + WARNING_GAP_NANOS;
      LOG.warn(
          "turning clients away, with {} connected: raise the limit on open files (ulimit -Hn) or"
              + " the heap (-Xmx), or add nodes",
          seats.used());
    }
  }
}

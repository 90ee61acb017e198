package io.viewq.server.api.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stops a port accepting while the handshake threads are behind. A stampede then waits in the
 * kernel's backlog, in order and at no cost, and each handshake that has begun ends soon.
 *
 * <p>It counts the connections that those threads have not got round to, rather than unfinished
 * handshakes, so clients that are far away or silent do not hold up the rest.
 */
final class AcceptPacer extends ChannelInboundHandlerAdapter {
  private final Channel listener;
  private final int maxWaiting;
  private final AtomicInteger waiting = new AtomicInteger();

  AcceptPacer(Channel listener, int maxWaiting) {
    this.listener = listener;
    this.maxWaiting = maxWaiting;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    if (waiting.incrementAndGet() >= maxWaiting) {
      listener.config().setAutoRead(false);
    }
    context.fireChannelRead(accepted);
  }

  /** Notes that a handshake thread has taken up one connection. */
  void takenUp() {
    if (waiting.decrementAndGet() == maxWaiting / 2 && listener.isOpen()) {
      // On the listener's thread, so that it cannot be overtaken by the stop that it undoes.
      listener.eventLoop().execute(() -> listener.config().setAutoRead(true));
    }
  }
}

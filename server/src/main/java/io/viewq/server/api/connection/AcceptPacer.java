package io.viewq.server.api.connection;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;

/**
 * Stops a port accepting while the threads that take its connections are behind. A stampede then
 * waits in the kernel's backlog, in order and at no cost, and each pass of a thread stays short.
 *
 * <p>It counts the connections that those threads have not got round to, rather than unfinished
 * handshakes, so clients that are far away or silent do not hold up the rest.
 */
final class AcceptPacer extends ChannelInboundHandlerAdapter {
  private static final int WAITING_PER_THREAD = 32;

  private final Channel listener;
  private final int maxWaiting;
  private final AtomicInteger waiting = new AtomicInteger();

  AcceptPacer(Channel listener, int maxWaiting) {
    this.listener = listener;
    this.maxWaiting = maxWaiting;
  }

  /** Returns a paced port, whose connections are each given to the taker on one of the threads. */
  static ServerBootstrap port(
      EventLoopGroup acceptor, EventLoopGroup threads, Consumer<SocketChannel> taker) {
    int maxWaiting =
        WAITING_PER_THREAD * (int) StreamSupport.stream(threads.spliterator(), false).count();
    return new ServerBootstrap()
        .group(acceptor, threads)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel listener) {
                listener.pipeline().addLast(new AcceptPacer(listener, maxWaiting));
              }
            })
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                AcceptPacer pacer = channel.parent().pipeline().get(AcceptPacer.class);
                if (pacer != null) { // The port may have been closed since.
                  pacer.takenUp();
                }
                taker.accept(channel);
              }
            });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    if (waiting.incrementAndGet() >= maxWaiting) {
      listener.config().setAutoRead(false);
    }
    context.fireChannelRead(accepted);
  }

  /** Notes that a thread has taken up one connection. */
  void takenUp() {
    if (waiting.decrementAndGet() == maxWaiting / 2 && listener.isOpen()) {
      // On the listener's thread, so that it cannot be overtaken by the stop that it undoes.
      listener.eventLoop().execute(() -> listener.config().setAutoRead(true));
    }
  }
}

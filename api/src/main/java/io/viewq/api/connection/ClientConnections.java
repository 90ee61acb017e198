package io.viewq.api.connection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.group.Clock;
import io.viewq.loop.ReplyBacklog;
import io.viewq.loop.SharedBudget;
import io.viewq.service.holders.HolderCommands;
import io.viewq.service.holders.HolderWaits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All of a node's client connections, and the bounds that they share. */
public final class ClientConnections {
  /** Speaks one protocol on a new channel. */
  public interface Factory {
    ClientConnection create(SocketChannel channel, Loop loop);
  }

  /** Room for a dead node's devices, which all arrive at once. The kernel may allow less. */
  public static final int ACCEPT_BACKLOG = 65_535;

  final EventLoopGroup threads;
  final PortMetrics metrics;

  /** Of the connections that have yet to reach a loop. */
  final HolderCommands newcomers;

  private final EventExecutor acceptor;
  private final Clock clock;
  private final SharedBudget open;
  private final ConnectionSlots seats;
  private final IdentityHashMap<EventExecutor, Loop> loops = new IdentityHashMap<>();

  public ClientConnections(
      EventLoopGroup acceptor,
      EventLoopGroup threads,
      PortLimits limits,
      PrometheusRegistry registry,
      HolderWaits holders,
      Clock clock) {
    this.threads = threads;
    open = new SharedBudget(limits.connections());
    SharedBudget buffers = new SharedBudget(limits.bufferedBytes());
    ReplyBacklog backlog = new ReplyBacklog(limits.replyBytes());
    metrics = new PortMetrics(registry, open, buffers);
    this.acceptor = acceptor.next();
    this.clock = clock;
    newcomers = holders.newIntake();
    seats =
        new ConnectionSlots(
            open, metrics, this::reviewTokens, () -> newcomers.refused(null), holders::crowdedOut);
    for (EventExecutor thread : threads) {
      loops.put(
          thread, new Loop(thread, limits, buffers, backlog, metrics, holders.newIntake(), clock));
    }
    new PauseNotices(acceptor.next(), seats, List.copyOf(loops.values()), clock).start();
  }

  /** Says that the ports have begun to accept. Until then, their clients are kept waiting. */
  public void beganAccepting(@Nullable Handshakes handshakes) {
    Supplier<CompletableFuture<Boolean>> catchUp =
        handshakes == null ? () -> CompletableFuture.completedFuture(false) : handshakes::catchUp;
    acceptor.execute(new AcceptProgress(acceptor, seats, newcomers, clock, catchUp)::check);
  }

  /** Returns a port without TLS. */
  public ServerBootstrap plain(EventLoopGroup acceptor, Factory protocol) {
    return port(acceptor, threads, channel -> admitInTurn(channel, protocol))
        .childOption(ChannelOption.AUTO_READ, false);
  }

  /** Returns a port whose connections are each given to the taker, on one of its threads. */
  ServerBootstrap port(
      EventLoopGroup acceptor, EventLoopGroup takers, Consumer<SocketChannel> taker) {
    return new ServerBootstrap()
        .group(acceptor, takers)
        .handler(seats)
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                taker.accept(channel);
              }
            });
  }

  /** Serves a new channel. Call it on the channel's loop. */
  void admit(SocketChannel channel, Factory protocol) {
    loopOn(channel.eventLoop()).admit(channel, protocol);
  }

  private void admitInTurn(SocketChannel channel, Factory protocol) {
    Loop loop = loopOn(channel.eventLoop());
    ChannelHandler standIn = new StandIn(input -> loop.takeLastInput(channel, protocol, input));
    channel.pipeline().addLast(standIn);
    loop.receive(
        () -> {
          if (channel.isActive()) {
            channel.pipeline().remove(standIn);
          }
          admit(channel, protocol);
        });
  }

  void handshakeWasGivenUp() {
    newcomers.gaveUpAfter(
        Math.max(newcomers.heldUpMillis(), newcomers.lateMillis(clock.monotonicMillis())));
  }

  Loop loopOn(EventExecutor thread) {
    return requireNonNull(loops.get(thread));
  }

  /** Returns how many are open. For any thread. */
  public long count() {
    return open.used();
  }

  /** Has each connection end what a token that is no longer good has begun. For any thread. */
  public void reviewTokens() {
    loops.values().forEach(Loop::reviewTokens);
  }

  /** Asks clients to move to other nodes, and serves them while they do. */
  public void seeOff() {
    ShutdownNotice.bid(loops.values());
  }

  /** Lets each connection send what it owes, for at most {@code grace}, and then closes it. */
  public void close(Duration grace) {
    newcomers.refused(null); // Whatever is in the sockets from now on is never read.
    CompletableFuture<?>[] emptied =
        loops.values().stream().map(loop -> loop.close(grace)).toArray(CompletableFuture[]::new);
    // A loop that is stuck must not keep the node from exiting.
    CompletableFuture.allOf(emptied)
        .completeOnTimeout(null, 2 * grace.toMillis(), MILLISECONDS)
        .join();
  }

  /** Stands in for a connection until its turn. Its socket is read only if its client hangs up. */
  private static final class StandIn extends ChannelInboundHandlerAdapter {
    private final Consumer<List<ByteBuf>> lastInputTaker;
    private final List<ByteBuf> input = new ArrayList<>();

    StandIn(Consumer<List<ByteBuf>> lastInputTaker) {
      this.lastInputTaker = lastInputTaker;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      input.add((ByteBuf) message);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      if (!input.isEmpty()) {
        lastInputTaker.accept(input);
      }
    }

    /** Clients reset what they give up, and Netty would log a stack trace for each. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}

package io.viewq.api.connection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.viewq.cluster.security.Tls;
import io.viewq.loop.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Runs clients' TLS handshakes on threads of their own, and only then moves each connection to a
 * loop that serves requests. However many clients arrive, those that are connected lose no time.
 */
public final class Handshakes implements Executor, AutoCloseable {

  /** Every TLS connection begins with this byte, and no HTTP or native one does. */
  private static final byte HANDSHAKE_RECORD = 0x16;

  /** A connection that holds more than this, which is room for any hello, is not read. */
  private static final int EARLY_BYTES = 4 << 10;

  /** How long a finished handshake waits for the first bytes, which mostly are right behind it. */
  private static final long PREVIEW_MILLIS = 50;

  /** Does costly work on a connection's first bytes, to spare the loop that will serve it. */
  public interface Preview {
    /** Consumes nothing, and returns false if it needs more bytes. */
    boolean see(ByteBuf firstBytes);
  }

  private final Tls tls;
  private final ClientConnections connections;
  private final EventLoopGroup threads;
  private final int maxPerThread;
  private final Duration patience;

  /** One thread's handshakes, oldest first, and those of them that wait for their turn. */
  private record Desk(SequencedSet<Handshake> inProgress, Arrivals unbegun) {}

  private final IdentityHashMap<EventExecutor, Desk> desks = new IdentityHashMap<>();

  public Handshakes(Tls tls, int threadCount, ClientConnections connections, PortLimits limits) {
    this.tls = tls;
    this.connections = connections;
    this.threads = Threads.startLoops("handshake", threadCount);
    this.maxPerThread = Math.ceilDiv(limits.handshakes(), threadCount);
    this.patience = limits.handshakePatience();
    threads.forEach(
        thread -> desks.put(thread, new Desk(new LinkedHashSet<>(), new Arrivals(thread))));
  }

  /**
   * Returns a port that has TLS in front of its protocol.
   *
   * @param plainRefusal tells a client that sends plain text what is wrong, in its own protocol
   */
  public ServerBootstrap secure(
      EventLoopGroup acceptor,
      ClientConnections.Factory protocol,
      Preview preview,
      byte[] plainRefusal) {
    return connections.port(
        acceptor,
        threads,
        channel ->
            channel.pipeline().addLast(new Handshake(channel, protocol, preview, plainRefusal)));
  }

  /** Runs other costly work for a new connection. Once the threads have ended, the caller does. */
  @Override
  public void execute(Runnable work) {
    try {
      threads.execute(work);
    } catch (RejectedExecutionException _) {
      work.run();
    }
  }

  /**
   * Completes once all that has reached the handshakes by now is answered, and tells whether any of
   * them is still in progress.
   */
  CompletableFuture<Boolean> catchUp() {
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(false);
    for (Desk desk : desks.values()) {
      CompletableFuture<Boolean> one = new CompletableFuture<>();
      Runnable end = () -> one.complete(!desk.inProgress.isEmpty());
      desk.unbegun.onceAllIsRead(() -> desk.unbegun.addLast(end));
      all = all.thenCombine(one, Boolean::logicalOr);
    }
    return all;
  }

  /** Closes the connections that have not finished their handshakes. */
  @Override
  public void close() {
    threads.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
  }

  /** A thread that has ended has closed its connections. */
  private static void executeOn(EventLoop thread, Runnable step) {
    try {
      thread.execute(step);
    } catch (RejectedExecutionException _) {
      // Nothing is left to do.
    }
  }

  /** The last handler of one connection until that has moved. It keeps requests that come early. */
  private final class Handshake extends ChannelInboundHandlerAdapter {
    private final SocketChannel channel;
    private final ClientConnections.Factory protocol;
    private final Preview preview;
    private final byte[] plainRefusal;
    private final EventLoop thread;
    private final Desk desk;
    private final Runnable beginning = this::begin;
    private final Future<?> deadline;

    private final List<ByteBuf> early = new ArrayList<>(1);
    // Set between the handshake's end and the connection's departure.
    private @Nullable Future<?> previewEnd;
    private int earlyBytes;
    private boolean hasSpoken;
    private boolean hasSucceeded;
    private boolean isOver;

    Handshake(
        SocketChannel channel,
        ClientConnections.Factory protocol,
        Preview preview,
        byte[] plainRefusal) {
      this.preview = preview;
      this.channel = channel;
      this.protocol = protocol;
      this.plainRefusal = plainRefusal;
      this.thread = channel.eventLoop();
      this.desk = requireNonNull(desks.get(thread));
      this.deadline =
          thread.schedule(() -> drop(Drop.SLOW_HANDSHAKE), patience.toMillis(), MILLISECONDS);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      ConnectionSlots.Seat seat = ConnectionSlots.of(channel);
      seat.closeWith(() -> executeOn(thread, this::giveWay));
      seat.setSilent(true);
      seat.setStranger(true);
      desk.inProgress.add(this);
      if (desk.inProgress.size() > maxPerThread) {
        Handshake oldest = desk.inProgress.getFirst();
        ConnectionSlots.of(oldest.channel).noteSentAway();
        oldest.displace(Drop.SLOW_HANDSHAKE);
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      if (hasSpoken) {
        keep(bytes);
      } else if (bytes.getByte(bytes.readerIndex()) == HANDSHAKE_RECORD) {
        hasSpoken = true;
        ConnectionSlots.of(channel).setSilent(false);
        keep(bytes);
        // The newest goes first. The oldest is the closest to giving up, so in a long queue each
        // handshake would be for a client that then leaves and joins the queue again.
        desk.unbegun.addFirst(beginning);
      } else {
        bytes.release();
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(plainRefusal));
        drop(Drop.PLAIN_TEXT);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent outcome) {
        if (!outcome.isSuccess()) {
          drop(Drop.FAILED_HANDSHAKE);
        } else if (end()) {
          hasSucceeded = true;
          ConnectionSlots.of(channel).noteHandshake();
          previewEnd = thread.schedule(this::depart, PREVIEW_MILLIS, MILLISECONDS);
        }
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (previewEnd != null
          && !early.isEmpty()
          && preview.see(Unpooled.wrappedUnmodifiableBuffer(early.toArray(ByteBuf[]::new)))) {
        depart();
      }
    }

    private void depart() {
      requireNonNull(previewEnd).cancel(/* mayInterruptIfRunning= */ false);
      previewEnd = null;
      if (channel.isOpen()) {
        var _ = channel.deregister().addListener(_ -> move());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      drop(Drop.FAILED_HANDSHAKE);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      end();
      if (hasSucceeded && !early.isEmpty()) {
        Loop loop = connections.loopOn(connections.threads.next());
        loop.execute(() -> loop.takeLastInput(channel, protocol, early));
        return;
      }
      early.forEach(ReferenceCountUtil::release);
      if (hasSpoken && !channel.isOpen()) {
        connections.handshakeWasGivenUp();
      }
    }

    /** Runs once all that has arrived is read, so a client that has hung up costs nothing. */
    @SuppressWarnings("ThreadPriorityCheck") // Only waits depend on it.
    private void begin() {
      if (channel.isActive()) {
        List<ByteBuf> hello = takeEarly();
        channel.pipeline().addFirst(new TlsRecords(), tls.acceptClient(channel.alloc()));
        hello.forEach(channel.pipeline()::fireChannelRead);
        channel.pipeline().fireChannelReadComplete();
        // Where cores are short, the other threads go first. A low priority would not do: a thread
        // that starves in Java code holds up the collector's next pause, and so the whole node.
        if (!desk.unbegun.isOverdue()) {
          Thread.yield();
        }
      }
    }

    private void keep(ByteBuf bytes) {
      early.add(bytes);
      earlyBytes += bytes.capacity();
      if (earlyBytes > EARLY_BYTES) {
        channel.config().setAutoRead(false);
      }
    }

    private List<ByteBuf> takeEarly() {
      earlyBytes = 0;
      channel.config().setAutoRead(true);
      List<ByteBuf> taken = List.copyOf(early);
      early.clear();
      return taken;
    }

    private void move() {
      if (channel.isOpen()) {
        EventLoop target = connections.threads.next();
        connections
            .loopOn(target)
            .receive(
                () -> {
                  var _ = target.register(channel).addListener(_ -> arrive());
                });
      }
    }

    private void arrive() {
      if (channel.isActive()) {
        List<ByteBuf> requests = takeEarly();
        ChannelHandlerContext decrypted = channel.pipeline().remove(this).context(SslHandler.class);
        connections.admit(channel, protocol);
        requests.forEach(decrypted::fireChannelRead);
        decrypted.fireChannelReadComplete();
      }
    }

    /** A connection that is on its way to another thread is closed there. */
    private void giveWay() {
      if (!isOver) {
        displace(Drop.NO_TOKEN_WHEN_FULL);
      }
    }

    /** A holder speaks at once, so it seems silent only to a node that is late in reading. */
    private void displace(Drop reason) {
      if (!hasSpoken) {
        connections.handshakeWasGivenUp();
      }
      drop(reason);
    }

    private void drop(Drop reason) {
      if (end()) {
        connections.metrics.dropped(reason);
      }
      var _ = channel.close();
    }

    /** Gives up the handshake's place, and returns whether it still had one. */
    private boolean end() {
      if (isOver) {
        return false;
      }
      isOver = true;
      deadline.cancel(false);
      desk.inProgress.remove(this);
      desk.unbegun.remove(beginning);
      return true;
    }
  }
}

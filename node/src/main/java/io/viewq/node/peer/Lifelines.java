package io.viewq.node.peer;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.UnixChannel;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells neighbours of this process's death within a millisecond or two, and hears of theirs. A
 * lifeline is a connection that carries nothing. Its dialler keeps it in a {@link PrivateSocket},
 * so the kernel closes it long before the node's other connections.
 *
 * <p>It only hastens what the heartbeat links show anyway. All methods are for one loop.
 */
public final class Lifelines implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Lifelines.class);

  /** Keeps a firewall from forgetting the idle connection. */
  private static final int PROBE_AFTER_SECONDS = 60;

  /** See {@link PrivateSocket#PrivateSocket}. */
  interface Holder {
    PrivateSocket hold(int descriptor) throws IOException;
  }

  private final IoLoop loop;
  private final Holder holder;
  private final RefusalLog refusalLog = new RefusalLog();
  private final Dialer dialer;
  private final Consumer<NodeId> died;
  private final boolean isSupported = PrivateSocket.isSupported();
  private final Map<NodeId, PrivateSocket> held = new HashMap<>();
  private final Map<NodeId, Channel> watched = new HashMap<>();

  public Lifelines(PeerIdentity identity, IoLoop loop, Consumer<NodeId> died) {
    this(identity, loop, died, PrivateSocket::new);
  }

  Lifelines(PeerIdentity identity, IoLoop loop, Consumer<NodeId> died, Holder holder) {
    this.loop = loop;
    this.holder = holder;
    this.dialer = new Dialer(identity, Purpose.LIFELINE, loop);
    this.died = died;
    if (!isSupported) {
      LOG.info("lifelines do not work here, so peers would notice a crash about 200 ms later");
    }
  }

  /** Gives a peer a new lifeline. Call it whenever the peer may have lost the last one. */
  public void offerTo(NodeId peer) {
    if (isSupported) {
      dialer.dial(peer, new Offer());
    }
  }

  /** Lets go of all but these peers. */
  public void retain(Set<NodeId> peers) {
    for (NodeId former : List.copyOf(watched.keySet())) {
      if (!peers.contains(former)) {
        var _ = requireNonNull(watched.remove(former)).close();
      }
    }
    for (NodeId former : List.copyOf(held.keySet())) {
      if (!peers.contains(former)) {
        requireNonNull(held.remove(former)).close();
      }
    }
  }

  public PeerPort.Acceptor acceptor() {
    return new PeerPort.Acceptor(loop, this::watch);
  }

  /** Call it once the loop has ended. */
  @Override
  public void close() {
    held.values().forEach(PrivateSocket::close);
    held.clear();
  }

  private void watch(PeerConnection connection) {
    Channel channel = connection.channel;
    setIfPossible(channel, ChannelOption.SO_KEEPALIVE, true);
    setIfPossible(channel, EpollChannelOption.TCP_KEEPIDLE, PROBE_AFTER_SECONDS);
    channel.pipeline().addLast(new Watch(connection.peer()));
    Channel older = watched.put(connection.peer(), channel);
    if (older != null) {
      var _ = older.close();
    }
  }

  private <T> void setIfPossible(Channel channel, ChannelOption<T> option, T value) {
    try {
      channel.config().setOption(option, value);
    } catch (ChannelException e) {
      LOG.debug("cannot set {} on a lifeline", option, e);
    }
  }

  private final class Offer implements Dialer.Outcome {
    @Override
    public void connected(PeerConnection connection) {
      // Later, since the handlers that are to go are still reading the hello.
      loop.execute(() -> detach(connection));
    }

    @Override
    public void failed(boolean refused) {}

    /** TLS would say goodbye as the channel closes, and epoll would go on reporting the socket. */
    private void detach(PeerConnection connection) {
      Channel channel = connection.channel;
      channel.pipeline().toMap().values().forEach(channel.pipeline()::remove);
      var _ = channel.deregister().addListener(_ -> hold(connection));
    }

    private void hold(PeerConnection connection) {
      if (connection.channel.isOpen()) {
        int descriptor = ((UnixChannel) connection.channel).fd().intValue();
        PrivateSocket older = held.remove(connection.peer());
        try {
          held.put(connection.peer(), holder.hold(descriptor));
        } catch (IOException e) {
          refusalLog.log("peers may notice a crash about 200 ms later: " + e.getMessage());
          // So that it ends in a reset, since the peer would take an orderly close for a death.
          setIfPossible(connection.channel, ChannelOption.SO_LINGER, 0);
        }
        connection.close();
        // The peer stopped watching it before it answered the new one's hello.
        if (older != null) {
          older.close();
        }
      }
    }
  }

  private final class Watch extends SimpleChannelInboundHandler<Object> {
    private final NodeId peer;

    Watch(NodeId peer) {
      this.peer = peer;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object ignored) {}

    /** A reset or a timeout may be the network's doing. Only an orderly close shows a death. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      watched.remove(peer, context.channel());
      var _ = context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (watched.remove(peer, context.channel())) {
        loop.execute(() -> died.accept(peer));
      }
    }
  }
}

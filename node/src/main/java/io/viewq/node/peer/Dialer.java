package io.viewq.node.peer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Errors;
import io.viewq.cluster.config.Address;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens connections to peers for one purpose, from this node's own address, on one loop. */
public final class Dialer {
  /** Gets one call, on the loop, and never from inside {@link #dial}. */
  public interface Outcome {
    void connected(PeerConnection connection);

    /** {@code refused} means that the peer's host said that nothing listens there. */
    void failed(boolean refused);
  }

  private final PeerIdentity identity;
  private final Purpose purpose;
  private final IoLoop loop;
  private final Consumer<String> refusalLog;
  private final ConnectPatience patience = new ConnectPatience();

  public Dialer(PeerIdentity identity, Purpose purpose, IoLoop loop) {
    this(identity, purpose, loop, new RefusalLog()::log);
  }

  private Dialer(PeerIdentity identity, Purpose purpose, IoLoop loop, Consumer<String> refusalLog) {
    this.refusalLog = refusalLog;
    this.identity = identity;
    this.purpose = purpose;
    this.loop = loop;
  }

  /** Returns one that logs nothing, for calls that are expected to fail. */
  public static Dialer silent(PeerIdentity identity, Purpose purpose, IoLoop loop) {
    return new Dialer(identity, purpose, loop, _ -> {});
  }

  public void dial(NodeId peer, Outcome outcome) {
    Address address = identity.addressOf(peer).orElse(null);
    if (address == null) {
      loop.execute(() -> outcome.failed(/* refused= */ false));
    } else {
      dial(peer, address, outcome);
    }
  }

  /** Dials at that address, whatever the map says. */
  public void dial(NodeId peer, Address address, Outcome outcome) {
    var _ =
        identity
            .locator()
            .locate(address)
            .thenAccept(ip -> loop.execute(() -> begin(peer, address, ip, outcome)));
  }

  private void begin(NodeId peer, Address address, Optional<InetAddress> ip, Outcome outcome) {
    if (ip.isEmpty()) {
      complain(peer, address, "its name does not resolve");
      outcome.failed(/* refused= */ false);
      return;
    }
    if (identity.locator().isUnconfirmed(address)) {
      refusalLog.accept(
          "%s does not resolve, so %s is dialled where it was last known to be"
              .formatted(address.host(), peer));
    }
    new Attempt(peer, address, ip.get(), outcome).connect();
  }

  private void complain(NodeId peer, Address address, String why) {
    refusalLog.accept("cannot work with %s at %s: %s".formatted(peer, address, why));
  }

  /**
   * Netty has one exception for most errors, such as this machine's lack of ports, which says
   * nothing of the peer. Only its message has the error's number.
   */
  static boolean isRefusal(@Nullable Throwable cause) {
    return cause instanceof ConnectException
        && String.valueOf(cause.getMessage())
            .contains("error(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")");
  }

  private final class Attempt {
    private final NodeId peer;
    private final Address address;
    private final InetAddress ip;
    private final InetSocketAddress remote;
    private final Outcome outcome;
    private final long beganNanos = System.nanoTime();
    private boolean isOver;

    Attempt(NodeId peer, Address address, InetAddress ip, Outcome outcome) {
      this.peer = peer;
      this.address = address;
      this.ip = ip;
      this.remote = new InetSocketAddress(ip, address.peerPort());
      this.outcome = outcome;
    }

    void connect() {
      Bootstrap bootstrap =
          new Bootstrap()
              .group(loop.netty())
              .channel(EpollSocketChannel.class)
              .option(ChannelOption.TCP_NODELAY, true)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, ConnectPatience.LONGEST_MILLIS)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      awaitHello(channel);
                    }
                  });
      ChannelFuture connecting = bootstrap.connect(remote, identity.config().local(0));
      var _ = connecting.addListener(_ -> loop.execute(() -> sayHello(connecting)));
      loop.after(patience.takeMillisFor(remote), () -> giveUpUnlessDone(connecting));
    }

    private void giveUpUnlessDone(ChannelFuture connecting) {
      if (!connecting.isDone()) {
        failed(null);
      }
    }

    private void awaitHello(Channel channel) {
      identity.secureDialled(channel);
      channel
          .pipeline()
          .addLast(new HelloReader(loop, this::greeted, why -> complain(peer, address, why)));
    }

    private void sayHello(ChannelFuture connecting) {
      if (!connecting.isSuccess()) {
        failed(connecting.cause());
        return;
      }
      patience.connected(remote, NANOSECONDS.toMillis(System.nanoTime() - beganNanos));
      Channel channel = connecting.channel();
      if (isOver) {
        var _ = channel.close();
      } else {
        var _ = channel.writeAndFlush(identity.hello(peer, purpose).encode());
        var _ = channel.closeFuture().addListener(_ -> loop.execute(() -> failed(null)));
      }
    }

    private void greeted(Channel channel, Hello hello) {
      Standing standing = identity.standingOf(hello);
      identity.check(channel, hello);
      if (!hello.from().equals(peer) || hello.purpose() != purpose) {
        throw new BadFrameException("the node there answers as " + hello.from());
      }
      isOver = true;
      identity.locator().reached(address, ip);
      outcome.connected(new PeerConnection(loop, channel, hello, standing, identity));
    }

    private void failed(@Nullable Throwable cause) {
      if (!isOver) {
        isOver = true;
        identity.locator().missed(address, ip);
        // A name may also have addresses at which the peer has never listened.
        outcome.failed(isRefusal(cause) && identity.locator().isMain(address, ip));
      }
    }
  }
}

package io.viewq.node.peer;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.viewq.cluster.config.Address;
import io.viewq.loop.IoLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Accepts connections from peers, and moves each to the thread for its purpose. It has a thread of
 * its own, so that strangers cost those threads nothing.
 */
public final class PeerPort implements AutoCloseable {
  /** With more connections than this awaiting their hello, the oldest is closed. */
  static final int MAX_STRANGERS = 128;

  /** Takes the connections for one purpose, on that loop. */
  public record Acceptor(IoLoop loop, Consumer<PeerConnection> accept) {}

  private final PeerIdentity identity;
  private final Function<Purpose, Acceptor> acceptors;
  private final IoLoop loop;
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private final RefusalLog refusalLog = new RefusalLog();

  private PeerPort(PeerIdentity identity, Function<Purpose, Acceptor> acceptors, IoLoop loop) {
    this.identity = identity;
    this.acceptors = acceptors;
    this.loop = loop;
  }

  /**
   * Begins to listen.
   *
   * @throws IOException with a message for the operator, if the port cannot be had
   */
  public static PeerPort open(
      PeerIdentity identity, Function<Purpose, Acceptor> acceptors, Consumer<Throwable> failed)
      throws IOException {
    PeerPort port = new PeerPort(identity, acceptors, new IoLoop("peer-port", failed));
    port.loop.start();
    Address address = identity.config().address();
    ChannelFuture bound = port.bind(address.peerPort()).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      port.close();
      throw new IOException(
          "cannot listen for peers on port %d of %s: %s"
              .formatted(address.peerPort(), address.host(), bound.cause().getMessage()),
          bound.cause());
    }
    return port;
  }

  @Override
  public void close() {
    loop.close();
  }

  private ChannelFuture bind(int port) {
    return new ServerBootstrap()
        .group(loop.netty())
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                awaitHello(channel);
              }
            })
        .bind(identity.config().local(port));
  }

  private void awaitHello(SocketChannel channel) {
    strangers.add(channel);
    if (strangers.size() > MAX_STRANGERS) {
      var _ = strangers.removeFirst().close();
    }
    // Once the channel has moved, this listener runs on another thread.
    var _ = channel.closeFuture().addListener(_ -> loop.execute(() -> strangers.remove(channel)));
    String host = channel.remoteAddress().getHostString();
    Consumer<String> objected =
        why -> refusalLog.log("refused a peer connection from %s: %s".formatted(host, why));
    identity.secureAccepted(channel);
    channel.pipeline().addLast(new HelloReader(loop, this::greeted, objected));
  }

  private void greeted(Channel channel, Hello hello) {
    Standing standing = identity.standingOf(hello);
    try {
      identity.check(channel, hello);
    } catch (BadFrameException refusal) {
      answer(channel, hello); // So that the other end can log the cause too.
      throw refusal;
    }
    strangers.remove(channel);
    if (standing == Standing.LISTED
        && channel.remoteAddress() instanceof InetSocketAddress source) {
      identity
          .addressOf(hello.from())
          .ifPresent(peer -> identity.locator().calledFrom(peer, source.getAddress()));
    }
    Acceptor acceptor = acceptors.apply(hello.purpose());
    var _ = channel.deregister().addListener(_ -> move(channel, hello, standing, acceptor));
  }

  private void move(Channel channel, Hello hello, Standing standing, Acceptor acceptor) {
    IoLoop target = acceptor.loop();
    Runnable arrive =
        () -> {
          if (channel.isActive()) {
            // The peer sends no frame before it has this answer, so none is lost in the move.
            answer(channel, hello);
          }
          // A reset may show only when the answer is written, which then closes the channel.
          if (channel.isActive()) {
            acceptor
                .accept()
                .accept(new PeerConnection(target, channel, hello, standing, identity));
          }
        };
    var _ = target.netty().register(channel).addListener(_ -> target.execute(arrive));
  }

  private void answer(Channel channel, Hello hello) {
    var _ = channel.writeAndFlush(identity.answerTo(hello).encode());
  }
}

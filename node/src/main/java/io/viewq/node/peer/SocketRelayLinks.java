package io.viewq.node.peer;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import io.viewq.node.peer.RelayLinks.End;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's connections for the relay or for standbys, on one loop. */
public final class SocketRelayLinks implements RelayLinks {
  private final IoLoop loop;
  private final Purpose purpose;
  private final Dialer dialer;
  private @Nullable Supplier<Listener> listeners;

  public SocketRelayLinks(PeerIdentity identity, IoLoop loop) {
    this(identity, Purpose.RELAY, loop);
  }

  public SocketRelayLinks(PeerIdentity identity, Purpose purpose, IoLoop loop) {
    this.loop = loop;
    this.purpose = purpose;
    this.dialer = new Dialer(identity, purpose, loop);
  }

  @Override
  public void dial(NodeId peer, Dialler dialler) {
    dialer.dial(
        peer,
        new Dialer.Outcome() {
          @Override
          public void connected(PeerConnection connection) {
            PeerLink link = connection.open(new Events(dialler, connection.channel));
            if (purpose == Purpose.RELAY) {
              link.limitResending();
            }
            dialler.connected(new SocketEnd(link, connection.channel));
          }

          @Override
          public void failed(boolean refused) {
            dialler.failed();
          }
        });
  }

  @Override
  public void acceptWith(Supplier<Listener> given) {
    listeners = given;
  }

  public PeerPort.Acceptor acceptor() {
    Supplier<Listener> given = requireNonNull(listeners, "nobody accepts relay links");
    return new PeerPort.Acceptor(
        loop, connection -> connection.open(new Events(given.get(), connection.channel)));
  }

  private record SocketEnd(PeerLink link, Channel channel) implements End {
    @Override
    public NodeId peer() {
      return link.peer();
    }

    @Override
    public void send(ByteBuffer head, byte[] body) {
      link.send(head.remaining() + body.length).writeBytes(head).writeBytes(body);
    }

    @Override
    public int maxFrameBytes() {
      return link.maxFrameBytes();
    }

    @Override
    public boolean hasRoom() {
      return link.hasRoom();
    }

    @Override
    public boolean isAmidFrame() {
      return link.isAmidFrame();
    }

    @Override
    public void abort() {
      link.abort();
    }

    @Override
    public void pace(long bytesPerSecond, boolean forgetsRate) {
      UplinkOptions.pace(channel, bytesPerSecond, forgetsRate);
    }
  }

  private record Events(Listener listener, Channel channel) implements PeerLink.Listener {
    @Override
    public void received(PeerLink link, ByteBuffer frame) {
      listener.received(new SocketEnd(link, channel), frame);
    }

    @Override
    public void hasRoomAgain(PeerLink link) {
      listener.hasRoomAgain(new SocketEnd(link, channel));
    }

    @Override
    public boolean mayRest() {
      return listener.mayRest();
    }

    @Override
    public void closed(PeerLink link) {
      listener.closed(new SocketEnd(link, channel));
    }
  }
}

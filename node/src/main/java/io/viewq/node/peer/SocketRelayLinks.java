package io.viewq.node.peer;

import static java.util.Objects.requireNonNull;

import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's relay connections, on one loop. */
public final class SocketRelayLinks implements RelayLinks {
  private final IoLoop loop;
  private final Dialer dialer;
  private @Nullable Supplier<Listener> listeners;

  public SocketRelayLinks(PeerIdentity identity, IoLoop loop) {
    this.loop = loop;
    this.dialer = new Dialer(identity, Purpose.RELAY, loop);
  }

  @Override
  public void dial(NodeId peer, Dialler dialler) {
    dialer.dial(
        peer,
        new Dialer.Outcome() {
          @Override
          public void connected(PeerConnection connection) {
            PeerLink link = connection.open(new Events(dialler));
            link.limitResending();
            dialler.connected(new SocketEnd(link));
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
    return new PeerPort.Acceptor(loop, connection -> connection.open(new Events(given.get())));
  }

  private record SocketEnd(PeerLink link) implements End {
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
  }

  private record Events(Listener listener) implements PeerLink.Listener {
    @Override
    public void received(PeerLink link, ByteBuffer frame) {
      listener.received(new SocketEnd(link), frame);
    }

    @Override
    public void hasRoomAgain(PeerLink link) {
      listener.hasRoomAgain(new SocketEnd(link));
    }

    @Override
    public boolean mayRest() {
      return listener.mayRest();
    }

    @Override
    public void closed(PeerLink link) {
      listener.closed(new SocketEnd(link));
    }
  }
}

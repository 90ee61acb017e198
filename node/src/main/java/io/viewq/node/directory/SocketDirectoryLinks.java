package io.viewq.node.directory;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.Address;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import io.viewq.node.peer.Dialer;
import io.viewq.node.peer.Introduction;
import io.viewq.node.peer.PeerConnection;
import io.viewq.node.peer.PeerIdentity;
import io.viewq.node.peer.PeerLink;
import io.viewq.node.peer.PeerPort;
import io.viewq.node.peer.Purpose;
import io.viewq.state.levels.Program;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A real node's {@link DirectoryLinks}. */
public final class SocketDirectoryLinks implements DirectoryLinks {
  private final IoLoop loop;
  private final Dialer dialer;
  private final Dialer silentDialer;

  public SocketDirectoryLinks(PeerIdentity identity, IoLoop loop) {
    this.loop = loop;
    this.dialer = new Dialer(identity, Purpose.DIRECTORY, loop);
    this.silentDialer = Dialer.silent(identity, Purpose.DIRECTORY, loop);
  }

  /** Returns what gives the links that other nodes have dialled to {@code accept}. */
  public PeerPort.Acceptor acceptor(Consumer<Link> accept) {
    return new PeerPort.Acceptor(loop, connection -> accept.accept(new SocketLink(connection)));
  }

  @Override
  public void dial(NodeId peer, Outcome outcome) {
    dialer.dial(peer, new Attempt(outcome));
  }

  @Override
  public void dialSilently(NodeId peer, Address address, Outcome outcome) {
    silentDialer.dial(peer, address, new Attempt(outcome));
  }

  private record Attempt(Outcome outcome) implements Dialer.Outcome {
    @Override
    public void connected(PeerConnection connection) {
      outcome.connected(new SocketLink(connection));
    }

    @Override
    public void failed(boolean refused) {
      outcome.failed();
    }
  }

  private static final class SocketLink implements Link {
    private final PeerConnection connection;
    private final Introduction introduction;
    private @Nullable PeerLink opened;

    SocketLink(PeerConnection connection) {
      this.connection = connection;
      this.introduction = connection.introduction();
    }

    @Override
    public Introduction introduction() {
      return introduction;
    }

    @Override
    public Program program() {
      return connection.program();
    }

    @Override
    public void open(Listener listener) {
      opened = connection.open(new Forwarder(listener));
    }

    @Override
    public void send(ByteBuffer frame) {
      requireNonNull(opened).send(frame.remaining()).writeBytes(frame);
    }

    @Override
    public boolean hasRoom() {
      return requireNonNull(opened).hasRoom();
    }

    @Override
    public void close() {
      if (opened == null) {
        connection.close();
      } else {
        opened.close();
      }
    }
  }

  private record Forwarder(Listener listener) implements PeerLink.Listener {
    @Override
    public void received(PeerLink link, ByteBuffer frame) {
      listener.received(frame);
    }

    @Override
    public void hasRoomAgain(PeerLink link) {
      listener.hasRoomAgain();
    }

    @Override
    public void closed(PeerLink link) {
      listener.closed();
    }
  }
}

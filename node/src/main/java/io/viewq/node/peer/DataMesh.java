package io.viewq.node.peer;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.Encoder;
import io.viewq.group.NodeId;
import io.viewq.group.detector.LinkMeter.Reading;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import io.viewq.loop.IoLoop;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The data links. A frame is a two-byte group number and one {@link Message}. */
final class DataMesh implements Peers.Data {
  private final Peers.DataListener listener;
  private final Mesh mesh;
  private final Map<NodeId, PeerLink> links = new ConcurrentHashMap<>();

  /** Grows to fit the largest message, which {@link Message#MAX_BYTES} bounds. */
  private final Encoder encoder = new Encoder(0);

  DataMesh(PeerIdentity identity, IoLoop loop, Peers.DataListener listener) {
    this.listener = listener;
    this.mesh = new Mesh(identity, Purpose.DATA, loop, new Input());
  }

  @Override
  public void setPeers(Set<NodeId> wanted) {
    mesh.setPeers(wanted);
    links.keySet().retainAll(wanted);
  }

  @Override
  public void probe() {
    links.values().forEach(PeerLink::probe);
  }

  @Override
  public void setReading(boolean reading) {
    mesh.setReading(reading);
  }

  @Override
  public int levelOf(NodeId peer) {
    PeerLink link = mesh.linkTo(peer);
    return link == null ? 0 : link.level();
  }

  @Override
  public Transport transport(int group) {
    return new Transport() {
      @Override
      public void send(NodeId to, Message message) {
        PeerLink link = mesh.linkTo(to);
        if (link != null) {
          ByteBuffer bytes = message.writeTo(encoder.clear()).toBuffer();
          link.send(Short.BYTES + bytes.remaining()).writeShort(group).writeBytes(bytes);
        }
      }

      @Override
      public boolean hasRoom(NodeId to) {
        PeerLink link = mesh.linkTo(to);
        return link != null && link.hasRoom();
      }

      @Override
      public Flow flowTo(NodeId peer) {
        PeerLink link = mesh.linkTo(peer);
        return link == null ? Flow.STUCK : link.flow();
      }
    };
  }

  /** For any thread. */
  Reading readingOf(NodeId peer) {
    PeerLink link = links.get(peer);
    return link == null ? Reading.NONE : link.reading();
  }

  PeerPort.Acceptor acceptor() {
    return mesh.acceptor();
  }

  private final class Input implements Mesh.Listener {
    /** Grows like the encoder. A decoded message shares nothing with it. */
    private ByteBuffer copy = ByteBuffer.allocate(0);

    private ByteBuffer inArray(ByteBuffer frame) {
      if (copy.capacity() < frame.remaining()) {
        copy = ByteBuffer.allocate(frame.remaining());
      }
      return copy.clear().put(frame).flip();
    }

    @Override
    public void received(NodeId from, ByteBuffer frame) {
      int group = frame.remaining() < Short.BYTES ? -1 : frame.getShort();
      if (group < 0 || group > ClusterConfig.MAX_GROUPS) {
        throw new BadFrameException("it sent a frame for a group that cannot exist");
      }
      Message message;
      try {
        message = Message.decode(inArray(frame));
      } catch (IllegalArgumentException e) {
        throw new BadFrameException("it sent a malformed message: " + e.getMessage(), e);
      }
      listener.received(from, group, message);
    }

    @Override
    public void connected(NodeId peer) {
      links.put(peer, requireNonNull(mesh.linkTo(peer)));
      listener.connected(peer);
    }

    @Override
    public void disconnected(NodeId peer) {
      links.remove(peer);
      listener.disconnected(peer);
    }

    @Override
    public void hasRoomAgain(NodeId peer) {
      listener.hasRoomAgain(peer);
    }
  }
}

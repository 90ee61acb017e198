package io.viewq.node.peer;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Heartbeat;
import io.viewq.loop.IoLoop;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Set;

/** The heartbeat links and the lifelines. */
final class HeartbeatMesh implements Peers.Heartbeats {
  private final Peers.HeartbeatListener listener;
  private final Mesh mesh;
  private final Lifelines lifelines;

  HeartbeatMesh(PeerIdentity identity, IoLoop loop, Peers.HeartbeatListener listener) {
    this.listener = listener;
    this.mesh = new Mesh(identity, Purpose.HEARTBEAT, loop, new Input());
    this.lifelines = new Lifelines(identity, loop, listener::refused);
  }

  @Override
  public void setPeers(Set<NodeId> peers) {
    mesh.setPeers(peers);
    lifelines.retain(peers);
  }

  @Override
  public void send(NodeId to, Heartbeat heartbeat) {
    PeerLink link = mesh.linkTo(to);
    if (link != null) {
      byte[] frame = heartbeat.encode();
      link.send(frame.length).writeBytes(frame);
    }
  }

  PeerPort.Acceptor acceptor() {
    return mesh.acceptor();
  }

  Lifelines lifelines() {
    return lifelines;
  }

  private final class Input implements Mesh.Listener {
    @Override
    public void received(NodeId from, ByteBuffer frame) {
      int bytes = frame.remaining();
      try {
        listener.received(from, Heartbeat.decode(frame));
      } catch (BufferUnderflowException e) {
        throw new BadFrameException("it sent a heartbeat of " + bytes + " bytes", e);
      }
    }

    @Override
    public void connected(NodeId peer) {
      lifelines.offerTo(peer);
    }

    @Override
    public void refused(NodeId peer) {
      listener.refused(peer);
    }
  }
}

package io.viewq.node.peer;

import static java.util.Objects.requireNonNull;

import io.viewq.group.detector.LinkMeter;
import io.viewq.loop.IoLoop;
import org.jspecify.annotations.Nullable;

/** A node's connections to its neighbours: for data, for heartbeats, and the lifelines. */
public final class MeshPeers implements Peers, AutoCloseable {
  private final PeerIdentity identity;
  private final IoLoop ordering;
  private final IoLoop detector;
  private @Nullable DataMesh data;
  private @Nullable HeartbeatMesh heartbeats;

  public MeshPeers(PeerIdentity identity, IoLoop ordering, IoLoop detector) {
    this.identity = identity;
    this.ordering = ordering;
    this.detector = detector;
  }

  @Override
  public Data openData(DataListener listener) {
    data = new DataMesh(identity, ordering, listener);
    return data;
  }

  @Override
  public Heartbeats openHeartbeats(HeartbeatListener listener) {
    heartbeats = new HeartbeatMesh(identity, detector, listener);
    return heartbeats;
  }

  @Override
  public LinkMeter meter() {
    return peer -> data().readingOf(peer);
  }

  public PeerPort.Acceptor dataAcceptor() {
    return data().acceptor();
  }

  public PeerPort.Acceptor heartbeatAcceptor() {
    return heartbeats().acceptor();
  }

  public PeerPort.Acceptor lifelineAcceptor() {
    return heartbeats().lifelines().acceptor();
  }

  /** Call it once the failure detector's loop has ended. The loops close the other links. */
  @Override
  public void close() {
    if (heartbeats != null) {
      heartbeats.lifelines().close();
    }
  }

  private DataMesh data() {
    return requireNonNull(data, "the data links have not been opened");
  }

  private HeartbeatMesh heartbeats() {
    return requireNonNull(heartbeats, "the heartbeat links have not been opened");
  }
}

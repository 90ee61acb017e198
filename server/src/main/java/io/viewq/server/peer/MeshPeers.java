package io.viewq.server.peer;

import static java.util.Objects.requireNonNull;

import io.viewq.group.NodeId;
import io.viewq.server.loop.IoLoop;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A node's connections to its neighbours: for data, for heartbeats, and the lifelines. */
public final class MeshPeers implements Peers, AutoCloseable {
  /** Notes of traffic would otherwise pile up before an ordering thread that is stuck. */
  private static final int MOST_QUEUED_NOTES = 1_024;

  private final Identity identity;
  private final IoLoop ordering;
  private final IoLoop detector;
  private final Traffic traffic;
  private final Semaphore roomForNotes = new Semaphore(MOST_QUEUED_NOTES);
  private @Nullable DataMesh data;
  private @Nullable HeartbeatMesh heartbeats;

  public MeshPeers(Identity identity, IoLoop ordering, IoLoop detector) {
    this.identity = identity;
    this.ordering = ordering;
    this.detector = detector;
    this.traffic = new Traffic(identity.self());
    ordering.every(
        Traffic.CHECK_MILLIS,
        () -> traffic.check(identity.arrivals().take(data().peers()), this::tell));
  }

  @Override
  public Data openData(DataListener listener) {
    data = new DataMesh(identity, ordering, traffic, listener);
    return data;
  }

  @Override
  public Heartbeats openHeartbeats(HeartbeatListener listener) {
    heartbeats = new HeartbeatMesh(identity, detector, listener, this::heard);
    return heartbeats;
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

  private void tell(NodeId peer, Traffic.Note note) {
    detector.execute(() -> heartbeats().send(peer, note));
  }

  private void heard(NodeId peer, Traffic.Note note) {
    if (roomForNotes.tryAcquire()) {
      ordering.execute(
          () -> {
            roomForNotes.release();
            traffic.heard(peer, note);
          });
    }
  }

  private DataMesh data() {
    return requireNonNull(data, "the data links have not been opened");
  }

  private HeartbeatMesh heartbeats() {
    return requireNonNull(heartbeats, "the heartbeat links have not been opened");
  }
}

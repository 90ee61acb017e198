package io.viewq.group.detector;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import java.util.Collection;

/** Tells all of a node's groups which peers it can work with. One thread makes all calls. */
public final class FailureDetector {
  /** How often the host calls {@link #tick}. */
  public static final int TICK_MILLIS = 10;

  /** Where the detector's heartbeats and verdicts go. Every peer starts out suspected. */
  public interface Output {
    void send(NodeId to, Heartbeat heartbeat);

    /** Names a peer, or this node while it is stuck. */
    void suspect(NodeId node, String why);

    void trust(NodeId node);

    void healthChanged(NodeId peer, Health health);
  }

  /** Watches the peers; {@code process} is drawn at random at each start. */
  public FailureDetector(
      NodeId self, long process, Collection<NodeId> peers, Clock clock, Output output) {}

  /** Sends the heartbeats that are due, and judges silence. */
  public void tick(Health own) {}

  public void receive(NodeId from, Heartbeat heartbeat) {}

  /** Says that the connection to a peer closed and a new one was refused. */
  public void refused(NodeId peer) {}
}

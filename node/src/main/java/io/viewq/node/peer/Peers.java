package io.viewq.node.peer;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.LinkMeter;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import java.util.Set;

/**
 * A host's links to its neighbours. A node has {@link MeshPeers}, and the simulator has its own.
 * Each kind is opened once, before the threads start, and has no links until it is given peers.
 */
public interface Peers {
  /** The links that carry the groups' messages. They are for the ordering thread. */
  interface Data {
    /** Dials the peers that are new, and hangs up on former ones without a word to the listener. */
    void setPeers(Set<NodeId> peers);

    /** Stops or resumes reading. The links then hold the peers back, and lose nothing. */
    void setReading(boolean reading);

    /** Probes each link, for the {@link LinkMeter}. */
    void probe();

    /** Returns the highest level that both ends of a link know, or 0 if there is no link. */
    int levelOf(NodeId peer);

    /** Returns a group's way to its other replicas. What finds no open link is lost. */
    Transport transport(int group);
  }

  /** What the data links report, on the ordering thread. */
  interface DataListener {
    /** The group may be one that this node has yet to hear of. */
    void received(NodeId from, int group, Message message);

    /** Says that there is a new link, possibly in place of another. */
    void connected(NodeId peer);

    void disconnected(NodeId peer);

    /** Says that {@link Transport#hasRoom} has become true again. */
    void hasRoomAgain(NodeId peer);
  }

  /** The links that no load holds up. They are for the failure detector's thread. */
  interface Heartbeats {
    void setPeers(Set<NodeId> peers);

    void send(NodeId to, Heartbeat heartbeat);
  }

  /** What those report, on the failure detector's thread. */
  interface HeartbeatListener {
    void received(NodeId from, Heartbeat heartbeat);

    /** Says that the peer's process has ended. */
    void refused(NodeId peer);
  }

  Data openData(DataListener listener);

  Heartbeats openHeartbeats(HeartbeatListener listener);

  /** Returns a meter for the failure detector's thread. */
  LinkMeter meter();
}

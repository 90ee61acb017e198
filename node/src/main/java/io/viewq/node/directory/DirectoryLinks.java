package io.viewq.node.directory;

import io.viewq.cluster.config.Address;
import io.viewq.group.NodeId;
import io.viewq.node.peer.Introduction;
import io.viewq.state.levels.Program;
import java.nio.ByteBuffer;

/**
 * The links on which a node's {@link Directory} talks to other nodes. A node has {@link
 * SocketDirectoryLinks}, and the simulator has its own. All calls are on the directory's thread.
 */
public interface DirectoryLinks {
  /** A link whose hellos have been exchanged. Open or close it at once, or frames are lost. */
  interface Link {
    Introduction introduction();

    default NodeId peer() {
      return introduction().name();
    }

    Program program();

    void open(Listener listener);

    void send(ByteBuffer frame);

    boolean hasRoom();

    void close();
  }

  /** What an open link reports, and never from inside a call to it. */
  interface Listener {
    /** The frame is valid only during the call. */
    void received(ByteBuffer frame);

    void hasRoomAgain();

    /** Comes once, last. Any frames that were sent may have been lost. */
    void closed();
  }

  /** Gets one call, and never from inside the call that dials. */
  interface Outcome {
    void connected(Link link);

    void failed();
  }

  /** Dials a node at the address that this node's map gives it. */
  void dial(NodeId peer, Outcome outcome);

  /** Dials at that address, and logs no failure, for calls that are expected to fail. */
  void dialSilently(NodeId peer, Address address, Outcome outcome);
}

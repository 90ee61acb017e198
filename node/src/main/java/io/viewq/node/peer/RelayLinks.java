package io.viewq.node.peer;

import io.viewq.group.NodeId;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * The links on which requests are passed between nodes, or those on which standbys pull. A node has
 * {@link SocketRelayLinks}, and the simulator has its own. Everything here is for the thread of
 * that purpose.
 */
public interface RelayLinks {
  /** One end of a link. Frames arrive once and in order, until the link closes. */
  interface End {
    /** Returns the node at the other end. */
    NodeId peer();

    /** Sends the two parts as one frame, unless the link has closed. */
    void send(ByteBuffer head, byte[] body);

    /** See {@link Link#maxFrameBytes}. */
    int maxFrameBytes();

    /** See {@link Link#hasRoom}. */
    boolean hasRoom();

    /** See {@link Link#isAmidFrame}. */
    boolean isAmidFrame();

    /** See {@link Link#abort}. */
    void abort();

    /**
     * Has the link send at most that fast from now on, and make the best of a lossy uplink.
     *
     * @param forgetsRate whether TCP is to measure the uplink's rate anew
     */
    default void pace(long bytesPerSecond, boolean forgetsRate) {}
  }

  /** Hears what a {@link Link.Listener} hears. */
  interface Listener {
    void received(End end, ByteBuffer frame);

    default void hasRoomAgain(End end) {}

    boolean mayRest();

    void closed(End end);
  }

  /** Gets one of these two calls for each dial, and never from inside {@link #dial}. */
  interface Dialler extends Listener {
    void connected(End end);

    void failed();
  }

  void dial(NodeId peer, Dialler dialler);

  /** Gives each link that another node opens a new listener. Call it before the thread starts. */
  void acceptWith(Supplier<Listener> listeners);
}

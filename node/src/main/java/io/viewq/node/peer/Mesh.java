package io.viewq.node.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one link open to each of a node's neighbours, for one purpose, on one loop.
 *
 * <p>Both ends dial while there is no link, so each learns at once that the other has died or come
 * back. Only a connection that the lower-numbered node dialled is kept. One in the other direction
 * is a knock: it makes the lower node dial now.
 */
public final class Mesh {
  private static final int FIRST_REDIAL_MILLIS = 1;
  private static final int LAST_REDIAL_MILLIS = 256;

  /** A link that closes sooner does not reset the back-off, so a bad peer causes no busy loop. */
  private static final long SETTLED_NANOS = SECONDS.toNanos(1);

  /** What a mesh reports, on its loop. */
  public interface Listener {
    /** See {@link PeerLink.Listener#received}. */
    void received(NodeId from, ByteBuffer frame);

    /** Says that there is a new link, possibly in place of another. */
    default void connected(NodeId peer) {}

    default void disconnected(NodeId peer) {}

    /** Says that the link closed and that the peer's host then refused a new one. */
    default void refused(NodeId peer) {}

    default void hasRoomAgain(NodeId peer) {}
  }

  private final NodeId self;
  private final IoLoop loop;
  private final Dialer dialer;
  private final Listener listener;

  /** Only the heartbeat links decide who the incumbents are. */
  private final @Nullable PeerProcesses processes;

  private final Map<NodeId, Neighbour> neighbours = new HashMap<>();
  private boolean isReading = true;

  /** It has no peers until {@link #setPeers}. */
  public Mesh(PeerIdentity identity, Purpose purpose, IoLoop loop, Listener listener) {
    this.self = identity.self();
    this.loop = loop;
    this.dialer = new Dialer(identity, purpose, loop);
    this.listener = listener;
    this.processes = purpose == Purpose.HEARTBEAT ? identity.processes() : null;
  }

  /** Dials the peers that are new, and hangs up on former ones without a word to the listener. */
  public void setPeers(Collection<NodeId> peers) {
    for (Neighbour former : List.copyOf(neighbours.values())) {
      if (!peers.contains(former.peer)) {
        neighbours.remove(former.peer);
        former.drop();
      }
    }
    peers.forEach(peer -> neighbours.computeIfAbsent(peer, Neighbour::new).dial());
  }

  /** Returns the present link to a peer, if there is one. */
  public @Nullable PeerLink linkTo(NodeId peer) {
    Neighbour neighbour = neighbours.get(peer);
    return neighbour == null ? null : neighbour.link;
  }

  /** See {@link PeerLink#setReading}. It also holds for links that are opened later. */
  public void setReading(boolean reading) {
    if (reading != isReading) {
      isReading = reading;
      for (Neighbour neighbour : neighbours.values()) {
        if (neighbour.link != null) {
          neighbour.link.setReading(reading);
        }
      }
    }
  }

  public PeerPort.Acceptor acceptor() {
    return new PeerPort.Acceptor(loop, this::accept);
  }

  private void accept(PeerConnection connection) {
    Neighbour neighbour = neighbours.get(connection.peer());
    if (neighbour == null) {
      connection.close();
    } else if (neighbour.isAbove()) {
      connection.close();
      neighbour.knocked(connection.theirs.process());
    } else {
      neighbour.adopt(connection);
    }
  }

  private final class Neighbour implements Dialer.Outcome, PeerLink.Listener {
    private final NodeId peer;
    private @Nullable PeerLink link;
    private long linkedNanos;
    private boolean isDialling;
    private boolean isDropped;
    private boolean isRedialSet;
    private boolean awaitsRefusal;
    private int redialMillis = FIRST_REDIAL_MILLIS;

    Neighbour(NodeId peer) {
      this.peer = peer;
    }

    boolean isAbove() {
      return peer.compareTo(self) > 0;
    }

    void dial() {
      if (link == null && !isDialling && !isDropped) {
        isDialling = true;
        dialer.dial(peer, this);
      }
    }

    void drop() {
      isDropped = true;
      awaitsRefusal = false;
      if (link != null) {
        link.close();
        unlink();
      }
    }

    private void unlink() {
      link = null;
      if (processes != null) {
        processes.unseat(peer);
      }
    }

    void knocked(long process) {
      if (link != null && link.peerProcess() != process) {
        link.close(); // The peer has restarted, and its host never told this one.
        closed(link);
      }
      dial();
    }

    void adopt(PeerConnection connection) {
      if (link != null) {
        link.close();
      }
      link = connection.open(this);
      if (processes != null) {
        processes.seat(connection.theirs, connection.channel.remoteAddress());
      }
      link.setReading(isReading);
      linkedNanos = System.nanoTime();
      awaitsRefusal = false;
      listener.connected(peer);
    }

    @Override
    public void connected(PeerConnection connection) {
      isDialling = false;
      if (isAbove() && !isDropped) {
        adopt(connection);
      } else {
        connection.close();
        redial();
      }
    }

    @Override
    public void failed(boolean refused) {
      isDialling = false;
      if (refused && awaitsRefusal) {
        awaitsRefusal = false;
        listener.refused(peer);
      }
      redial();
    }

    @Override
    public void received(PeerLink from, ByteBuffer frame) {
      listener.received(peer, frame);
    }

    @Override
    public void hasRoomAgain(PeerLink from) {
      listener.hasRoomAgain(peer);
    }

    @Override
    public void closed(PeerLink ended) {
      if (ended.equals(link)) {
        unlink();
        awaitsRefusal = true;
        if (System.nanoTime() - linkedNanos > SETTLED_NANOS) {
          redialMillis = FIRST_REDIAL_MILLIS;
        }
        listener.disconnected(peer);
        redial();
      }
    }

    /** The first tries are quick: a dying process may close its links before its port. */
    private void redial() {
      if (!isRedialSet) {
        isRedialSet = true;
        loop.after(
            redialMillis,
            () -> {
              isRedialSet = false;
              dial();
            });
        redialMillis = Math.min(2 * redialMillis, LAST_REDIAL_MILLIS);
      }
    }
  }
}

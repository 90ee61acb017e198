package io.viewq.server.host;

import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import io.viewq.group.replica.Replica;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.peer.BadFrameException;
import io.viewq.server.peer.Link;
import io.viewq.server.peer.Mesh;
import io.viewq.server.peer.PeerPort;
import io.viewq.server.peer.Purpose;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that runs all of a node's replicas and its data links. Each pass drains the
 * replicas that had events, commits the log once and flushes each link once, for all groups.
 *
 * <p>A frame on a data link is a two-byte group number and one {@link Message}.
 */
final class OrderingThread {
  /** Snapshots being received at once; the rest of a rebuilt node's groups wait their turn. */
  private static final int TRANSFER_SLOTS = 4;

  private final IoLoop loop;
  private final Mesh mesh;
  private final Suspicions suspicions;
  private final Semaphore transferSlots = new Semaphore(TRANSFER_SLOTS);
  private final List<ReplicaHost> replicas = new ArrayList<>();
  private final @Nullable ReplicaHost[] byGroup;

  OrderingThread(IoLoop loop, Surroundings node) {
    List<NodeId> neighbours = node.placement().neighboursOf(node.self());
    this.loop = loop;
    this.byGroup = new ReplicaHost[node.cluster().groups()];
    this.suspicions = new Suspicions(node.self(), neighbours, loop, this::tellGroupsOf);
    this.mesh = new Mesh(node.identity(), Purpose.DATA, neighbours, loop, new DataListener());
    loop.afterWork(node.log()::commit);
    loop.every(Replica.TICK_MILLIS, () -> replicas.forEach(host -> host.touch().tick()));
  }

  /** Call it before the loop starts. */
  void add(ReplicaHost host) {
    replicas.add(host);
    byGroup[host.group()] = host;
  }

  IoLoop loop() {
    return loop;
  }

  Suspicions suspicions() {
    return suspicions;
  }

  Semaphore transferSlots() {
    return transferSlots;
  }

  PeerPort.Acceptor acceptor() {
    return mesh.acceptor();
  }

  Transport transport(int group) {
    return new Transport() {
      @Override
      public void send(NodeId to, Message message) {
        Link link = mesh.linkTo(to);
        if (link != null) {
          byte[] bytes = message.encode();
          link.send(Short.BYTES + bytes.length).writeShort(group).writeBytes(bytes);
        }
      }

      @Override
      public boolean hasRoom(NodeId to) {
        Link link = mesh.linkTo(to);
        return link != null && link.hasRoom();
      }
    };
  }

  private void tellGroupsOf(NodeId node, Consumer<Replica> event) {
    for (ReplicaHost host : replicas) {
      if (host.roster().contains(node)) {
        event.accept(host.touch());
      }
    }
  }

  private final class DataListener implements Mesh.Listener {
    @Override
    public void received(NodeId from, ByteBuffer frame) {
      int group = frame.remaining() < Short.BYTES ? -1 : frame.getShort();
      ReplicaHost host = group >= 0 && group < byGroup.length ? byGroup[group] : null;
      if (host == null || !host.roster().contains(from)) {
        throw new BadFrameException("it sent a frame for a group that the two do not share");
      }
      Message message;
      try {
        message = Message.decode(frame);
      } catch (IllegalArgumentException e) {
        throw new BadFrameException("it sent a malformed message: " + e.getMessage(), e);
      }
      host.touch().receive(from, message);
    }

    @Override
    public void connected(NodeId peer) {
      tellGroupsOf(peer, replica -> replica.reconnected(peer));
      suspicions.linkOpened(peer);
    }

    @Override
    public void disconnected(NodeId peer) {
      suspicions.linkClosed(peer);
    }

    @Override
    public void hasRoomAgain(NodeId peer) {
      tellGroupsOf(peer, _ -> {}); // Being drained is all that they need.
    }
  }
}

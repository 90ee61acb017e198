package io.viewq.server.host;

import io.viewq.group.Encoder;
import io.viewq.group.EntryMemory;
import io.viewq.group.NodeId;
import io.viewq.group.TransferSlots;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import io.viewq.group.replica.Replica;
import io.viewq.server.config.MemoryPlan;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.peer.Arrivals;
import io.viewq.server.peer.BadFrameException;
import io.viewq.server.peer.Link;
import io.viewq.server.peer.Mesh;
import io.viewq.server.peer.PeerPort;
import io.viewq.server.peer.Purpose;
import io.viewq.server.peer.Traffic;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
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

  /** A paused log may gather this part of the disk's room. */
  private static final int GATHERED_SHARE = 16;

  private final IoLoop loop;
  private final Mesh mesh;
  private final Traffic traffic;
  private final EntryMemory memory;
  private final Suspicions suspicions;
  private final TransferSlots transferSlots = new TransferSlots(TRANSFER_SLOTS);
  private final List<ReplicaHost> replicas = new ArrayList<>();
  private final @Nullable ReplicaHost[] byGroup;

  /** Grows to fit the largest message, which {@link Message#MAX_BYTES} bounds. */
  private final Encoder encoder = new Encoder(0);

  private boolean isRefusingEntries;

  OrderingThread(IoLoop loop, Surroundings node, MemoryPlan plan) {
    this.memory = new EntryMemory(plan.tailBytes(), plan.deliveryBytes(), plan.peerReadBytes());
    this.loop = loop;
    this.byGroup = new ReplicaHost[node.cluster().directory() + 1];
    this.suspicions = new Suspicions(node.self(), loop, this::tellGroups);
    this.mesh = new Mesh(node.identity(), Purpose.DATA, loop, new DataListener());
    this.traffic = new Traffic(node.self());
    loop.afterWork(
        () -> {
          node.log().commit();
          // Each group may be sent a window beyond what it has synced, and all of those together
          // would fill the heap of a node whose disk is slower than the others'.
          // A log that is paused never drains, and only the sequencers' word lets the node give up
          // a replica and so end the pause. The links are then read, and the entries passed over.
          long pendingBytes = node.log().pendingBytes();
          mesh.setReading(pendingBytes < plan.unsyncedBytes() || node.log().isPaused());
          setRefusingEntries(
              node.log().isPaused() && pendingBytes > mostBytesWhilePaused(node, plan));
        });
    loop.every(Replica.TICK_MILLIS, () -> replicas.forEach(host -> host.touch().tick()));
  }

  /** What has gathered is written before a group can be dropped, so it must fit on the disk. */
  private static long mostBytesWhilePaused(Surroundings node, MemoryPlan plan) {
    return Math.clamp(node.storage().space().roomBytes() / GATHERED_SHARE, 0, plan.unsyncedBytes());
  }

  private void setRefusingEntries(boolean refuse) {
    if (refuse != isRefusingEntries) {
      isRefusingEntries = refuse;
      replicas.forEach(host -> host.peek().refuseEntries(refuse));
    }
  }

  void add(ReplicaHost host) {
    host.peek().refuseEntries(isRefusingEntries);
    replicas.add(host);
    byGroup[host.group()] = host;
    suspicions.brief(host.touch());
  }

  void remove(ReplicaHost host) {
    replicas.remove(host);
    byGroup[host.group()] = null;
  }

  List<ReplicaHost> replicas() {
    return Collections.unmodifiableList(replicas);
  }

  void setNeighbours(Set<NodeId> neighbours, Set<NodeId> needed) {
    suspicions.setNeighbours(neighbours, needed);
    mesh.setPeers(neighbours);
  }

  IoLoop loop() {
    return loop;
  }

  Suspicions suspicions() {
    return suspicions;
  }

  Traffic traffic() {
    return traffic;
  }

  /** Begins to measure the links. {@code tell} is called on this thread. */
  void watchTraffic(Arrivals arrivals, BiConsumer<NodeId, Traffic.Note> tell) {
    loop.every(
        Traffic.CHECK_MILLIS, () -> traffic.check(arrivals.take(suspicions.watched()), tell));
  }

  /** The directory is tiny, and does not queue behind a rebuilt node's other groups. */
  TransferSlots transferSlots(int group) {
    return group == byGroup.length - 1 ? new TransferSlots(1) : transferSlots;
  }

  EntryMemory memory() {
    return memory;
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
          ByteBuffer bytes = message.writeTo(encoder.clear()).toBuffer();
          link.send(Short.BYTES + bytes.remaining()).writeShort(group).writeBytes(bytes);
        }
      }

      @Override
      public boolean hasRoom(NodeId to) {
        Link link = mesh.linkTo(to);
        return link != null && link.hasRoom();
      }

      @Override
      public Flow flowTo(NodeId peer) {
        Link link = mesh.linkTo(peer);
        return link == null ? Flow.STUCK : link.flow();
      }

      @Override
      public boolean isOnlyFar(NodeId peer) {
        Link link = mesh.linkTo(peer);
        return link != null && link.isOnlyFar();
      }

      @Override
      public boolean isLateFrom(NodeId peer) {
        Link link = mesh.linkTo(peer);
        return link != null && link.bringsLate();
      }

      @Override
      public boolean getsMuchFrom(NodeId peer) {
        Link link = mesh.linkTo(peer);
        return link != null && link.bringsMuch();
      }

      @Override
      public boolean getsMuchTo(NodeId peer) {
        Link link = mesh.linkTo(peer);
        return link != null && link.deliversMuch();
      }

      @Override
      public boolean sendsMuch(NodeId node) {
        return traffic.sendsMuch(node);
      }

      @Override
      public boolean receivesMuch(NodeId node) {
        return traffic.receivesMuch(node);
      }
    };
  }

  private void tellGroups(Consumer<Replica> event) {
    replicas.forEach(host -> event.accept(host.touch()));
  }

  private final class DataListener implements Mesh.Listener {
    @Override
    public void received(NodeId from, ByteBuffer frame) {
      int group = frame.remaining() < Short.BYTES ? -1 : frame.getShort();
      if (group < 0 || group >= byGroup.length) {
        throw new BadFrameException("it sent a frame for a group that does not exist");
      }
      Message message;
      try {
        message = Message.decode(frame);
      } catch (IllegalArgumentException e) {
        throw new BadFrameException("it sent a malformed message: " + e.getMessage(), e);
      }
      ReplicaHost host = byGroup[group];
      // Without one, the group is moving, and one of the two nodes has yet to hear of it.
      if (host != null) {
        host.touch().receive(from, message);
      }
    }

    @Override
    public void connected(NodeId peer) {
      tellGroups(replica -> replica.reconnected(peer));
      suspicions.linkOpened(peer);
    }

    @Override
    public void disconnected(NodeId peer) {
      suspicions.linkClosed(peer);
    }

    @Override
    public void hasRoomAgain(NodeId peer) {
      Collections.rotate(replicas, -1); // The first may take all the room, so they take turns.
      tellGroups(_ -> {}); // Being drained is all that they need.
    }
  }
}

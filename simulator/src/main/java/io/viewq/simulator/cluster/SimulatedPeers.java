package io.viewq.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.LinkMeter;
import io.viewq.group.detector.LinkMeter.Reading;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import io.viewq.node.peer.Peers;
import io.viewq.simulator.observe.ReplicaId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process's ends of its connections. A connection joins two processes, not two nodes: nothing
 * that was sent on it reaches a later process, or a process that has closed its end.
 */
final class SimulatedPeers implements Peers {
  /** A data connection. Two between the same processes are not equal. */
  static final class Connection {
    private final SimulatedPeers one;
    private final SimulatedPeers other;

    Connection(SimulatedPeers one, SimulatedPeers other) {
      this.one = one;
      this.other = other;
    }

    SimulatedPeers endOpposite(SimulatedPeers end) {
      return end.equals(one) ? other : one;
    }
  }

  /** A connection's probes. They are worked out and not sent, which would double the events. */
  private static final class Probes {
    final Queue<Long> echoMicros = new ArrayDeque<>();
    Reading reading = Reading.NONE;
  }

  final SimulatedProcess process;
  final NodeId self;
  private final Network network;
  private final Map<NodeId, Connection> open = new TreeMap<>();
  private final Map<NodeId, Probes> probes = new TreeMap<>();

  /** The connections that have been made, and that the ordering thread has yet to take up. */
  private final List<Connection> accepted = new ArrayList<>();

  /** What has arrived while the host was not reading. */
  private final Queue<Runnable> unread = new ArrayDeque<>();

  private Set<NodeId> wanted = Set.of();
  private boolean isReading = true;
  private boolean isStuck;
  private @Nullable DataListener data;
  private @Nullable HeartbeatListener heartbeats;

  SimulatedPeers(SimulatedProcess process) {
    this.process = process;
    this.self = process.node.id();
    this.network = process.node.cluster.network();
  }

  @Override
  public Data openData(DataListener listener) {
    data = listener;
    return new DataLinks();
  }

  @Override
  public Heartbeats openHeartbeats(HeartbeatListener listener) {
    heartbeats = listener;
    return new HeartbeatLinks();
  }

  @Override
  public LinkMeter meter() {
    return peer -> {
      Probes sent = probes.get(peer);
      return sent == null || !isReading || !open.containsKey(peer) ? Reading.NONE : sent.reading;
    };
  }

  /** Whether both ends would accept the other's hello. Only a process with files says one. */
  boolean mayLinkTo(SimulatedPeers other) {
    return process.named == null || process.named.mayLinkTo(requireNonNull(other.process.named));
  }

  boolean wants(NodeId peer) {
    return wanted.contains(peer);
  }

  /** Returns the connection that this end takes to be open, though the other may have died. */
  @Nullable Connection connectionTo(NodeId peer) {
    return open.get(peer);
  }

  List<Connection> connectionsWith(SimulatedPeers end) {
    return Stream.concat(Stream.ofNullable(open.get(end.self)), accepted.stream())
        .filter(connection -> connection.endOpposite(this).equals(end))
        .toList();
  }

  void adopt(Connection connection) {
    accepted.add(connection);
    NodeId peer = connection.endOpposite(this).self;
    process.ordering.execute(
        () -> {
          accepted.remove(connection);
          if (wants(peer)) {
            open.put(peer, connection);
            probes.put(peer, new Probes());
            data().connected(peer);
          } else {
            network.hangUp(this, connection);
          }
        });
  }

  /** Closes its connection to that machine, as a real link does after a bad frame. */
  void refuse(NodeId peer) {
    Connection connection = open.remove(peer);
    if (connection != null) {
      network.hangUp(this, connection);
      data().disconnected(peer);
    }
  }

  /** Says that the other end has closed the connection, or has been silent for too long. */
  void closed(Connection connection) {
    NodeId peer = connection.endOpposite(this).self;
    process.ordering.execute(
        () -> {
          if (open.remove(peer, connection)) {
            data().disconnected(peer);
            network.dial(self, peer);
          }
        });
  }

  /**
   * Takes a message, unless this process has no connection with the one that sent it. So one may
   * outlast a connection that the same two have replaced, which is harsher than TCP.
   */
  void receive(SimulatedPeers sender, int group, byte[] message) {
    read(
        () -> {
          Connection connection = open.get(sender.self);
          if (connection != null && connection.endOpposite(this).equals(sender)) {
            pass(sender.self, group, message);
          } else {
            process.node.world.trace().reach("message outlived its connection");
          }
        });
  }

  /** Takes a message whatever has become of its sender. */
  void receiveRegardless(NodeId from, int group, byte[] message) {
    read(() -> pass(from, group, message));
  }

  void hasRoomAgain(NodeId peer) {
    process.ordering.execute(() -> data().hasRoomAgain(peer));
  }

  void receive(NodeId from, byte[] heartbeat) {
    process.detecting.execute(
        () -> heartbeats().received(from, Heartbeat.decode(ByteBuffer.wrap(heartbeat))));
  }

  void refused(NodeId peer) {
    process.detecting.execute(() -> heartbeats().refused(peer));
  }

  private void read(Runnable arrival) {
    unread.add(arrival);
    process.ordering.execute(this::readNext);
  }

  private void readNext() {
    if (isReading && !unread.isEmpty()) {
      unread.remove().run();
    }
  }

  private void pass(NodeId from, int group, byte[] message) {
    data().received(from, group, Message.decode(ByteBuffer.wrap(message)));
  }

  private void probeOne(NodeId peer, Connection connection) {
    Probes sent = requireNonNull(probes.get(peer));
    SimulatedPeers other = connection.endOpposite(this);
    long nowMicros = process.node.world.scheduler().nowMicros();
    if (other.isReading && other.process.isAlive() && !other.process.node.isPaused()) {
      while (network.isOpen(self, peer)
          && !sent.echoMicros.isEmpty()
          && sent.echoMicros.element() <= nowMicros) {
        sent.echoMicros.remove();
      }
    }
    sent.reading = network.read(self, peer, sent.echoMicros.size());
    sent.echoMicros.add(network.sendProbe(self, peer));
  }

  private DataListener data() {
    return requireNonNull(data);
  }

  private HeartbeatListener heartbeats() {
    return requireNonNull(heartbeats);
  }

  private final class DataLinks implements Data {
    @Override
    public void setPeers(Set<NodeId> peers) {
      Set<NodeId> before = wanted;
      wanted = peers;
      for (NodeId peer : List.copyOf(open.keySet())) {
        if (!wants(peer)) {
          network.hangUp(SimulatedPeers.this, requireNonNull(open.remove(peer)));
        }
      }
      // In a pass, since a process that is still being made cannot be dialled.
      process.ordering.execute(
          () ->
              peers.stream()
                  .filter(peer -> !before.contains(peer))
                  .forEach(peer -> network.dial(self, peer)));
    }

    @Override
    public void setReading(boolean reading) {
      if (reading && !isReading) {
        unread.forEach(_ -> process.ordering.execute(SimulatedPeers.this::readNext));
      } else if (isReading && !reading) {
        process.node.world.trace().reach("links left unread");
      }
      isReading = reading;
    }

    @Override
    public void probe() {
      open.forEach(SimulatedPeers.this::probeOne);
    }

    @Override
    public int levelOf(NodeId peer) {
      Connection connection = open.get(peer);
      return connection == null
          ? 0
          : Math.min(
              connection.one.process.program.highestLevel(),
              connection.other.process.program.highestLevel());
    }

    @Override
    public Transport transport(int group) {
      return network.transport(SimulatedPeers.this, new ReplicaId(self, group));
    }
  }

  private final class HeartbeatLinks implements Heartbeats {
    /** The failure detector beats only to its peers, and hears no others. */
    @Override
    public void setPeers(Set<NodeId> peers) {}

    @Override
    public void send(NodeId to, Heartbeat heartbeat) {
      if (heartbeat.health().stuck() && !isStuck) {
        process.node.world.trace().reach("node found stuck");
      }
      isStuck = heartbeat.health().stuck();
      network.send(self, to, heartbeat);
    }
  }
}

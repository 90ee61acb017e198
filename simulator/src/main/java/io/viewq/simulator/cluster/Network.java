package io.viewq.simulator.cluster;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.LinkMeter;
import io.viewq.group.detector.LinkMeter.Reading;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message;
import io.viewq.group.message.ReplicaTrust;
import io.viewq.group.message.Transport;
import io.viewq.simulator.cluster.SimulatedPeers.Connection;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.Scheduler;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.observe.Observation.Acknowledged;
import io.viewq.simulator.observe.Observation.Promised;
import io.viewq.simulator.observe.ReplicaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The links between nodes, and the connections that processes open on them. In fair weather a
 * connection is first in, first out. In any, it ends with either process: see {@link
 * SimulatedPeers}.
 */
public final class Network {
  private static final int LINK_BUFFER_BYTES = 32 << 10;
  private static final int REORDER_MICROS = 30_000;

  private static final int BEHIND_MICROS = 100_000;

  /** A real link is replaced after this much silence. */
  private static final int STUCK_MICROS = 2_000_000;

  private static final int REDIAL_MILLIS = 500;

  /** TCP sends a lost packet again after this long. */
  private static final int REPAIR_MICROS = 20_000;

  /** Sees each packet as it is sent. */
  public interface Interceptor {
    /** Returns whether it has taken the packet off the network. */
    boolean take(Packet packet);
  }

  /** What a node has sent so far, whether or not it arrived, and to how many others. */
  public record Sent(long peers, long messages, long heartbeats) {}

  /** One direction between two nodes. */
  private static final class Link {
    int cuts;
    int generation;
    int bytesInFlight;
    long lastArrivalMicros;

    /** 0 for no limit. */
    int bytesPerSecond;

    /** A larger message never arrives, and holds up the rest until the link is replaced. */
    int mostBytes = Integer.MAX_VALUE;

    boolean isStuck;

    /** What the way takes beyond that of every link. */
    long detourMicros;

    /** When all that it has been given will have left, if the bandwidth is limited. */
    long idleMicros;

    /** When its last bulky message will have left. */
    long bulkEndMicros;

    /** The share of packets that TCP has to send again. */
    double lossRate;

    int packets;
    int repairs;
    long messages;
    long heartbeats;
  }

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Trace trace;
  private final Dice dice;
  private final PacketPrinter printer;
  private final Link[][] links;
  private final List<Interceptor> interceptors = new ArrayList<>();
  private Weather weather = Weather.FAIR;
  private long distanceMicros;

  Network(Cluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.world.scheduler();
    trace = cluster.world.trace();
    dice = cluster.world.newDice();
    printer = new PacketPrinter(trace);
    links = new Link[cluster.setup().nodes().size()][cluster.setup().nodes().size()];
    for (Link[] row : links) {
      Arrays.setAll(row, _ -> new Link());
    }
  }

  public void setWeather(Weather changed) {
    trace.print("net", changed::toString);
    weather = changed;
  }

  /** Adds this much to every round trip, those of heartbeats included. */
  public void lengthen(Duration roundTrip) {
    distanceMicros = roundTrip.toMillis() * Scheduler.MICROS_PER_MILLI / 2;
  }

  /** Adds this much to the round trip between two nodes, in place of what was added before. */
  public void lengthen(NodeId one, NodeId other, Duration roundTrip) {
    long micros = roundTrip.toMillis() * Scheduler.MICROS_PER_MILLI / 2;
    link(one, other).detourMicros = micros;
    link(other, one).detourMicros = micros;
  }

  /** Has messages take time for their size. Heartbeats still pass at once. */
  public void limitBandwidth(int bytesPerSecond) {
    cluster.setup().nodes().forEach(node -> limitBandwidth(node, bytesPerSecond));
  }

  /** Limits only the links from that node. */
  public void limitBandwidth(NodeId from, int bytesPerSecond) {
    forPeersOf(from, to -> limitBandwidth(from, to, bytesPerSecond));
  }

  /** Limits only one direction of one link. */
  public void limitBandwidth(NodeId from, NodeId to, int bytesPerSecond) {
    link(from, to).bytesPerSecond = bytesPerSecond;
  }

  /** Loses that share of one direction's data packets, which TCP then repairs. */
  public void losePackets(NodeId from, NodeId to, double rate) {
    link(from, to).lossRate = rate;
  }

  /** Has a node's links stick at each larger message, as they do with a wrong MTU. */
  public void limitSize(NodeId from, int mostBytes) {
    forPeersOf(from, to -> link(from, to).mostBytes = mostBytes);
  }

  public void intercept(Interceptor interceptor) {
    interceptors.add(interceptor);
  }

  void stopIntercepting(Interceptor interceptor) {
    interceptors.remove(interceptor);
  }

  /** Loses all that one node sends to another, until each such cut has been mended. */
  public void cut(NodeId from, NodeId to) {
    link(from, to).cuts++;
  }

  public void mend(NodeId from, NodeId to) {
    Link link = link(from, to);
    // A transport may lose messages without noticing, so the connection is not always replaced.
    if (link.cuts > 0 && --link.cuts == 0 && (dice.chance(0.7) || !areConnected(from, to))) {
      dial(from, to);
    }
  }

  /** Ends every fault. What is already on its way may still be late. */
  public void heal() {
    setWeather(Weather.FAIR);
    limitBandwidth(0);
    lengthen(Duration.ZERO);
    Stream.of(links).flatMap(Stream::of).forEach(link -> link.detourMicros = 0);
    Stream.of(links).flatMap(Stream::of).forEach(link -> link.lossRate = 0);
    cluster.setup().nodes().forEach(node -> limitSize(node, Integer.MAX_VALUE));
    interceptors.clear();
    mendAll();
  }

  /** Whether no link has a queue. One that has been mended still empties at its old speed. */
  public boolean isDrained() {
    return Stream.of(links).flatMap(Stream::of).noneMatch(this::isLate);
  }

  public void mendAll() {
    for (NodeId from : cluster.setup().nodes()) {
      for (NodeId to : cluster.setup().nodes()) {
        while (link(from, to).cuts > 0) {
          mend(from, to);
        }
      }
    }
  }

  public Sent sentBy(NodeId node) {
    List<Link> used =
        Stream.of(links[node.number() - 1]).filter(it -> it.messages + it.heartbeats > 0).toList();
    return new Sent(
        used.size(),
        used.stream().mapToLong(it -> it.messages).sum(),
        used.stream().mapToLong(it -> it.heartbeats).sum());
  }

  /** Hands a packet to whichever process runs at its destination now. */
  public void deliver(Packet packet) {
    printer.print(packet, " (released)");
    SimulatedPeers receiver = cluster.node(packet.to()).peers();
    if (receiver != null) {
      receiver.receiveRegardless(packet.from(), packet.group(), packet.message().encode());
    }
  }

  /** Returns what later delivers a packet that is being sent, if its connection lasts so long. */
  Runnable holdInItsConnection(Packet packet) {
    Runnable arrive =
        arrivalOf(cluster.node(packet.from()).peers(), packet, packet.message().encode());
    return () -> {
      printer.print(packet, " (released into its connection)");
      if (arrive != null) {
        arrive.run();
      }
    };
  }

  Transport transport(SimulatedPeers end, ReplicaId sender) {
    return new Transport() {
      @Override
      public void send(NodeId to, Message message) {
        reportWord(sender, message);
        Network.this.send(end, new Packet(sender.node(), to, sender.group(), message));
      }

      @Override
      public boolean hasRoom(NodeId to) {
        return end.connectionTo(to) != null
            && link(sender.node(), to).bytesInFlight < LINK_BUFFER_BYTES;
      }

      @Override
      public Flow flowTo(NodeId peer) {
        Link in = link(peer, sender.node());
        if (in.isStuck || end.connectionTo(peer) == null) {
          return Flow.STUCK;
        }
        return isLateEitherWay(peer) || awaitsFarEcho() ? Flow.BEHIND : Flow.CLEAR;
      }

      private boolean isLateEitherWay(NodeId peer) {
        return isLate(link(peer, sender.node())) || isLate(link(sender.node(), peer));
      }
    };
  }

  private boolean isLate(Link link) {
    return link.isStuck || link.idleMicros > scheduler.nowMicros() + BEHIND_MICROS;
  }

  /** A real link is behind for all but the start of each round trip. */
  private boolean awaitsFarEcho() {
    return distanceMicros > 0 && scheduler.nowMicros() % (2 * distanceMicros) > BEHIND_MICROS;
  }

  /** Whether a probe and its echo can pass. */
  boolean isOpen(NodeId one, NodeId other) {
    return !isCut(one, other)
        && !isCut(other, one)
        && !link(one, other).isStuck
        && !link(other, one).isStuck;
  }

  /** Returns when the echo will be back, behind all that is in the link now in either direction. */
  long sendProbe(NodeId from, NodeId to) {
    return probeAcross(link(to, from), probeAcross(link(from, to), scheduler.nowMicros()));
  }

  private long probeAcross(Link link, long sentMicros) {
    long wayMicros = distanceMicros + cluster.setup().linkMicros() + link.detourMicros;
    long arrivalMicros = Math.max(sentMicros, link.idleMicros) + wayMicros + repairMicros(link);
    return Math.max(arrivalMicros, link.lastArrivalMicros);
  }

  /** Counts a packet, and returns the time that its losses cost. */
  private long repairMicros(Link link) {
    long micros = 0;
    link.packets++;
    while (link.lossRate > 0 && dice.chance(link.lossRate)) {
      link.repairs++;
      micros += micros + REPAIR_MICROS;
    }
    return micros;
  }

  Reading read(NodeId from, NodeId to, int unansweredProbes) {
    Link out = link(from, to);
    Link in = link(to, from);
    return new Reading(
        unansweredProbes,
        out.packets + in.packets,
        out.repairs + in.repairs,
        scheduler.nowMicros() < in.bulkEndMicros ? LinkMeter.Bulk.MESSAGE : LinkMeter.Bulk.NONE);
  }

  /** Whether a message of that size can go, and otherwise sticks in the link. */
  private boolean fits(NodeId from, NodeId to, int bytes) {
    Link link = link(from, to);
    if (bytes > link.mostBytes && !link.isStuck) {
      stick(from, to);
    }
    return !link.isStuck;
  }

  private void occupy(Link link, int bytes) {
    long wireMicros = link.bytesPerSecond == 0 ? 0 : 1_000_000L * bytes / link.bytesPerSecond;
    link.idleMicros = Math.max(link.idleMicros, scheduler.nowMicros()) + wireMicros;
    if (bytes > LinkMeter.BULKY_BYTES) {
      link.bulkEndMicros = link.idleMicros;
    }
  }

  /** A replica is bound by what it says, whether or not that arrives. */
  private void reportWord(ReplicaId sender, Message message) {
    switch (message) {
      case Message.Ack ack ->
          cluster.world.report(
              new Acknowledged(
                  sender, ack.epoch(), ack.match(), ack.standing() == ReplicaTrust.VOTER));
      case Message.Mismatch mismatch -> reportWord(sender, mismatch.ack());
      case Message.Promise promise ->
          cluster.world.report(new Promised(sender, promise.report().promised()));
      default -> {}
    }
  }

  void send(NodeId from, NodeId to, Heartbeat heartbeat) {
    link(from, to).heartbeats++;
    SimulatedPeers receiver = cluster.node(to).peers();
    if (receiver != null && passes(from, to)) {
      byte[] bytes = heartbeat.encode();
      scheduler.afterMicros(
          latencyMicros() + link(from, to).detourMicros, () -> receiver.receive(from, bytes));
    }
  }

  private void send(SimulatedPeers sender, Packet packet) {
    byte[] bytes = packet.message().encode();
    trace.mix(Arrays.hashCode(bytes));
    Link link = link(packet.from(), packet.to());
    link.messages++;
    boolean fits = fits(packet.from(), packet.to(), bytes.length);
    Runnable arrive = arrivalOf(sender, packet, bytes);
    if (isIntercepted(packet) || arrive == null || !fits || !passes(packet.from(), packet.to())) {
      printer.print(packet, " (lost)");
      return;
    }
    if (dice.chance(weather.strayRate())) {
      carryLate(packet, arrive, strayMicros());
    } else if (dice.chance(weather.reorderRate())) {
      carryLate(packet, arrive, latencyMicros() + dice.spread(100, REORDER_MICROS));
    } else {
      carryInOrder(link, packet, bytes.length, arrive);
    }
    if (dice.chance(weather.duplicateRate())) {
      carryLate(packet, arrive, strayMicros());
    }
  }

  private void stick(NodeId from, NodeId to) {
    link(from, to).isStuck = true;
    scheduler.afterMicros(
        STUCK_MICROS,
        () -> {
          link(from, to).isStuck = false;
          dial(from, to);
        });
  }

  /** Returns what hands a packet to the process at the other end, or null without a connection. */
  private static @Nullable Runnable arrivalOf(
      @Nullable SimulatedPeers sender, Packet packet, byte[] bytes) {
    Connection connection = sender == null ? null : sender.connectionTo(packet.to());
    if (sender == null || connection == null) {
      return null;
    }
    return () -> connection.endOpposite(sender).receive(sender, packet.group(), bytes);
  }

  private boolean isIntercepted(Packet packet) {
    for (Interceptor interceptor : interceptors) {
      if (interceptor.take(packet)) {
        return true;
      }
    }
    return false;
  }

  private void carryInOrder(Link link, Packet packet, int bytes, Runnable arrive) {
    printer.print(packet, "");
    int generation = link.generation;
    link.bytesInFlight += bytes;
    occupy(link, bytes);
    long wayMicros = latencyMicros() + link.detourMicros + repairMicros(link);
    link.lastArrivalMicros = Math.max(link.lastArrivalMicros, link.idleMicros + wayMicros);
    scheduler.afterMicros(
        link.lastArrivalMicros - scheduler.nowMicros(),
        () -> {
          boolean wasFull = link.bytesInFlight >= LINK_BUFFER_BYTES;
          link.bytesInFlight -= bytes;
          if (link.generation == generation) {
            arrive.run();
          }
          if (wasFull && link.bytesInFlight < LINK_BUFFER_BYTES) {
            cluster.node(packet.from()).withProcess(it -> it.peers.hasRoomAgain(packet.to()));
          }
        });
  }

  private void carryLate(Packet packet, Runnable arrive, long micros) {
    scheduler.afterMicros(
        micros,
        () -> {
          printer.print(packet, " (arrives, " + micros / Scheduler.MICROS_PER_MILLI + " ms late)");
          arrive.run();
        });
  }

  /**
   * Opens a connection, in place of any other, if both processes want one and no cut is between.
   */
  void dial(NodeId from, NodeId to) {
    SimulatedPeers one = cluster.node(from).peers();
    SimulatedPeers other = cluster.node(to).peers();
    if (one != null && other != null && one.wants(to) && other.wants(from)) {
      afterHandshake(
          from,
          to,
          () -> {
            if (!one.process.isAlive() || !other.process.isAlive()) {
              return;
            }
            if (one.mayLinkTo(other)) {
              Connection connection = new Connection(one, other);
              one.adopt(connection);
              other.adopt(connection);
            } else {
              scheduler.afterMillis(REDIAL_MILLIS, () -> dialUnlessConnected(from, to));
            }
          });
    }
  }

  private void dialUnlessConnected(NodeId from, NodeId to) {
    if (!areConnected(from, to)) {
      dial(from, to);
    }
  }

  /**
   * Closes one end of a connection. The other hears of that behind the data, or notices silence.
   */
  void hangUp(SimulatedPeers end, Connection connection) {
    SimulatedPeers other = connection.endOpposite(end);
    Link link = link(end.self, other.self);
    long behindDataMicros =
        Math.max(link.lastArrivalMicros - scheduler.nowMicros(), latencyMicros());
    scheduler.afterMicros(
        link.cuts > 0 ? STUCK_MICROS : behindDataMicros, () -> other.closed(connection));
  }

  /**
   * Closes the connections of a process that has ended.
   *
   * @param isSilent whether its machine went with it. If not, peers also find its port closed
   */
  void ended(SimulatedPeers end, boolean isSilent) {
    forPeersOf(
        end.self, peer -> cluster.node(peer).withProcess(it -> tellOfEnd(it, end, isSilent)));
  }

  private void tellOfEnd(SimulatedProcess survivor, SimulatedPeers end, boolean isSilent) {
    SimulatedPeers peers = survivor.peers;
    if (!isSilent && peers.wants(end.self)) {
      afterHandshake(peers.self, end.self, () -> peers.refused(end.self));
    }
    for (Connection connection : peers.connectionsWith(end)) {
      if (isSilent) {
        scheduler.afterMicros(STUCK_MICROS, () -> peers.closed(connection));
      } else {
        hangUp(end, connection);
      }
    }
  }

  void loseInFlightFrom(NodeId node) {
    trace.print(node, () -> "loses what it had in flight");
    forPeersOf(node, peer -> link(node, peer).generation++);
  }

  boolean isCut(NodeId from, NodeId to) {
    return link(from, to).cuts > 0;
  }

  /** Draws whether one packet gets across. */
  boolean passes(NodeId from, NodeId to) {
    return !isCut(from, to) && !dice.chance(weather.lossRate());
  }

  private boolean areConnected(NodeId one, NodeId other) {
    SimulatedPeers first = cluster.node(one).peers();
    SimulatedPeers second = cluster.node(other).peers();
    Connection connection = first == null ? null : first.connectionTo(other);
    return connection != null && second != null && connection.equals(second.connectionTo(one));
  }

  private void afterHandshake(NodeId from, NodeId to, Runnable outcome) {
    if (!isCut(from, to) && !isCut(to, from)) {
      scheduler.afterMicros(3 * latencyMicros(), outcome);
    }
  }

  private void forPeersOf(NodeId node, Consumer<NodeId> action) {
    cluster.setup().nodes().stream().filter(peer -> !peer.equals(node)).forEach(action);
  }

  private Link link(NodeId from, NodeId to) {
    return links[from.number() - 1][to.number() - 1];
  }

  long latencyMicros() {
    int usualMicros = cluster.setup().linkMicros();
    return distanceMicros + dice.between(usualMicros / 2, 2 * usualMicros);
  }

  private long strayMicros() {
    return Scheduler.MICROS_PER_MILLI * dice.spread(1, Weather.STRAY_MILLIS);
  }
}

package io.viewq.node.host;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.TransferSlots;
import io.viewq.group.detector.LinkMeter;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import io.viewq.group.preload.Preloads;
import io.viewq.group.replica.Replica;
import io.viewq.loop.Agenda;
import io.viewq.loop.QuickTimers;
import io.viewq.loop.Scheduler;
import io.viewq.node.peer.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that runs all of a node's replicas and its data links. Each pass drains the
 * replicas that had events, commits the log once and flushes each link once, for all groups.
 */
final class OrderingThread {
  /** What waits for the log must fit on the disk, twice over and beside what the store writes. */
  private static final int UNSYNCED_SHARE_OF_ROOM = 16;

  private static final long LEAST_UNSYNCED_BYTES = 1 << 20;

  /** The time between ticks while all replicas {@linkplain Replica#mayRest rest}. */
  private static final int RESTING_MILLIS = Replica.QUIET_TICKS * Replica.TICK_MILLIS;

  private final Scheduler loop;
  private final QuickTimers timers;
  private final Clock clock;
  private final Peers.Data links;
  private final LinkMeter meter;
  private final Preloads preloads;
  private final NodeSuspicions suspicions;
  private final int directory;
  private final TransferSlots transferSlots;
  private final List<ReplicaHost> replicas = new ArrayList<>();
  private final GroupTable<ReplicaHost> byGroup = new GroupTable<>();
  private final Agenda nextTick = new Agenda();
  private long ticks;
  private volatile boolean isProbing;
  private volatile boolean isRefusingEntries;

  OrderingThread(HostContext node) {

    this.loop = node.threads().ordering();
    this.timers = new QuickTimers(loop, RESTING_MILLIS);
    this.clock = node.clock();
    this.directory = node.cluster().directory();
    this.transferSlots = new TransferSlots(node.tuning().transferSlots());
    this.suspicions = new NodeSuspicions(node.self(), loop, this::tellGroups);
    this.links = node.peers().openData(new DataListener());
    this.meter = node.peers().meter();
    this.preloads =
        new Preloads(
            node.self(),
            node.process(),
            node.tuning().replicas(),
            clock,
            links::transport,
            peer -> links.levelOf(peer) >= Preloads.LEVEL,
            node.tuning().memory().preloadBytes());
    loop.afterWork(
        () -> {
          node.log().commit();
          // Each group may be sent a window beyond what it has synced, and all of those together
          // would fill the heap of a node whose disk is slower than the others'.
          // Replicas that refuse entries gather none, and need their sequencers' word to withdraw.
          links.setReading(
              isRefusingEntries || node.log().pendingBytes() < mostUnsyncedBytes(node));
        });
    timers.every(Replica.TICK_MILLIS, this::tick);
  }

  /** Quiet replicas all tick in the same pass, so that their roll calls share one write a link. */
  private void tick() {
    boolean isForAll = ++ticks % (isResting() ? 2 : Replica.QUIET_TICKS) == 0;
    boolean mayRest = true;
    for (ReplicaHost host : replicas) {
      if (isForAll || !host.peek().skipTickIfQuiet()) {
        host.touch().tick();
      }
      mayRest = mayRest && host.peek().mayRest();
    }
    nextTick.run();
    preloads.tick(mayRest ? RESTING_MILLIS : Replica.TICK_MILLIS);
    isProbing = !mayRest;
    if (mayRest) {
      timers.beginRest();
    } else {
      links.probe();
    }
  }

  /** Whether no replica has had anything to do for seconds, so that timers run less often. */
  boolean isResting() {
    return timers.isResting();
  }

  void endRest() {
    timers.endRest();
    for (ReplicaHost host : replicas) {
      host.peek().noteTime();
    }
  }

  /** Returns the timers that need be quick only while some replica has work. */
  QuickTimers timers() {
    return timers;
  }

  /** Returns the work that waits for the replicas' next tick. */
  Agenda nextTick() {
    return nextTick;
  }

  private static long mostUnsyncedBytes(HostContext node) {
    long fittingBytes = node.storage().space().roomBytes() / UNSYNCED_SHARE_OF_ROOM;
    return Math.min(node.tuning().unsyncedBytes(), Math.max(LEAST_UNSYNCED_BYTES, fittingBytes));
  }

  /** Returns a data link's reading, unless a rest has left it outdated. For any thread. */
  LinkMeter.Reading readingOf(NodeId peer) {
    LinkMeter.Reading reading = isProbing ? meter.read(peer) : LinkMeter.Reading.NONE;
    return preloads.isSendingSlices(peer) ? reading.withSlices() : reading;
  }

  /** For any thread. */
  boolean isRefusingEntries() {
    return isRefusingEntries;
  }

  void setRefusingEntries(boolean refuse) {
    if (refuse != isRefusingEntries) {
      isRefusingEntries = refuse;
      replicas.forEach(host -> host.peek().refuseEntries(refuse));
    }
  }

  void add(ReplicaHost host) {
    host.peek().refuseEntries(isRefusingEntries);
    replicas.add(host);
    byGroup.put(host.group(), host);
    suspicions.brief(host.touch());
  }

  void remove(ReplicaHost host) {
    replicas.remove(host);
    byGroup.remove(host.group());
  }

  List<ReplicaHost> replicas() {
    return Collections.unmodifiableList(replicas);
  }

  void setNeighbours(Set<NodeId> neighbours, Set<NodeId> needed) {
    suspicions.setNeighbours(neighbours, needed);
    links.setPeers(neighbours);
  }

  Scheduler loop() {
    return loop;
  }

  NodeSuspicions suspicions() {
    return suspicions;
  }

  /** The directory is tiny, and does not queue behind a rebuilt node's other groups. */
  TransferSlots transferSlots(int group) {
    return group == directory ? new TransferSlots(1) : transferSlots;
  }

  Transport transport(int group) {
    return preloads.transport(group);
  }

  private void tellGroups(Consumer<Replica> event) {
    replicas.forEach(host -> event.accept(host.touch()));
  }

  private final class DataListener implements Peers.DataListener {
    private @Nullable NodeId lastPeer;
    private long lastPass;

    @Override
    public void received(NodeId from, int group, Message message) {
      // One read brings the messages of many groups.
      if (!from.equals(lastPeer) || lastPass != loop.progress()) {
        lastPeer = from;
        lastPass = loop.progress();
        suspicions.noteData(from, clock.monotonicMillis());
      }
      Message forReplica = preloads.receive(from, group, message);
      ReplicaHost host = byGroup.get(group);
      // Without one, the group is new or moving, and one of the two nodes has yet to hear of it.
      if (host != null && forReplica != null) {
        host.touch().receive(from, forReplica);
      }
    }

    @Override
    public void connected(NodeId peer) {
      preloads.linkChanged(peer);
      tellGroups(replica -> replica.reconnected(peer));
      suspicions.linkOpened(peer);
    }

    @Override
    public void disconnected(NodeId peer) {
      preloads.linkChanged(peer);
      suspicions.linkClosed(peer);
    }

    @Override
    public void hasRoomAgain(NodeId peer) {
      Collections.rotate(replicas, -1); // The first may take all the room, so they take turns.
      tellGroups(_ -> {}); // Being drained is all that they need.
    }
  }
}

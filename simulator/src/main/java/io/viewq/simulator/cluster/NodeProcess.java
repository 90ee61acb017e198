package io.viewq.simulator.cluster;

import io.viewq.dispatch.Dispatcher;
import io.viewq.group.EntryMemory;
import io.viewq.group.NodeId;
import io.viewq.group.TransferSlots;
import io.viewq.group.detector.FailureDetector;
import io.viewq.group.detector.Health;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.Milestone;
import io.viewq.group.detector.StallWatch;
import io.viewq.group.message.Message;
import io.viewq.group.replica.Replica;
import io.viewq.storage.DataDirectory;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.log.LogHost;
import io.viewq.storage.log.SharedLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One run of the server on a node: its threads, log, failure detector and groups. */
final class NodeProcess {
  private static final int USUAL_CPU_MICROS = 40;

  final Node node;
  final Lane ordering;
  final Lane applying;
  final Lane storing;
  final TransferSlots transferSlots = new TransferSlots(1);
  final EntryMemory memory;
  final DataDirectory directory;
  final Tenancy tenancy;
  private final Lane watching;
  private final FailureDetector detector;
  private final StallWatch diskWatch;
  private final List<Lane> lanes = new ArrayList<>();

  /** The detector's last word on each node, for the replicas that start later. */
  private final Map<NodeId, Consumer<Replica>> verdicts = new TreeMap<>();

  private boolean alive;
  private boolean retiring;
  private int savesUnderWay;

  NodeProcess(Node node) throws IOException {
    this.node = node;
    tenancy = new Tenancy(this);
    Setup setup = node.cluster.setup();
    // Half of the pools are small enough for groups to take turns, and to read entries again.
    long poolBytes = node.dice.chance(0.5) ? setup.tuning().windowBytes() : 64 << 20;
    memory = new EntryMemory(poolBytes, poolBytes, poolBytes);
    int applyMicros = node.dice.chance(0.1) ? node.dice.spread(100, 10_000) : USUAL_CPU_MICROS;
    ordering = newLane(Lane.Kind.CPU, USUAL_CPU_MICROS, this::drainReplicas);
    applying =
        newLane(
            Lane.Kind.CPU, applyMicros, () -> tenancy.hosts().forEach(GroupHost::drainDispatcher));
    watching = newLane(Lane.Kind.CPU, USUAL_CPU_MICROS, () -> {});
    storing = newDiskLane();
    LogHost logHost =
        new LogHost(ordering, newDiskLane(), newDiskLane(), newDiskLane(), node.clock, node::fail);
    directory = openDirectory(node, logHost);
    node.directoryOpened();
    SharedLog log = directory.log();
    diskWatch =
        new StallWatch(
            log::syncs,
            () -> log.oldestWaitMillis() > 0,
            () -> node.world.trace().reach("disk found stuck"));
    List<NodeId> peers = setup.nodes().stream().filter(id -> !id.equals(node.id())).toList();
    long processId = node.dice.generator().nextLong();
    Milestone atStart = new Milestone(processId, directory.incarnation().start(), log.syncsFound());
    detector =
        new FailureDetector(node.id(), atStart, log::syncs, peers, node.clock, new Verdicts());
    begin();
  }

  private static DataDirectory openDirectory(Node node, LogHost host) throws IOException {
    DataDirectory directory =
        DataDirectory.open(
            new DataDirectory.Setup(
                new Owner("simulated", node.id()),
                node.disk,
                node.witness,
                node.stores,
                node.dice.fork().generator(),
                node.cluster.setup().logLimits(),
                host));
    node.world.trace().reach("start: " + directory.standing());
    node.world.trace().print(node.id(), () -> directory.standing() + ": " + directory.reason());
    return directory;
  }

  private void begin() {
    tenancy.follow();
    alive = true;
    ordering.every(Replica.TICK_MILLIS, this::tickReplicas);
    applying.every(
        Dispatcher.TICK_MILLIS, () -> tenancy.hosts().forEach(GroupHost::tickDispatcher));
    watching.every(FailureDetector.TICK_MILLIS, () -> detector.tick(health()));
    ordering.every(node.cluster.setup().saveMillis(), this::save);
    if (node.cluster.setup().isPlaced()) {
      detector.setPeers(tenancy.neighbours());
    } else {
      ordering.every(Tenancy.REVIEW_MILLIS, tenancy::review);
    }
    wake();
  }

  private Lane newDiskLane() {
    return newLane(Lane.Kind.DISK, node.cluster.setup().syncMicros(), () -> {});
  }

  private Lane newLane(Lane.Kind kind, int usualMicros, Runnable afterBatch) {
    Lane lane = new Lane(this, kind, usualMicros, afterBatch);
    lanes.add(lane);
    return lane;
  }

  GroupHost startGroup(int group) {
    GroupHost host = new GroupHost(this, group);
    verdicts.values().forEach(verdict -> verdict.accept(host.replica()));
    return host;
  }

  boolean mayRun(Lane.Kind kind) {
    return alive && !node.isBlocked(kind);
  }

  void ifAlive(Runnable action) {
    if (alive) {
      action.run();
    }
  }

  void wake() {
    lanes.forEach(Lane::wake);
  }

  void stop() {
    alive = false;
    tenancy.hosts().forEach(GroupHost::stop);
    node.stores.close();
  }

  boolean isRetiring() {
    return retiring;
  }

  void retire() {
    retiring = true;
    tellReplicas(Replica::retire);
  }

  void receive(NodeId from, int group, Message message) {
    ordering.execute(
        () -> tenancy.host(group).ifPresent(host -> host.replica().receive(from, message)));
  }

  void receive(NodeId from, Heartbeat heartbeat) {
    watching.execute(() -> detector.receive(from, heartbeat));
  }

  void refused(NodeId peer) {
    watching.execute(() -> detector.refused(peer));
  }

  void reconnected(NodeId peer) {
    tellReplicas(replica -> replica.reconnected(peer));
  }

  private void tellReplicas(Consumer<Replica> news) {
    ordering.execute(() -> tenancy.hosts().forEach(host -> news.accept(host.replica())));
  }

  private Health health() {
    return new Health(diskWatch.tick(), node.isDiskFull(), directory.log().isCrowded());
  }

  private void tickReplicas() {
    tenancy.hosts().forEach(host -> host.replica().tick());
    if (directory.log().isCheckpointDue()) {
      save();
    }
  }

  private void drainReplicas() {
    tenancy.hosts().forEach(host -> host.replica().drain());
    directory.log().commit();
  }

  private void save() {
    if (savesUnderWay == 0) {
      directory.log().checkpointBegun();
      savesUnderWay = tenancy.hosts().size();
      tenancy.hosts().forEach(host -> host.save(() -> savesUnderWay--));
    }
  }

  private final class Verdicts implements FailureDetector.Output {
    @Override
    public void send(NodeId to, Heartbeat heartbeat) {
      node.cluster.network().send(node.id(), to, heartbeat);
    }

    @Override
    public void suspect(NodeId suspect, String why) {
      node.world.trace().print(node.id(), () -> "suspects " + suspect + ": " + why);
      pass(suspect, replica -> replica.suspect(suspect, why));
    }

    @Override
    public void stuck(NodeId stuck) {
      node.world.trace().print(node.id(), () -> "finds " + stuck + " stuck");
      pass(stuck, replica -> replica.stuck(stuck));
    }

    @Override
    public void trust(NodeId trusted) {
      node.world.trace().print(node.id(), () -> "trusts " + trusted);
      pass(trusted, replica -> replica.trust(trusted));
    }

    private void pass(NodeId subject, Consumer<Replica> verdict) {
      ordering.execute(() -> verdicts.put(subject, verdict));
      tellReplicas(verdict);
    }

    @Override
    public void healthChanged(NodeId peer, Health health) {
      node.world.trace().print(node.id(), () -> "hears of " + peer + ": " + health);
    }

    @Override
    public void foundOld(String why) {
      directory.log().foundOld(why);
    }
  }
}

package io.viewq.node.host;

import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.SiteNodes;
import io.viewq.group.NodeId;
import io.viewq.group.detector.FailureDetector;
import io.viewq.group.detector.Health;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.Milestone;
import io.viewq.group.detector.Pace;
import io.viewq.group.detector.StallWatch;
import io.viewq.loop.Scheduler;
import io.viewq.node.peer.Peers;
import io.viewq.service.BulkPace;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the failure detector on a thread and links of its own, which no load can hold up. */
final class DetectorThread {
  private static final Logger LOG = LoggerFactory.getLogger(DetectorThread.class);

  private final HostContext node;
  private final OrderingThread ordering;
  private final List<StallWatch> watches;
  private final BulkPace bulkPace;
  private @Nullable SiteNodes ownSite;
  // Made ahead: under the node's compiler flags, making a lambda is a call into the JVM.
  private final Predicate<NodeId> inOwnSite = this::isInOwnSite;
  private final Predicate<NodeId> inOtherSite = inOwnSite.negate();
  private final Scheduler loop;
  private final Peers.Heartbeats links;
  private final FailureDetector detector;
  private volatile boolean isStuck;
  private volatile long lastStuckMillis = Long.MIN_VALUE;

  DetectorThread(
      HostContext node,
      OrderingThread ordering,
      List<StallWatch> watches,
      ApplyResources applying) {
    this.bulkPace = applying.admitted().bulkPace();
    this.node = node;
    this.ordering = ordering;
    this.watches = watches;
    this.loop = node.threads().detector();
    this.links = node.peers().openHeartbeats(new Input());
    Milestone atStart =
        Milestone.of(
            node.process(), node.storage().directory().incarnation(), node.log().syncsFound());
    this.detector =
        new FailureDetector(
            node.self(),
            atStart,
            node.log()::syncs,
            node.storage().peerMilestones(),
            List.of(),
            node.clock(),
            new Output());
    detector.setLinkMeter(ordering::readingOf);
    detector.setWaitReports(applying.holders());
    loop.every(FailureDetector.TICK_MILLIS, this::tick);
  }

  /** For any thread. */
  void setNeighbours(Set<NodeId> neighbours, Map<NodeId, String> otherSites) {
    loop.execute(
        () -> {
          detector.setPeers(neighbours);
          detector.setOtherSites(otherSites);
          links.setPeers(neighbours);
        });
  }

  static StallWatch watch(
      String subject, int seconds, LongSupplier progress, BooleanSupplier hasWork) {
    return new StallWatch(
        seconds * StallWatch.STALL_TICKS,
        progress,
        hasWork,
        () -> LOG.warn("{} has made no progress for {} s", subject, seconds));
  }

  boolean isStuck() {
    return isStuck;
  }

  long lastStuckMillis() {
    return lastStuckMillis;
  }

  private void tick() {
    boolean anyStuck = false;
    for (StallWatch watch : watches) {
      anyStuck |= watch.tick();
    }
    if (anyStuck) {
      lastStuckMillis = node.clock().monotonicMillis();
    }
    isStuck = anyStuck;
    detector.tick(
        new Health(
            anyStuck,
            node.storage().isDiskLow(),
            node.log().isCrowded(),
            node.storage().space().shortage(),
            bulkPace.isBehind(node.clock().monotonicMillis()),
            node.threads().starvation().getAsBoolean()));
    bulkPace.setNeighbourBehind(ordering.suspicions().isAnyBehind(inOwnSite));
    bulkPace.setOtherSiteBehind(ordering.suspicions().isAnyBehind(inOtherSite));
  }

  /** A node that has a neighbour has a map, and so knows its own site. */
  private boolean isInOwnSite(NodeId peer) {
    if (ownSite == null) {
      String site = node.directory().map().find(node.self()).map(Member::site).orElse("");
      ownSite = new SiteNodes(site, node.directory()::map);
    }
    return ownSite.test(peer);
  }

  private final class Input implements Peers.HeartbeatListener {
    @Override
    public void received(NodeId from, Heartbeat heartbeat) {
      detector.receive(from, heartbeat);
    }

    @Override
    public void refused(NodeId peer) {
      detector.refused(peer);
    }
  }

  private final class Output implements FailureDetector.Output {
    @Override
    public void send(NodeId to, Heartbeat heartbeat) {
      links.send(to, heartbeat);
    }

    @Override
    public void suspect(NodeId suspect, String why) {
      ordering.loop().execute(() -> ordering.suspicions().accuse(suspect, why));
    }

    @Override
    public void stuck(NodeId stuck) {
      ordering.loop().execute(() -> ordering.suspicions().accuseOfStall(stuck));
    }

    @Override
    public void trust(NodeId trusted) {
      ordering.loop().execute(() -> ordering.suspicions().acquit(trusted));
    }

    @Override
    public void healthChanged(NodeId peer, Health health) {
      ordering.loop().execute(() -> ordering.suspicions().setHealth(peer, health));
    }

    @Override
    public void paceChanged(NodeId subject, Pace pace) {
      ordering.loop().execute(() -> ordering.suspicions().setPace(subject, pace));
    }

    @Override
    public long lastDataMillis(NodeId peer) {
      return ordering.suspicions().lastDataMillis(peer);
    }

    @Override
    public void foundOld(String why) {
      node.log().foundOld(why);
    }

    @Override
    public void foundImage(NodeId witness, String why) {
      ordering.loop().execute(() -> ordering.suspicions().distrustOwnDisk(witness, why));
    }
  }
}

package io.viewq.simulator.scale;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.simulator.Simulation;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.clients.Habits;
import io.viewq.simulator.clients.Workload;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Network.Sent;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Runs a site under all the checkers: steadily, then without one node, then without its rack. */
final class ScaleRun {
  private static final int DEVICES_PER_GROUP = 2;
  private static final int LONGEST_THINK_MICROS = 1_000_000;
  private static final int STEADY_MILLIS = 3_000;

  /** Long enough for the silent nodes to be removed from their views. */
  private static final int OUTAGE_MILLIS = 8_000;

  /** Long enough for them to be admitted again. */
  private static final int RETURN_MILLIS = 15_000;

  /** A sequencer hands a group back at a random moment, which may be this much later still. */
  private static final int HANDOVER_SECONDS = 10;

  /** The nodes' peers, and what they send in a second. */
  record Traffic(
      LongSummaryStatistics peers,
      LongSummaryStatistics messages,
      LongSummaryStatistics heartbeats) {}

  /**
   * What the silence of some nodes did.
   *
   * @param groupsHit those with a replica on one of them
   * @param slowestFailoverMillis until the last of the groups that they sequenced had a new view
   * @param mostSequenced by one of the other nodes, meanwhile
   */
  record Outage(
      int nodes, int groupsHit, int failovers, long slowestFailoverMillis, long mostSequenced) {}

  record Findings(Traffic traffic, Outage node, Outage rack) {}

  private final Site site;
  private final World world;
  private final Simulation simulation;
  private final Cluster cluster;
  private final Set<Integer> changedGroups = new HashSet<>();
  private final Map<Integer, Long> failoverMillis = new HashMap<>();

  private ScaleRun(Site site, long seed) {
    this.site = site;
    world = new World(seed, Trace.Printing.NONE);
    simulation = new Simulation(world, site.setup(), Habits.PLAIN);
    cluster = simulation.cluster();
    world.watch(this::observe);
  }

  /**
   * Returns the figures.
   *
   * @throws CheckFailure if a promise is broken, or an outage disturbs a group that it did not hit
   */
  static Findings of(Site site, long seed) {
    return new ScaleRun(site, seed).run();
  }

  private Findings run() {
    cluster.nodes().forEach(Node::start);
    Workload workload =
        new Workload(simulation.clients(), DEVICES_PER_GROUP * site.groups(), LONGEST_THINK_MICROS);
    workload.start();
    awaitWhole(STEADY_MILLIS);
    Traffic traffic = measureTraffic();
    NodeId victim = cluster.sequencer(0).orElseThrow().id();
    Findings findings =
        new Findings(traffic, silence(List.of(victim)), silence(site.rackWith(victim)));
    workload.stop();
    simulation.finish();
    return findings;
  }

  private Traffic measureTraffic() {
    List<Sent> before = sent();
    world.scheduler().runFor(STEADY_MILLIS);
    List<Sent> after = sent();
    return new Traffic(
        after.stream().mapToLong(Sent::peers).summaryStatistics(),
        rates(before, after, Sent::messages),
        rates(before, after, Sent::heartbeats));
  }

  private List<Sent> sent() {
    return cluster.nodes().stream().map(node -> cluster.network().sentBy(node.id())).toList();
  }

  private static LongSummaryStatistics rates(
      List<Sent> before, List<Sent> after, ToLongFunction<Sent> count) {
    return IntStream.range(0, before.size())
        .mapToLong(node -> count.applyAsLong(after.get(node)) - count.applyAsLong(before.get(node)))
        .map(sent -> sent * 1_000 / STEADY_MILLIS)
        .summaryStatistics();
  }

  /** Cuts the nodes' power, and later starts them again. */
  private Outage silence(List<NodeId> victims) {
    changedGroups.clear();
    failoverMillis.clear();
    long beganMillis = world.scheduler().nowMillis();
    List<Optional<Node>> sequencers = sequencers();
    victims.forEach(victim -> cluster.node(victim).reboot());
    world.scheduler().runFor(OUTAGE_MILLIS);
    long mostSequenced = mostSequenced();
    victims.forEach(victim -> cluster.node(victim).start());
    awaitWhole(RETURN_MILLIS);
    for (int seconds = 0; !sequencers().equals(sequencers); seconds++) {
      if (seconds == HANDOVER_SECONDS) {
        throw new CheckFailure("nodes did not get their groups back", victims + "");
      }
      awaitWhole(1_000);
    }

    List<Integer> hit =
        groups()
            .filter(group -> !Collections.disjoint(cluster.replicas(group), victims))
            .boxed()
            .toList();
    hit.forEach(changedGroups::remove);
    if (!changedGroups.isEmpty()) {
      throw new CheckFailure("an outage changed the views of other groups", changedGroups + "");
    }
    long lastMillis = failoverMillis.values().stream().max(Long::compare).orElse(beganMillis);
    return new Outage(
        victims.size(), hit.size(), failoverMillis.size(), lastMillis - beganMillis, mostSequenced);
  }

  private List<Optional<Node>> sequencers() {
    return groups().mapToObj(cluster::sequencer).toList();
  }

  private long mostSequenced() {
    return Collections.max(
        groups().mapToObj(this::sequencerOf).collect(groupingBy(Node::id, counting())).values());
  }

  private Node sequencerOf(int group) {
    return cluster
        .sequencer(group)
        .orElseThrow(() -> new CheckFailure("an outage stopped a group", "group " + group));
  }

  /** Runs first, since the test is too costly to repeat after each event. */
  private void awaitWhole(int millis) {
    world.scheduler().runFor(millis);
    simulation.await("every replica is ready in one full view", 0, cluster::isWhole);
  }

  private IntStream groups() {
    return IntStream.range(0, site.groups());
  }

  private void observe(Observation observation) {
    if (observation instanceof ViewDelivered delivered) {
      int group = delivered.replica().group();
      changedGroups.add(group);
      if (delivered.view().cause() == View.Cause.FAILOVER) {
        failoverMillis.putIfAbsent(group, world.scheduler().nowMillis());
      }
    }
  }
}

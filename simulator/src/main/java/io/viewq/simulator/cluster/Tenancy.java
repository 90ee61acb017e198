package io.viewq.simulator.cluster;

import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import io.viewq.group.RosterStatus;
import io.viewq.simulator.observe.Observation.Erased;
import io.viewq.simulator.observe.ReplicaId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The groups of one process. It starts and drops them as a host must, and knows their peers. */
final class Tenancy {
  static final int REVIEW_MILLIS = 100;

  /**
   * As on a real node, a link outlives its need, so that a replica that leaves is fed to the end.
   */
  private static final int PARTING_MILLIS = 3_000;

  private final NodeProcess process;
  private final Node node;
  private final NavigableMap<Integer, GroupHost> hosts = new TreeMap<>();
  private final Set<Integer> dropping = new HashSet<>();
  private final Map<NodeId, Long> lastNeededMillis = new HashMap<>();

  Tenancy(NodeProcess process) {
    this.process = process;
    node = process.node;
  }

  Collection<GroupHost> hosts() {
    return hosts.values();
  }

  Optional<GroupHost> host(int group) {
    return Optional.ofNullable(hosts.get(group));
  }

  /** A real node has links only to the peers of its replicas. */
  boolean isNeighbour(NodeId other) {
    return lastNeededMillis.containsKey(other);
  }

  List<NodeId> neighbours() {
    return lastNeededMillis.keySet().stream().sorted().toList();
  }

  /** Whether a replica runs here, or anything of one is stored. */
  boolean holds(int group) {
    return hosts.containsKey(group)
        || process.directory.log().groups().contains(group)
        || node.stores.savedIndex(group) > 0;
  }

  /** Exchanges news with the registry, and acts on it. */
  void review() {
    if (node.reachesRegistry()) {
      Registry registry = node.cluster.registry();
      hosts.forEach((group, host) -> registry.record(group, host.rosterStatus().lineup()));
      List<Assignment> news = registry.all();
      Runnable hear = () -> process.ifAlive(() -> node.learn(news));
      node.world.scheduler().afterMillis(node.dice.spread(1, 5 * REVIEW_MILLIS), hear);
    }
    follow();
  }

  /** Brings the replicas in line with what the node knows. */
  void follow() {
    lastNeededMillis.values().removeIf(millis -> nowMillis() - millis > PARTING_MILLIS);
    for (int group = 0; group < node.cluster.setup().groups(); group++) {
      if (!dropping.contains(group) && (holds(group) || node.assignment(group).names(node.id()))) {
        follow(group, hosts.computeIfAbsent(group, process::startGroup));
      }
    }
  }

  private void follow(int group, GroupHost host) {
    host.replica().assign(node.assignment(group));
    RosterStatus status = host.rosterStatus();
    status.peers().forEach(peer -> lastNeededMillis.put(peer, nowMillis()));
    if (status.departed()) {
      hosts.remove(group);
      dropping.add(group);
      host.depart();
      // Behind all that the dispatcher has yet to do, so that no save follows the erasure.
      process.applying.execute(() -> process.ordering.execute(() -> dropJournal(group)));
    }
  }

  private long nowMillis() {
    return node.world.scheduler().nowMillis();
  }

  private void dropJournal(int group) {
    process.directory.log().drop(group, () -> eraseStore(group));
  }

  private void eraseStore(int group) {
    node.world.report(new Erased(new ReplicaId(node.id(), group)));
    process.storing.execute(
        () -> {
          node.stores.erase(group);
          process.ordering.execute(() -> dropping.remove(group));
        });
  }
}

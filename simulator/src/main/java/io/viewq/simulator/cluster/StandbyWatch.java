package io.viewq.simulator.cluster;

import io.viewq.api.backend.CopyState;
import io.viewq.cluster.topology.Standbys;
import io.viewq.group.NodeId;
import io.viewq.node.standby.StandbyWork;
import java.util.Optional;
import java.util.Set;

/** What can be seen of the standbys of a cluster with sites. */
public record StandbyWatch(Cluster cluster) {
  /** A copy that keeps up is never behind by more, on a simulated network. */
  private static final int CURRENT_MILLIS = 2_000;

  /** Returns the node's copy of the group, as {@code viewq status} is told of it. */
  public Optional<CopyState> stateOf(NodeId node, int group) {
    return workOf(node).stream()
        .flatMap(work -> work.copies().stream())
        .filter(copy -> copy.group() == group)
        .findFirst();
  }

  /** Counts what the running processes have pulled across that site's uplink. */
  public long receivedBytes(String site) {
    return cluster.nodes().stream()
        .flatMap(node -> workOf(node.id()).stream())
        .mapToLong(work -> work.receivedBytes().getOrDefault(site, 0L))
        .sum();
  }

  public long spoolBytes(NodeId node) {
    return workOf(node).map(StandbyWork::spoolBytes).orElse(0L);
  }

  /** Whether every copy that the map asks for keeps up, and no node has any spool left. */
  public boolean areAllCurrent() {
    return cluster.nodes().stream()
        .allMatch(
            node ->
                spoolBytes(node.id()) == 0
                    && groupsKeptBy(node.id()).stream().allMatch(it -> isCurrent(node.id(), it)));
  }

  public boolean isCurrent(NodeId node, int group) {
    return stateOf(node, group)
        .filter(copy -> copy.isWhole() && !copy.isCopying() && copy.lagMillis() < CURRENT_MILLIS)
        .isPresent();
  }

  /** Returns the groups of which the newest map has the node keep copies. */
  Set<Integer> groupsKeptBy(NodeId node) {
    if (!(cluster.registry() instanceof EditedRegistry registry)) {
      return Set.of();
    }
    Set<Integer> groups = Standbys.groupsKeptBy(registry.map(), node);
    groups.removeIf(group -> registry.of(group).names(node));
    return groups;
  }

  private Optional<StandbyWork> workOf(NodeId node) {
    return Optional.ofNullable(cluster.node(node).process()).map(it -> it.host.copies().work());
  }
}

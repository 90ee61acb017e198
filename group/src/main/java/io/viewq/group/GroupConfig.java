package io.viewq.group;

import java.util.List;

/**
 * What a replica is told about its group.
 *
 * @param replicas an odd number of nodes, in the order in which they prefer to be the sequencer
 */
public record GroupConfig(NodeId self, List<NodeId> replicas, Tuning tuning) {
  public GroupConfig {
    replicas = List.copyOf(replicas);
    Invariant.check(replicas.contains(self), "%s is not one of %s", self, replicas);
  }

  public boolean isPeer(NodeId node) {
    return !node.equals(self) && replicas.contains(node);
  }

  public List<NodeId> peers() {
    return replicas.stream().filter(this::isPeer).toList();
  }

  public List<NodeId> roster() {
    return replicas.stream().sorted().toList();
  }

  /** Returns the size of a majority of the roster, however small the view is. */
  public int majority() {
    return replicas.size() / 2 + 1;
  }
}

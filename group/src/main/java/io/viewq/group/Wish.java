package io.viewq.group;

import java.util.List;
import java.util.Set;

/**
 * Where a group should live. Its sequencer walks towards the newest wish, one replica at a time.
 *
 * @param version rises with each change, so that a stale wish never undoes a newer one. A group is
 *     founded under version 0
 * @param replicas in the order in which they prefer to be the sequencer
 */
public record Wish(long version, List<NodeId> replicas) {
  public Wish {
    replicas = List.copyOf(replicas);
    if (replicas.isEmpty() || Set.copyOf(replicas).size() < replicas.size()) {
      throw new IllegalArgumentException(
          "a group needs one or more different nodes, not " + replicas);
    }
  }

  public boolean wants(NodeId node) {
    return replicas.contains(node);
  }

  public Wish orNewer(Wish other) {
    return other.version > version ? other : this;
  }
}

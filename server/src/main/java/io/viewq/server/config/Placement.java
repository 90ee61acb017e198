package io.viewq.server.config;

import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says which nodes hold each group. Stored data depends on this function.
 *
 * <p>The nodes form a ring. Groups get their homes, where they prefer to be sequenced, at even
 * distances around it, and have their other replicas on the nodes that follow. So a node has at
 * most {@code 2 * (replicas - 1)} neighbours, however large the cluster is.
 */
public record Placement(int nodes, int groups, int replicas) {
  /** Returns the group's replicas, in the order in which they prefer to be the sequencer. */
  public List<NodeId> replicasOf(int group) {
    int home = group * nodes / groups;
    List<NodeId> unranked = new ArrayList<>();
    for (int step = 1; step < replicas; step++) {
      unranked.add(nodeAt(home + step));
    }
    // The groups of one home go through the permutations of the other replicas, with the second
    // place changing fastest. When the home dies, each of them inherits an equal share.
    int permutation = group - Math.ceilDiv(home * groups, nodes);
    List<NodeId> ranked = new ArrayList<>(List.of(nodeAt(home)));
    for (int left = unranked.size(); left > 0; left--) {
      ranked.add(unranked.remove(permutation % left));
      permutation /= left;
    }
    return List.copyOf(ranked);
  }

  /** Returns the groups of which the node holds a replica, in ascending order. */
  public List<Integer> groupsOf(NodeId node) {
    return IntStream.range(0, groups).filter(g -> replicasOf(g).contains(node)).boxed().toList();
  }

  /** Returns the other nodes with which the node shares a group, in ascending order. */
  public List<NodeId> neighboursOf(NodeId node) {
    return groupsOf(node).stream()
        .flatMap(group -> replicasOf(group).stream())
        .filter(other -> !other.equals(node))
        .distinct()
        .sorted()
        .toList();
  }

  private NodeId nodeAt(int place) {
    return new NodeId(place % nodes + 1);
  }
}

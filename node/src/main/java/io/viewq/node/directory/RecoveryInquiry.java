package io.viewq.node.directory;

import static java.util.stream.Collectors.toCollection;

import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out whether a recovery may begin some groups again on this node, empty or from a backup. It
 * must not while they may be whole on other nodes than the operator has given up. So it gets the
 * running directory's map, and then asks the nodes that they were moving to.
 */
final class RecoveryInquiry {
  /** Within the time in which a node answers an operator's request. */
  private static final int PATIENCE_MILLIS = 3_000;

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final long id;
  private final NodeId self;
  private final List<Integer> groups;
  private final long endMillis;
  private final CompletableFuture<Map<Integer, String>> obstacles;
  private final Set<MapTreeLink> asked = new HashSet<>();
  private final Map<NodeId, BitSet> held = new HashMap<>();
  private long newestVersion = UNKNOWN;

  /** {@code obstacles} gets the reason for each group that may not begin. */
  RecoveryInquiry(
      long id,
      NodeId self,
      List<Integer> groups,
      long nowMillis,
      CompletableFuture<Map<Integer, String>> obstacles) {
    this.id = id;
    this.self = self;
    this.groups = groups;
    this.endMillis = nowMillis + PATIENCE_MILLIS;
    this.obstacles = obstacles;
    held.put(self, new BitSet());
  }

  void take(ProposalResult verdict) {
    if (verdict instanceof ProposalResult.Noted(long version) && Topology.isPublished(version)) {
      newestVersion = version;
    }
  }

  void heardHeld(NodeId peer, BitSet itsGroups) {
    held.put(peer, itsGroups);
  }

  /** Asks the heirs to which there are links, and returns all that have yet to answer. */
  List<NodeId> askHeirs(Topology followed, Collection<MapTreeLink> branches) {
    Set<NodeId> silent = unheard(followed);
    for (MapTreeLink branch : branches) {
      if (silent.contains(branch.peer()) && asked.add(branch)) {
        branch.askHeld(id);
      }
    }
    return List.copyOf(silent);
  }

  /** Gives the result if all have answered or the time is up, and returns whether it did. */
  boolean conclude(Topology followed, long nowMillis) {
    if (nowMillis < endMillis && !(isCurrent(followed) && unheard(followed).isEmpty())) {
      return false;
    }
    Map<Integer, String> found = new TreeMap<>();
    groups.forEach(group -> obstacleTo(group, followed).ifPresent(why -> found.put(group, why)));
    obstacles.complete(found);
    return true;
  }

  private boolean isCurrent(Topology followed) {
    return followed.version() >= newestVersion;
  }

  private Set<NodeId> unheard(Topology followed) {
    return groups.stream()
        .filter(_ -> isCurrent(followed))
        .flatMap(group -> followed.group(group).heirs().stream())
        .filter(node -> !held.containsKey(node))
        .collect(toCollection(TreeSet::new));
  }

  private Optional<String> obstacleTo(int group, Topology followed) {
    if (newestVersion == UNKNOWN) {
      return Optional.of(
          "only the running directory knows where the groups live now, and it gave no answer. Start its nodes, or see 'viewq cluster recover'");
    }
    if (!isCurrent(followed)) {
      return Optional.of("%s has yet to save the directory's map. See its log".formatted(self));
    }
    Placement placement = followed.group(group);
    if (!placement.replicas().contains(self)) {
      return Optional.of("%s has no seat in the directory's map".formatted(self));
    }
    List<NodeId> holders =
        placement.heirs().stream()
            .filter(node -> !placement.replicas().contains(node))
            .filter(node -> held.getOrDefault(node, new BitSet()).get(group))
            .toList();
    if (!holders.isEmpty()) {
      return Optional.of(
          "a move has taken data to %s. Let those nodes reach the others".formatted(holders));
    }
    List<NodeId> silent = placement.silentHeirs(held::containsKey);
    return silent.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the data may have moved to %s and be whole there. Start those nodes, on empty disks only if theirs are lost"
                .formatted(silent));
  }
}

package io.viewq.admin.backup;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.Placements;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Chooses the nodes that a backup reads each group from. Several threads may use it. */
final class Sources {
  /** Asks the cluster for its map, beginning with the nodes of an older one. */
  interface MapSource {
    ClusterMap after(ClusterMap older) throws InterruptedException;
  }

  private final MapSource maps;
  private final boolean isBalanced;
  private final Set<Integer> failedNodes = ConcurrentHashMap.newKeySet();
  private final Set<Integer> absentNodes = ConcurrentHashMap.newKeySet();
  private volatile ClusterMap newest;

  /** {@code maps} gives the present map, for when a group has moved since {@code first}. */
  Sources(ClusterMap first, MapSource maps) {
    this.newest = first;
    this.maps = maps;
    this.isBalanced = first.getNodesCount() > 1 && addresses().size() == 1;
  }

  ClusterMap map() {
    return newest;
  }

  /** Whether one address leads to any of the nodes. */
  boolean isBalanced() {
    return isBalanced;
  }

  /** Followers come first, in turn. The sequencer is busier, and a silent node costs a timeout. */
  List<NodeAddress> of(int group) {
    ClusterMap map = newest;
    GroupPlacement placement = Placements.all(map).get(group);
    if (placement == null) {
      return List.of(); // A later map will have it.
    }
    List<Integer> replicas = new ArrayList<>(placement.getReplicasList());
    int sequencer = placement.getSequencer() == 0 ? replicas.getFirst() : placement.getSequencer();
    Set<Integer> failed = Set.copyOf(failedNodes);
    replicas.sort(
        Comparator.<Integer, Boolean>comparing(failed::contains)
            .thenComparing(it -> it == sequencer));
    return replicas.stream()
        .flatMap(number -> map.getNodesList().stream().filter(node -> node.getNumber() == number))
        .toList();
  }

  /** Returns the nodes that serve the group, and those that would after a switch or promotion. */
  List<NodeAddress> withKeepersOf(int group) {
    ClusterMap map = newest;
    GroupPlacement placement =
        Placements.all(map).getOrDefault(group, GroupPlacement.getDefaultInstance());
    return map.getNodesList().stream()
        .filter(
            node ->
                placement.getReplicasList().contains(node.getNumber())
                    || placement.getStandbyNodesList().stream()
                        .anyMatch(keeper -> keeper.getNumber() == node.getNumber()))
        .toList();
  }

  void noteFailure(NodeAddress node) {
    failedNodes.add(node.getNumber());
  }

  /** Notes nodes that have not answered at all, for as long as a group is waited for. */
  void noteAbsence(List<NodeAddress> nodes) {
    nodes.forEach(node -> absentNodes.add(node.getNumber()));
  }

  /** Whether to wait for those would only repeat an earlier wait, as at a site that is away. */
  boolean areAbsent(List<NodeAddress> nodes) {
    return nodes.stream().allMatch(node -> absentNodes.contains(node.getNumber()));
  }

  /** Returns all nodes' addresses. That of the map's author comes first, since it has answered. */
  List<Address> addresses() {
    ClusterMap map = newest;
    return map.getNodesList().stream()
        .sorted(Comparator.comparing(it -> it.getNumber() != map.getNode()))
        .map(Sources::addressOf)
        .distinct()
        .toList();
  }

  static Address addressOf(NodeAddress node) {
    return new Address(node.getHost(), node.getPort());
  }

  /** Asks the nodes of another map for theirs. */
  ClusterMap mapAfter(ClusterMap other) throws InterruptedException {
    return maps.after(other);
  }

  void renewMap() throws InterruptedException {
    renewMapAt(newest.getNodesList());
  }

  /** The nodes that serve a site are the first to know which groups it has. */
  void renewMapAt(Site site) throws InterruptedException {
    List<NodeAddress> own =
        newest.getNodesList().stream()
            .filter(
                node ->
                    site.getGroupsList().stream()
                        .anyMatch(it -> it.getReplicasList().contains(node.getNumber())))
            .toList();
    if (!own.isEmpty()) {
      renewMapAt(own);
    }
  }

  /** A node keeps the address at which this command reaches it, which may be a tunnel's. */
  private synchronized void renewMapAt(List<NodeAddress> nodes) throws InterruptedException {
    ClusterMap.Builder map;
    try {
      map = maps.after(newest.toBuilder().clearNodes().addAllNodes(nodes).build()).toBuilder();
    } catch (CommandException e) {
      if (e.exitCode() == ExitCode.UNAVAILABLE) {
        return; // What has been copied is still worth keeping.
      }
      throw e;
    }
    if (map.getVersion() > newest.getVersion()) {
      for (int i = 0; i < map.getNodesCount(); i++) {
        NodeAddress.Builder node = map.getNodes(i).toBuilder();
        newest.getNodesList().stream()
            .filter(known -> isBalanced || known.getNumber() == node.getNumber())
            .findFirst()
            .ifPresent(known -> node.setHost(known.getHost()).setPort(known.getPort()));
        map.setNodes(i, node);
      }
      newest = map.build();
    }
  }
}

package io.viewq.api.http;

import io.viewq.api.backend.DiskUse;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks that the nodes which a split needs are running, and have room for their copies. */
final class SplitRoom {
  private static final long MEGABYTE = 1_000_000;

  /** Each of the takers gets a copy of a group that the holders have now. */
  private record Copies(int group, List<NodeId> holders, Set<NodeId> takers) {
    long bytesOfOne(Map<NodeId, DiskUse> disks) {
      return holders.stream()
          .flatMap(node -> Stream.ofNullable(disks.get(node)))
          .mapToLong(disk -> disk.groupBytes().getOrDefault(group, 0L))
          .max()
          .orElse(0);
    }
  }

  private final List<Copies> planned = new ArrayList<>();

  /** Takes the splits, and the moves to other sites, that a plan adds to the map before it. */
  SplitRoom(Topology before, Topology plan) {
    for (GroupSplit split : plan.splits()) {
      Optional<GroupSplit> earlier =
          before.splitOf(split.child()).filter(it -> it.version() == split.version());
      if (split.isCalledOff() || earlier.filter(it -> it.site().equals(split.site())).isPresent()) {
        continue;
      }
      Set<NodeId> takers = new TreeSet<>(plan.group(split.child()).target());
      takers.addAll(earlier.isEmpty() ? plan.replicasOf(split.parent()) : List.of());
      int group = plan.showsFounded(split.child()) ? split.child() : split.parent();
      planned.add(new Copies(group, before.replicasOf(group), takers));
    }
  }

  Set<NodeId> nodesToAsk() {
    Set<NodeId> nodes = new TreeSet<>();
    for (Copies copies : planned) {
      nodes.addAll(copies.holders());
      nodes.addAll(copies.takers());
    }
    return nodes;
  }

  /** Says why the plan cannot be carried out, given the disks of the nodes that have answered. */
  Optional<String> obstacle(Map<NodeId, DiskUse> disks, boolean passesOverSilent) {
    for (NodeId node : nodesToAsk()) {
      if (!passesOverSilent && !disks.containsKey(node)) {
        return Optional.of(
            "%s must take a copy of the group, but does not answer other nodes on its HTTP port; start or replace it first, or give --force"
                .formatted(node));
      }
    }
    Map<NodeId, Long> neededBytes = new TreeMap<>();
    for (Copies copies : planned) {
      long bytes = copies.bytesOfOne(disks);
      copies.takers().forEach(node -> neededBytes.merge(node, bytes, Long::sum));
    }
    for (Map.Entry<NodeId, Long> need : neededBytes.entrySet()) {
      DiskUse disk = disks.get(need.getKey());
      if (disk != null && disk.spareBytes() <= need.getValue()) {
        return Optional.of(
            "%s needs room for a copy of about %,d MB, but its disk can spare only %,d MB; free some space first"
                .formatted(
                    need.getKey(), need.getValue() / MEGABYTE + 1, disk.spareBytes() / MEGABYTE));
      }
    }
    return Optional.empty();
  }
}

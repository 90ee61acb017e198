package io.viewq.cli.cluster;

import io.viewq.cli.CommandException;
import io.viewq.cli.ExitCode;
import io.viewq.group.NodeId;
import io.viewq.server.api.DiskUse;
import io.viewq.server.config.Address;
import io.viewq.server.topology.GroupSplit;
import io.viewq.server.topology.Member;
import io.viewq.server.topology.Topology;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Checks that the nodes which a split needs are running, and have room for their copies. */
final class SplitRoom {
  private static final long MEGABYTE = 1_000_000;

  /** Asks one node. */
  interface Probe {
    Optional<DiskUse> diskUseAt(Address node) throws IOException, InterruptedException;
  }

  private final Probe probe;
  private final Topology before;
  private final boolean passesOverSilent;
  private final Map<NodeId, Optional<DiskUse>> disks = new HashMap<>();

  SplitRoom(Probe probe, Topology before, boolean passesOverSilent) {
    this.probe = probe;
    this.before = before;
    this.passesOverSilent = passesOverSilent;
  }

  /** Throws unless all that the plan adds to the map can be carried out. */
  void require(Topology plan) throws IOException, InterruptedException {
    Map<NodeId, Long> neededBytes = new TreeMap<>();
    for (GroupSplit split : plan.splits()) {
      Optional<GroupSplit> earlier = before.splitOf(split.child());
      if (earlier.filter(it -> it.site().equals(split.site())).isPresent()) {
        continue;
      }
      Set<NodeId> takers = new TreeSet<>(plan.group(split.child()).target());
      takers.addAll(earlier.isEmpty() ? plan.replicasOf(split.parent()) : List.of());
      long bytes = bytesOf(plan.showsFounded(split.child()) ? split.child() : split.parent());
      takers.forEach(node -> neededBytes.merge(node, bytes, Long::sum));
    }
    for (Map.Entry<NodeId, Long> need : neededBytes.entrySet()) {
      long spareBytes = diskOf(need.getKey()).map(DiskUse::spareBytes).orElse(Long.MAX_VALUE);
      if (spareBytes <= need.getValue()) {
        throw new CommandException(
            ExitCode.REFUSED,
            "%s needs room for a copy of about %,d MB, but its disk can spare only %,d MB; free some space first. Nothing was changed"
                .formatted(need.getKey(), need.getValue() / MEGABYTE + 1, spareBytes / MEGABYTE));
      }
    }
  }

  private long bytesOf(int group) throws IOException, InterruptedException {
    long most = 0;
    for (NodeId node : before.replicasOf(group)) {
      most = Math.max(most, diskOf(node).map(disk -> disk.groupBytes().get(group)).orElse(0L));
    }
    return most;
  }

  private Optional<DiskUse> diskOf(NodeId node) throws IOException, InterruptedException {
    Member member = before.find(node).orElse(null);
    if (member != null && !disks.containsKey(node)) {
      disks.put(node, probe.diskUseAt(member.address()));
    }
    Optional<DiskUse> disk = disks.getOrDefault(node, Optional.empty());
    if (disk.isEmpty() && !passesOverSilent) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s must take a copy of the group, but does not answer; start or replace it first, or give --force. Nothing was changed"
              .formatted(node));
    }
    return disk;
  }
}

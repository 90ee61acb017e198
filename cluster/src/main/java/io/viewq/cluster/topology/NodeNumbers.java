package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which numbers nodes have had. A recovered directory may have forgotten the newest nodes, and
 * could never take one back whose name it had given to another. So it skips the next numbers.
 */
public final class NodeNumbers {
  /** So many nodes can have been added since the map from which the directory is recovered. */
  private static final int SKIPPED_AT_A_RECOVERY = 1_000;

  /** Maps of a lower level cannot hold the gaps. */
  private static final int LEVEL = 2;

  /** Numbers that no node is known to have had, both ends included. */
  public record Gap(int first, int last) {}

  private NodeNumbers() {}

  /** Whether the map has that node, or once had it. */
  public static boolean isUsed(Topology map, NodeId node) {
    return unusedIn(map).stream()
        .noneMatch(gap -> gap.first() <= node.number() && node.number() <= gap.last());
  }

  public static boolean isRemoved(Topology map, NodeId node) {
    return isUsed(map, node) && map.find(node).isEmpty();
  }

  /** Whether no other node can have had that number. A map without gaps cannot tell. */
  static boolean isFromBeforeARecovery(Topology map, NodeId node) {
    return map.skippedNumbers().stream().anyMatch(gap -> node.number() < gap.first());
  }

  /** Returns the map as if it had never had those nodes. */
  static Topology without(Topology map, List<Member> members) {
    Stream<Gap> theirs =
        members.stream().map(it -> new Gap(it.node().number(), it.node().number()));
    return map.withNodes(map.nodes().stream().filter(it -> !members.contains(it)).toList())
        .withNumbers(
            map.lastNumber(),
            Stream.concat(map.skippedNumbers().stream(), theirs)
                .sorted(Comparator.comparingInt(Gap::first))
                .toList());
  }

  static Topology skipping(Topology map) {
    Gap gap = new Gap(map.lastNumber() + 1, map.lastNumber() + SKIPPED_AT_A_RECOVERY);
    return map.level() < LEVEL ? map : map.withNumbers(gap.last(), withGap(map, gap));
  }

  /** Counts the other map's numbers as used too, so that no node comes back that it has removed. */
  static Topology withThoseOf(Topology map, Topology other) {
    List<Gap> unused = new ArrayList<>();
    for (Gap own : unusedIn(map)) {
      unusedIn(other).stream()
          .map(it -> new Gap(Math.max(own.first(), it.first()), Math.min(own.last(), it.last())))
          .filter(common -> common.first() <= common.last())
          .forEach(unused::add);
    }
    int lastNumber = unused.removeLast().first() - 1;
    return map.withNumbers(lastNumber, map.level() < LEVEL ? List.of() : unused);
  }

  /** Whether the gaps are in order, every node's number is used, and numbers are left. */
  static boolean areWhole(Topology map) {
    int last = 0;
    for (Gap gap : unusedIn(map)) {
      if (gap.first() <= last || gap.last() < gap.first()) {
        return false;
      }
      last = gap.last();
    }
    return map.lastNumber() < 100_000_000
        && map.nodes().stream().allMatch(member -> isUsed(map, member.node()));
  }

  private static List<Gap> unusedIn(Topology map) {
    return withGap(map, new Gap(map.lastNumber() + 1, Integer.MAX_VALUE));
  }

  private static List<Gap> withGap(Topology map, Gap last) {
    return Stream.concat(map.skippedNumbers().stream(), Stream.of(last)).toList();
  }
}

package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Which numbers nodes have had, and which are kept for nodes that the directory has forgotten. */
public final class NodeNumbers {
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

  /** Gives no new node a number up to that one. */
  static Topology reserving(Topology map, int last) {
    return last <= map.lastNumber()
        ? map
        : map.withNumbers(last, withGap(map, new Gap(map.lastNumber() + 1, last)));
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
    return map.withNumbers(lastNumber, unused);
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

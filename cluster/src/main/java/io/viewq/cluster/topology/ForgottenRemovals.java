package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import java.util.List;

/** Finds the nodes that a recovered directory has, though they had been removed. */
final class ForgottenRemovals {
  private ForgottenRemovals() {}

  /** Returns those that the older map shows, but for any that the present one cannot do without. */
  static List<NodeId> of(Topology present, Topology older) {
    List<Member> removed =
        present.nodes().stream()
            .filter(member -> member.state() != Member.State.LEAVING)
            .filter(member -> NodeNumbers.isFromBeforeARecovery(present, member.node()))
            .filter(member -> older.isPublished() && NodeNumbers.isRemoved(older, member.node()))
            .toList();
    return removed.stream()
        .filter(member -> canSpare(present, member.site(), removed))
        .map(Member::node)
        .toList();
  }

  private static boolean canSpare(Topology map, String site, List<Member> removed) {
    List<Member> left =
        map.membersOf(site).stream()
            .filter(member -> member.state() != Member.State.LEAVING && !removed.contains(member))
            .toList();
    return left.stream().filter(Member::takesReplicas).count() >= map.group(0).target().size()
        || (left.isEmpty() && !site.isEmpty() && map.site(site).isEmpty());
  }
}

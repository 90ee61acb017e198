package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import java.util.Collection;
import java.util.List;

/**
 * The nodes that have not been heard since the directory was recovered. They may know of groups
 * that it has forgotten, so it makes no new ones meanwhile: those would rule out an {@link
 * Adoption}.
 */
public final class UnheardNodes {

  private static final int MOST_NAMED = 10;

  private UnheardNodes() {}

  /** Returns the map with those nodes marked. */
  public static Topology marking(Topology map, Collection<NodeId> nodes) {
    return map.withNodes(
        map.nodes().stream()
            .map(member -> nodes.contains(member.node()) ? member.withUnheard(true) : member)
            .toList());
  }

  /** Returns them, but for those that an operator has given up by removing or replacing them. */
  public static List<NodeId> in(Topology map) {
    return map.nodes().stream()
        .filter(member -> member.unheard() && member.state() != Member.State.LEAVING)
        .map(Member::node)
        .toList();
  }

  /** Whether they are enough to be serving a group that the map lacks. */
  public static boolean mayServeAGroup(Topology map) {
    return Majority.spare(in(map).size(), map.group(0).target().size()) >= 0;
  }

  /**
   * Whether any of them may be where a group has been promoted to. That is any site, since the
   * directory may have forgotten the standby too.
   */
  public static boolean mayKnowOfPromotion(Topology map) {
    return map.level() >= Standby.LEVEL
        && in(map).stream().anyMatch(node -> !map.member(node).site().isEmpty());
  }

  /** Says what they may know, and what to do about that. */
  public static String describe(Topology map) {
    List<NodeId> nodes = in(map);
    return "the directory has not heard from %s%s since it was recovered, and may have forgotten groups that those nodes know of. Start them, on empty disks only if theirs are lost, or remove or replace them"
        .formatted(
            nodes.stream().limit(MOST_NAMED).toList(),
            nodes.size() > MOST_NAMED ? " and others" : "");
  }
}

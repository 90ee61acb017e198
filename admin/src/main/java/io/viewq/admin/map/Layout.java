package io.viewq.admin.map;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.admin.text.Terminal;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a map has the replicas, and where it wants them. It is also what --json prints.
 *
 * @param keptZones the group of each zone that stays where it was before its site was added
 */
public record Layout(
    long version,
    boolean settled,
    int movesLeft,
    List<Node> nodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> keptZones) {
  /**
   * One node, with its numbers of data groups.
   *
   * @param target how many replicas it will have once all has moved
   * @param toSequence how many of those prefer it as their sequencer
   */
  public record Node(
      String node,
      String address,
      String rack,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String site,
      String state,
      long replicas,
      long target,
      long toSequence) {}

  public static Layout of(Topology map) {
    Map<String, Integer> kept = new TreeMap<>(map.keptZones());
    map.sitesUnderWay().forEach(site -> kept.putAll(site.keptZones()));
    return new Layout(
        map.version(),
        map.isSettled(),
        map.movesLeft(),
        map.nodes().stream().map(member -> node(map, member)).toList(),
        kept);
  }

  private static Node node(Topology map, Member member) {
    List<Placement> groups = map.dataGroups().mapToObj(map::group).toList();
    NodeId node = member.node();
    boolean isDrained = member.state() == Member.State.DRAINING && map.groupsOf(node).isEmpty();
    return new Node(
        node.toString(),
        member.address().toString(),
        member.rack(),
        member.site(),
        isDrained ? "drained" : Terminal.word(member.state()),
        groups.stream().filter(group -> group.replicas().contains(node)).count(),
        groups.stream().filter(group -> group.target().contains(node)).count(),
        groups.stream().filter(group -> group.target().getFirst().equals(node)).count());
  }
}

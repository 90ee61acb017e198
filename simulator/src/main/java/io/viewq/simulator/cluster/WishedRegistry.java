package io.viewq.simulator.cluster;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZoneTable;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation.Wished;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The registry of a cluster without sites, whose groups go wherever they are wished. */
public final class WishedRegistry extends Registry {
  private final World world;
  private final List<Assignment> assignments;

  private final Topology firstMap;
  private final ZoneTable zones;

  WishedRegistry(Setup setup, ClusterConfig config, World world) {
    this.world = world;
    assignments = new ArrayList<>(setup.foundingAssignments());
    List<Member> members =
        setup.nodes().stream()
            .map(node -> new Member(node, config.addressOf(node), "", "", Member.State.ACTIVE))
            .toList();
    firstMap = mapOf(1, members, assignments).withLevel(setup.firstProgram().highestLevel());
    zones = firstMap.zones();
  }

  @Override
  public Assignment of(int group) {
    return assignments.get(group);
  }

  @Override
  public List<Integer> groups() {
    return zones.groups();
  }

  @Override
  public int groupOf(String zone) {
    return zones.groupOf(zone);
  }

  @Override
  boolean isAtRest() {
    return true;
  }

  @Override
  long version() {
    return firstMap.version();
  }

  /** Asks a group to move to these nodes, which are in order of preference. */
  public void wish(int group, List<NodeId> replicas) {
    assignments.set(group, of(group).wishing(replicas));
    world.report(new Wished(group, of(group).wish()));
    world.trace().print("all", () -> "WISHES for group %d: %s".formatted(group, of(group).wish()));
  }

  @Override
  void take(MapChange.Report report) {
    if (report instanceof MapChange.Moved(int group, Lineup lineup)) {
      assignments.set(group, of(group).recording(lineup));
    }
  }

  @Override
  Consumer<Node> news() {
    List<Assignment> present = List.copyOf(assignments);
    return node -> node.learn(present);
  }

  @Override
  Topology firstMap(ClusterConfig config) {
    return firstMap;
  }

  /** Returns the map that follows another, and has these assignments. */
  static Topology mapAfter(Topology last, List<Assignment> assignments) {
    return mapOf(last.version() + 1, last.nodes(), assignments).withLevel(last.level());
  }

  /** A map's last group is the directory. It is put on a node that does not exist. */
  private static Topology mapOf(long version, List<Member> nodes, List<Assignment> assignments) {
    Assignment directory = Assignment.founding(List.of(new NodeId(nodes.size() + 1)));
    List<Placement> groups =
        Stream.concat(assignments.stream(), Stream.of(directory))
            .map(it -> new Placement(it, it.wish().replicas(), /* founded= */ false))
            .toList();
    List<NodeId> ring = nodes.stream().map(Member::node).toList();
    return new Topology(version, nodes, nodes.size(), ring, groups, List.of());
  }
}

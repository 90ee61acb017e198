package io.viewq.admin.nodes;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.admin.nodes.NodeReport.Replica;
import io.viewq.api.backend.Awaited;
import io.viewq.api.backend.NodeVersion;
import io.viewq.api.backend.SiteSummary;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.Links;
import io.viewq.cluster.topology.Majority;
import io.viewq.protocol.Placements;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.state.levels.Program;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's condition, put together from its nodes' reports. It is also what --json prints. */
public record Health(
    String clusterId,
    List<Node> nodes,
    List<Group> groups,
    Group directory,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SiteSummary> sites) {
  /**
   * One node.
   *
   * @param state {@code ready}, {@code not ready}, or why it did not answer
   * @param suspected the neighbours that it does not trust just now
   * @param arrivalObstacle why no group may move to it; empty if one may
   * @param program null if it did not answer, or runs a release before 0.3.0
   */
  public record Node(
      String node,
      String address,
      String state,
      long replicas,
      long ready,
      long sequences,
      boolean diskLow,
      List<String> suspected,
      String arrivalObstacle,
      @Nullable NodeVersion program) {
    public boolean answered() {
      return state.equals("ready") || state.equals("not ready");
    }

    private Node asNotReady() {
      String now = answered() ? "not ready" : state;
      return new Node(
          node,
          address,
          now,
          replicas,
          ready,
          sequences,
          diskLow,
          suspected,
          arrivalObstacle,
          program);
    }
  }

  /**
   * One group.
   *
   * @param sequencer null while the group does not serve
   * @param canLose how many more of its ready replicas may fail with the group still serving
   * @param quarantined whether any of its zones waits for {@code viewq resume}
   */
  public record Group(
      int group,
      @Nullable String sequencer,
      List<String> ready,
      List<Unready> notReady,
      int canLose,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean quarantined) {
    public boolean serves() {
      return sequencer != null;
    }

    /**
     * Whether it has a primary view, and lacks only the directory's word. No recovery would help.
     */
    public boolean awaitsDirectory() {
      return notReady.stream().anyMatch(it -> it.awaited() == Awaited.DIRECTORY);
    }

    public boolean isOn(String node) {
      return ready.contains(node) || notReady.stream().map(Unready::node).anyMatch(node::equals);
    }

    /** Returns the group, under any sequencer, without the nodes that have a reason here. */
    Group without(Map<String, String> reasons) {
      List<String> left = ready.stream().filter(node -> !reasons.containsKey(node)).toList();
      List<Unready> unready = new ArrayList<>(notReady);
      for (String node : ready) {
        Optional.ofNullable(reasons.get(node))
            .ifPresent(why -> unready.add(new Unready(node, why)));
      }
      int spare = Majority.spare(left.size(), left.size() + unready.size());
      return serves() && spare >= 0
          ? new Group(group, left.getFirst(), left, unready, spare, quarantined)
          : new Group(group, null, left, unready, 0, quarantined);
    }

    /** It goes on serving under the sequencer that joins them, which may be the next to fail. */
    private Group withoutCutOff(Links links) {
      Group left = without(links.cutOffAmong(ready));
      return new Group(
          group, sequencer, left.ready(), left.notReady(), left.canLose(), quarantined);
    }
  }

  /** A replica that is not ready, and why. */
  public record Unready(String node, String reason, @JsonIgnore Awaited awaited) {
    Unready(String node, String reason) {
      this(node, reason, Awaited.OTHER);
    }
  }

  static Health of(ClusterMap map, List<NodeReport> reports, List<NodeReport> directory) {
    Map<Integer, GroupPlacement> placements = Placements.all(map);
    return new Health(
        map.getClusterId(),
        reports.stream().map(report -> node(placements.values(), report)).toList(),
        placements.keySet().stream()
            .map(group -> group(group, rosterOf(group, map, reports)))
            .toList(),
        group(map.getGroupsCount(), directory),
        SiteSummary.allIn(map));
  }

  /**
   * The map may be behind, so a node that says it votes counts too. Otherwise it would seem free to
   * stop. A roster that is too long only makes the group look weaker.
   */
  private static List<NodeReport> rosterOf(int group, ClusterMap map, List<NodeReport> reports) {
    List<Integer> placed = Placements.of(map, group).getReplicasList();
    return reports.stream()
        .filter(
            node ->
                placed.contains(node.address().getNumber())
                    || node.replicaOf(group).filter(Replica::ready).isPresent())
        .toList();
  }

  public Health withLowDisks(Set<String> low) {
    return new Health(
        clusterId,
        nodes.stream()
            .map(
                it ->
                    new Node(
                        it.node(),
                        it.address(),
                        it.state(),
                        it.replicas(),
                        it.ready(),
                        it.sequences(),
                        low.contains(it.node()),
                        it.suspected(),
                        it.arrivalObstacle(),
                        it.program()))
            .toList(),
        groups,
        directory,
        sites);
  }

  /** Returns the cluster's level. It only rises, and a node that is too old never hears of that. */
  @JsonProperty
  public int level() {
    return programs().mapToInt(NodeVersion::level).max().orElse(Program.FIRST_LEVEL);
  }

  public Stream<NodeVersion> programs() {
    return nodes.stream().flatMap(node -> Stream.ofNullable(node.program()));
  }

  public List<String> nodesWhose(Predicate<NodeVersion> program) {
    return nodes.stream()
        .filter(node -> Stream.ofNullable(node.program()).anyMatch(program))
        .map(Node::node)
        .toList();
  }

  public Links links() {
    return new Links(nodes.stream().collect(toMap(Node::node, Node::suspected)));
  }

  /** Counts only one end of each broken link as ready. */
  public Health withoutCutOff() {
    Links links = links();
    return new Health(
        clusterId,
        nodes,
        groups.stream().map(group -> group.withoutCutOff(links)).toList(),
        directory.withoutCutOff(links),
        sites);
  }

  /** Counts no node as ready, and so no zone's group as serving, for that reason. */
  public Health withAllRefusing(String reason) {
    Map<String, String> reasons = nodes.stream().collect(toMap(Node::node, _ -> reason));
    return new Health(
        clusterId,
        nodes.stream().map(Node::asNotReady).toList(),
        groups.stream().map(group -> group.without(reasons)).toList(),
        directory,
        sites);
  }

  /** Returns the names of the nodes that answered. */
  public List<String> running() {
    return nodes.stream().filter(Node::answered).map(Node::node).toList();
  }

  /** Returns the group of that number, which may be the directory. */
  Group groupNumbered(int number) {
    return groups.stream().filter(it -> it.group() == number).findFirst().orElse(directory);
  }

  /** Returns the group's site, which is empty if it is shared. */
  public String siteOf(Group group) {
    return siteWhere(site -> site.groups().contains(group.group()));
  }

  /** Returns the node's site, which is empty if the cluster has none. */
  public String siteOf(Node node) {
    return siteWhere(site -> site.nodes().contains(node.node()));
  }

  private String siteWhere(Predicate<SiteSummary> test) {
    return sites.stream().filter(test).map(SiteSummary::site).findFirst().orElse("");
  }

  /** Returns the numbers of the groups that wait for {@code viewq resume}. */
  public List<Integer> quarantined() {
    return groups.stream().filter(Group::quarantined).map(Group::group).toList();
  }

  public List<Group> waiting() {
    return groups.stream().filter(group -> !group.serves()).toList();
  }

  private static Node node(Collection<GroupPlacement> placements, NodeReport report) {
    NodeAddress address = report.address();
    long placed =
        placements.stream()
            .filter(group -> group.getReplicasList().contains(address.getNumber()))
            .count();
    long ready = report.replicas().stream().filter(Replica::ready).count();
    String readiness = ready == placed ? "ready" : "not ready";
    return new Node(
        report.name(),
        new Address(address.getHost(), address.getPort()).toString(),
        report.answered() ? readiness : report.problem(),
        placed,
        ready,
        report.replicas().stream().filter(Replica::sequences).count(),
        /* diskLow= */ false,
        report.notes().suspected(),
        report.notes().arrivalObstacle(),
        report.notes().program());
  }

  private static Group group(int group, List<NodeReport> roster) {
    String sequencer = null;
    List<String> ready = new ArrayList<>();
    List<Unready> notReady = new ArrayList<>();
    for (NodeReport node : roster) {
      Replica replica = node.replicaOf(group).orElse(null);
      if (replica == null) {
        notReady.add(new Unready(node.name(), node.answered() ? "no replica" : node.problem()));
      } else if (!replica.ready()) {
        notReady.add(
            new Unready(node.name(), "waiting for " + replica.waitingFor(), replica.awaited()));
      } else {
        ready.add(node.name());
        sequencer = replica.sequences() ? node.name() : sequencer;
      }
    }
    sequencer = sequencer == null ? refusingSequencer(group, roster) : sequencer;
    int spare = Majority.spare(ready.size(), roster.size());
    boolean isQuarantined =
        roster.stream()
            .flatMap(node -> node.replicaOf(group).stream())
            .anyMatch(replica -> replica.ready() && replica.quarantined());
    return new Group(
        group,
        sequencer,
        ready,
        notReady,
        sequencer == null ? 0 : Math.max(0, spare),
        isQuarantined);
  }

  /** A node that refuses the token runs, but only its followers can say that it sequences. */
  private static @Nullable String refusingSequencer(int group, List<NodeReport> roster) {
    List<Replica> replicas =
        roster.stream().flatMap(node -> node.replicaOf(group).stream()).toList();
    return roster.stream()
        .filter(node -> node.problem().equals(NodeReport.REFUSES))
        .map(NodeReport::name)
        .filter(name -> replicas.stream().anyMatch(replica -> replica.follows(name)))
        .findAny()
        .orElse(null);
  }
}

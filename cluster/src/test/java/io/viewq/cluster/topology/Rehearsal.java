package io.viewq.cluster.topology;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.Protection;
import io.viewq.group.Assignment;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Wish;
import java.time.Duration;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A cluster's map, with groups that do at once whatever it asks of them. */
final class Rehearsal {
  private final Editor editor;
  private int lastHost;
  Topology map;
  int moved;

  /** Each letter of {@code racks} is a node's rack, and a dot stands for none. */
  Rehearsal(String racks, int groups, int replicas) {
    this(racks, "", groups, 0, replicas);
  }

  /** Each letter of {@code sites}, unless it is empty, is a node's site. */
  Rehearsal(String racks, String sites, int groups, int siteGroups, int replicas) {
    List<MapChange.Newcomer> nodes = newcomers(racks);
    Duration window = Duration.ofMinutes(10);
    ClusterConfig cluster =
        new ClusterConfig(
            1,
            nodes.stream().map(MapChange.Newcomer::address).toList(),
            groups,
            siteGroups,
            replicas,
            window,
            window,
            window,
            Protection.SECURE,
            new Origin.Founding(
                nodes.stream()
                    .map(MapChange.Newcomer::rack)
                    .filter(rack -> !rack.isEmpty())
                    .toList(),
                new FirstSites(sites.chars().mapToObj(Character::toString).toList()),
                /* restored= */ false,
                0,
                /* mayHaveServed= */ false));
    editor = new Editor(cluster);
    map = Topology.of(cluster);
    for (int number = 0; number < map.groups().size(); number++) {
      Lineup first = map.group(number).assignment().lineup();
      map = editor.apply(map, Proposal.of(new MapChange.Moved(number, first)));
    }
  }

  static List<NodeId> nodes(int... numbers) {
    return IntStream.of(numbers).mapToObj(NodeId::new).toList();
  }

  Address newAddress() {
    return new Address("host" + ++lastHost, 7400);
  }

  List<MapChange.Newcomer> newcomers(String racks) {
    return racks
        .chars()
        .mapToObj(
            rack ->
                new MapChange.Newcomer(newAddress(), rack == '.' ? "" : Character.toString(rack)))
        .toList();
  }

  Rehearsal add(String racks) {
    return make(new MapChange.Add(newcomers(racks)));
  }

  Rehearsal make(MapChange change) {
    return make(Proposal.of(change));
  }

  /** The steward counts on a change that has been made changing nothing more. */
  Rehearsal make(Proposal proposal) {
    map = Editor.publish(editor.apply(map, proposal));
    assertThat(editor.apply(map, proposal)).as("the map after a repeat").isEqualTo(map);
    return this;
  }

  void startNodes() {
    map.nodes().stream()
        .filter(member -> member.state() == Member.State.JOINING)
        .forEach(
            member -> map = editor.apply(map, Proposal.of(new MapChange.Started(member.node()))));
    map = Editor.publish(map);
  }

  Rehearsal settle() {
    return settle(_ -> {});
  }

  /** Starts the new nodes and makes all moves, showing each version on the way. */
  Rehearsal settle(Consumer<Topology> witness) {
    startNodes();
    for (int round = 0; !map.isSettled(); round++) {
      assertThat(round).as("rounds of moves").isLessThan(10_000);
      witness.accept(map);
      fillKeepers();
      for (int number = 0; number < map.groups().size(); number++) {
        grantWish(number);
      }
      map = Editor.publish(map);
    }
    return this;
  }

  void fillKeepers() {
    for (Site site : Standbys.fedSitesOf(map)) {
      for (NodeId node : Standbys.of(map, site.name()).orElseThrow().awaited()) {
        map = editor.apply(map, Proposal.of(new MapChange.Filled(site.name(), node)));
      }
    }
  }

  void grantWish(int number) {
    Assignment assignment = map.group(number).assignment();
    if (!assignment.isSettled()) {
      moved += map.group(number).arriving().size();
      Wish wish = assignment.wish();
      Lineup lineup = new Lineup(assignment.lineup().generation() + 1, wish.replicas(), null, wish);
      map = editor.apply(map, Proposal.of(new MapChange.Moved(number, lineup)));
    }
  }

  List<Placement> dataGroups() {
    return map.groups().subList(0, map.groups().size() - 1);
  }

  /**
   * Sums up, over the nodes of the ring, how often each occurs in that part of the groups'
   * replicas.
   */
  IntSummaryStatistics perNode(UnaryOperator<List<NodeId>> part) {
    Map<NodeId, Integer> counts = new HashMap<>();
    dataGroups()
        .forEach(
            group ->
                part.apply(group.replicas()).forEach(node -> counts.merge(node, 1, Integer::sum)));
    return map.ring().stream().mapToInt(node -> counts.getOrDefault(node, 0)).summaryStatistics();
  }

  int mostNeighbours() {
    return map.ring().stream().mapToInt(node -> map.neighboursOf(node).size()).max().orElseThrow();
  }

  /** Returns the most replicas of one group that share a rack. */
  static long crowding(Topology map) {
    return map.groups().stream()
        .flatMap(
            group ->
                group.wish().stream()
                    .collect(groupingBy(node -> map.member(node).rack(), counting()))
                    .values()
                    .stream())
        .max(Long::compare)
        .orElseThrow();
  }
}

package io.viewq.cli.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.viewq.admin.map.Layout;
import io.viewq.cli.text.Table;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.PlannedSite;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;

/** Prints the cluster's map for people. */
final class MapText {
  private static final int NAMES_LISTED = 5;

  private MapText() {}

  static String settled(Topology map) {
    return "All replicas are in place." + oldDataIn(map);
  }

  /** Names the nodes that are being emptied, and whose disks must be kept all the same. */
  static String oldDataIn(Topology map) {
    return map.sites().stream().map(site -> oldDataOf(site.name(), map)).collect(joining());
  }

  private static String oldDataOf(String site, Topology map) {
    List<NodeId> emptied =
        Fences.nodesWithOldData(map, site).stream()
            .filter(node -> map.find(node).filter(it -> !it.takesReplicas()).isPresent())
            .toList();
    return emptied.isEmpty()
        ? ""
        : " Old data of %s may be on %s. Any node that has it stays in the cluster, and is needed, until 'viewq standby discard %1$s'."
            .formatted(site, list(emptied));
  }

  static String progress(Topology map) {
    if (map.isSettled()) {
      return settled(map);
    }
    long underWay = map.groups().stream().filter(group -> !group.assignment().isSettled()).count();
    List<NodeId> absent =
        map.nodes().stream()
            .filter(member -> member.state() == Member.State.JOINING)
            .map(Member::node)
            .toList();
    return "Replicas left to move: %d. Groups that are moving: %d."
            .formatted(map.movesLeft(), underWay)
        + map.unfinishedSites().stream().map(site -> stepOf(site, map)).collect(joining())
        + map.splitsUnderWay().stream()
            .limit(NAMES_LISTED)
            .map(split -> stepOf(split, map))
            .collect(joining())
        + Standbys.beingFilled(map).stream().map(MapText::stepOfStandby).collect(joining())
        + (absent.isEmpty() ? "" : " Waiting for %s to start.".formatted(list(absent)));
  }

  private static String stepOfStandby(Site site) {
    Standby standby = requireNonNull(site.standby());
    return " The copies of %s stay on %s until there are as recent ones on %s."
        .formatted(site.name(), list(standby.former()), list(standby.awaited()));
  }

  private static String stepOf(String site, Topology map) {
    List<Integer> awaited = map.plannedSite(site).map(PlannedSite::awaited).orElse(List.of());
    return awaited.isEmpty()
        ? " The new site %s begins once all its nodes run.".formatted(site)
        : " The new site %s waits for groups %s to give up its zones."
            .formatted(site, list(awaited));
  }

  private static String stepOf(GroupSplit split, Topology map) {
    List<NodeId> copying =
        map.replicasOf(split.parent()).stream().filter(it -> !split.copied().contains(it)).toList();
    return split.isDecided() || copying.isEmpty()
        ? " Group %d is handing zones to the new group %d.".formatted(split.parent(), split.child())
        : " Group %d is being copied on %s.".formatted(split.parent(), list(copying));
  }

  /** Lists the groups that have been split off others. */
  static void splits(PrintWriter out, Topology map) {
    Table table = new Table("GROUP", "SPLIT-OFF", "SITE", "NODES", "ZONES");
    for (GroupSplit split : map.splits()) {
      table.row(
          split.child(),
          split.parent(),
          split.site(),
          split.isCalledOff() ? "called off: no room" : list(map.group(split.child()).target()),
          zonesOf(split, map).map(MapText::list).orElse("about half"));
    }
    table.withoutEmpty("SITE").print(out);
  }

  private static Optional<List<String>> zonesOf(GroupSplit split, Topology map) {
    return split.isCalledOff()
        ? Optional.of(split.zones()).filter(zones -> !zones.isEmpty())
        : SplitLineage.of(map, split.child()).namedZones();
  }

  static void nodes(PrintWriter out, Topology map) {
    Table table =
        new Table("NODE", "ADDRESS", "SITE", "RACK", "STATE", "REPLICAS", "TARGET", "TO-SEQUENCE");
    for (Layout.Node node : Layout.of(map).nodes()) {
      table.row(
          node.node(),
          node.address(),
          node.site(),
          node.rack(),
          node.state(),
          node.replicas(),
          node.target(),
          node.toSequence());
    }
    table.withoutEmpty("SITE").print(out);
  }

  static void moves(PrintWriter out, Topology map) {
    Table table = new Table("GROUP", "FROM", "TO", "STEP");
    boolean isAnyMoving = false;
    for (int number = 0; number < map.groups().size(); number++) {
      Placement group = map.group(number);
      if (!group.assignment().isSettled()) {
        isAnyMoving = true;
        table.row(
            number == map.directory() ? "directory" : number,
            list(group.departing()),
            list(group.arriving()),
            step(group));
      }
    }
    if (isAnyMoving) {
      out.println();
      table.print(out);
    }
  }

  private static String step(Placement group) {
    Lineup lineup = group.assignment().lineup();
    if (!lineup.wish().equals(group.assignment().wish())) {
      return "waiting for the group";
    }
    if (group.arriving().isEmpty()) {
      return "giving up the old seat";
    }
    return lineup.recruit() == null ? "copying" : "taking a seat";
  }

  static String list(List<?> names) {
    return names.stream().limit(NAMES_LISTED).map(Object::toString).collect(joining(", "))
        + (names.size() > NAMES_LISTED
            ? " and %d more".formatted(names.size() - NAMES_LISTED)
            : "");
  }
}

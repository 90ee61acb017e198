package io.viewq.cluster.topology;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import io.viewq.state.validation.Fields;
import io.viewq.state.validation.InvalidRequestException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The directory's steps in splitting a group. It reserves the child's number, and the parent's
 * replicas copy their stores. Once they have, the split is decided: the parent logs it, and the
 * child is founded on the same nodes. Neither takes a step to other nodes in between. A split can
 * be called off only until it is decided, so nothing races with the parent's entry.
 */
record Splits(ClusterConfig cluster) {
  /** Every node and client gets them with each version of the map. */
  static final int MAX_NAMED_ZONES = 10_000;

  /** They go into one log entry, with those of the group's earlier splits. */
  static final int MAX_ZONES_PER_MOVE = 1_000;

  /** With {@code force}, a split that is under way goes on once a majority has copied. */
  Topology move(Topology map, MapChange.MoveZones move, boolean force) {
    requireNames(move.zones());
    requireSite(map, move.site());
    Map<Integer, List<String>> byGroup =
        move.zones().stream().collect(groupingBy(map.zones()::groupOf, TreeMap::new, toList()));
    Topology next = map;
    for (Map.Entry<Integer, List<String>> part : byGroup.entrySet()) {
      next = move(next, part.getKey(), part.getValue(), move.site(), force);
    }
    if (next.splits().stream().mapToInt(split -> split.zones().size()).sum() > MAX_NAMED_ZONES) {
      throw new ConfigException(
          "a cluster can move at most %d zones by name; use 'viewq cluster split' instead"
              .formatted(MAX_NAMED_ZONES));
    }
    return next;
  }

  Topology halve(Topology map, MapChange.Halve halve, boolean force) {
    int group = halve.group();
    if (map.dataGroups().noneMatch(number -> number == group)) {
      throw new ConfigException(
          (group == map.directory()
                  ? "group %d is the directory, which has no zones"
                  : "the cluster has no group %d; 'viewq status' lists them")
              .formatted(group));
    }
    List<GroupSplit> halvings = SplitLineage.of(map, group).halvings();
    if (halvings.size() > Math.max(0, halve.earlier())) {
      return force ? forced(map, halvings.getLast()) : map;
    }
    if (halvings.size() < halve.earlier()) {
      throw new ConfigException(
          "group %d has been halved %d times, so `earlier` cannot be %d"
              .formatted(group, halvings.size(), halve.earlier()));
    }
    if (SplitLineage.of(map, group).namedZones().filter(zones -> zones.size() < 2).isPresent()) {
      throw new ConfigException(
          "group %d has only one zone, and a zone cannot be split".formatted(group));
    }
    // The salt of an earlier split of these zones would pick all of them, or none.
    int salt = Math.max(0, halve.salt());
    List<Integer> used =
        SplitLineage.of(map, group).decided().stream().map(GroupSplit::salt).toList();
    while (used.contains(salt)) {
      salt = (salt + 1) & Integer.MAX_VALUE;
    }
    Topology begun = begin(map, group, List.of(), salt, map.namedSiteOf(group));
    boolean marks = halve.acknowledge() && map.level() >= GroupSplit.ACKNOWLEDGING_LEVEL;
    return begun.with(SplitLineage.of(begun, group).halvings().getLast().withUnacknowledged(marks));
  }

  static Topology acknowledge(Topology map, int child) {
    return map.with(
        map.splitOf(child)
            .orElseThrow(() -> new ConfigException("no split has made a group " + child))
            .withUnacknowledged(false));
  }

  static Topology record(Topology map, MapChange.Copied report) {
    return map.splitOf(report.child())
        .filter(split -> split.stage() == GroupSplit.Stage.COPYING)
        .map(
            split ->
                split.withCopied(
                    Stream.concat(split.copied().stream(), Stream.of(report.node())).toList()))
        .map(map::with)
        .orElse(map);
  }

  static Topology callOff(Topology map, MapChange.NoRoom report) {
    return map.splitOf(report.child())
        .filter(split -> split.version() == report.version() && !split.isDecided())
        .filter(split -> map.replicasOf(split.parent()).contains(report.node()))
        .map(split -> map.with(split.calledOff()))
        .orElse(map);
  }

  /** Fits the undecided splits to where their parents are, and decides those that are ready. */
  static Topology advance(Topology map) {
    Topology next = map;
    for (GroupSplit split : map.splits()) {
      Placement parent = map.group(split.parent());
      List<NodeId> seated = parent.replicas();
      next =
          switch (split.stage()) {
            case DECIDED -> next;
            // A node deletes its copy as it leaves, and may come back.
            case COPYING ->
                decideIfReady(
                    next,
                    split.withCopied(seated.stream().filter(split.copied()::contains).toList()));
            // The reserved number needs a placement, which must keep no node in the cluster.
            case CALLED_OFF ->
                place(next, split.child(), Placement.at(seated.subList(0, parent.target().size())));
          };
    }
    return next;
  }

  /** Counts the other replicas as having their copies too, once a majority have. */
  private static Topology forced(Topology map, GroupSplit split) {
    return hasMajority(map, split)
        ? map.with(split.withCopied(map.replicasOf(split.parent())))
        : map;
  }

  private static boolean hasMajority(Topology map, GroupSplit split) {
    List<NodeId> seated = map.replicasOf(split.parent());
    int copies = (int) seated.stream().filter(split.copied()::contains).count();
    return Majority.spare(copies, seated.size()) >= 0;
  }

  /**
   * It waits neither for a node that is being emptied nor for one that the parent is moving to,
   * since either may be dead. The parent takes that step again after the split. It does wait for
   * nodes that may know of a promotion which a recovery has forgotten, and which has called the
   * split off.
   */
  private static Topology decideIfReady(Topology map, GroupSplit split) {
    Placement parent = map.group(split.parent());
    boolean isReady =
        hasMajority(map, split)
            && Placement.without(parent.replicas(), split.copied()).stream()
                .flatMap(node -> map.find(node).stream())
                .noneMatch(Member::takesReplicas)
            && !UnheardNodes.mayKnowOfPromotion(map);
    if (isReady && parent.assignment().isSettled()) {
      Placement child = Placement.at(parent.replicas()).towards(map.group(split.child()).target());
      return place(map.with(split.decided()), split.child(), child);
    }
    return isReady && !parent.arriving().isEmpty()
        ? place(map.with(split), split.parent(), parent.calledOff())
        : map.with(split);
  }

  private static Topology place(Topology map, int group, Placement placement) {
    return GroupNumbers.placing(map, group, List.of(placement));
  }

  private Topology move(Topology map, int group, List<String> zones, String site, boolean force) {
    Optional<GroupSplit> underWay =
        map.splitsUnderWay().stream()
            .filter(split -> split.parent() == group)
            .filter(split -> split.zones().equals(zones.stream().distinct().sorted().toList()))
            .findFirst();
    if (underWay.isPresent()) {
      return relocate(force ? forced(map, underWay.get()) : map, underWay.get().child(), site);
    }
    if (SplitLineage.of(map, group).namedZones().filter(zones::containsAll).isPresent()
        && !map.isSplitting(group)) {
      return relocate(map, group, site);
    }
    return begin(map, group, zones, 0, site.isEmpty() ? map.namedSiteOf(group) : site);
  }

  /** Zones that have a group to themselves need no further split in order to change sites. */
  private Topology relocate(Topology map, int child, String site) {
    GroupSplit split = map.splitOf(child).orElseThrow();
    if (site.isEmpty() || site.equals(split.site())) {
      return map;
    }
    Placement next = map.group(child).towards(placeFor(map, child, site));
    return place(map.with(split.in(site)), child, next.withoutStrayStep());
  }

  /**
   * It takes the place of one that was called off. So only a parent's last split can be undecided,
   * which a restore counts on as it fills the gaps in a backup's numbers.
   */
  private Topology begin(Topology map, int parent, List<String> zones, int salt, String site) {
    requireReady(map, parent);
    int child =
        map.splits().stream()
            .filter(split -> split.parent() == parent && split.isCalledOff())
            .mapToInt(GroupSplit::child)
            .findFirst()
            .orElse(GroupNumbers.next(map));
    Placement first = Placement.at(map.group(parent).target()).towards(placeFor(map, parent, site));
    return place(map, child, first)
        .with(
            new GroupSplit(
                    map.version() + 1,
                    parent,
                    child,
                    zones,
                    salt,
                    site,
                    GroupSplit.Stage.COPYING,
                    List.of())
                .withParentEraIn(map));
  }

  /**
   * Picks the window whose home has the fewest groups, and is not that group's. No other group
   * moves for a split.
   */
  private List<NodeId> placeFor(Topology map, int from, String site) {
    Pool pool = Pool.hosting(map, site);
    List<NodeId> present = map.group(from).target();
    List<NodeId> homes = pool.groups(map).stream().map(it -> it.target().getFirst()).toList();
    return Collections.min(
        pool.ring(map, cluster.replicas()).windows(),
        comparing((List<NodeId> window) -> window.getFirst().equals(present.getFirst()))
            .thenComparingInt(window -> Collections.frequency(homes, window.getFirst()))
            .thenComparingInt(window -> Placement.without(window, present).size()));
  }

  private void requireReady(Topology map, int group) {
    String obstacle = null;
    if (map.isSplitting(group)) {
      obstacle = "is being split already";
    } else if (!map.group(group).founded()) {
      obstacle = "has not begun to serve";
    } else if (map.group(group).movesLeft() > 0) {
      obstacle = "is moving to other nodes";
    } else if (map.sitesUnderWay().stream()
        .anyMatch(site -> NewSites.mayHaveZonesOf(map, group, site.name()))) {
      obstacle = "is giving zones to a new site";
    }
    if (obstacle != null) {
      throw new ConfigException(
          "group %d %s; run 'viewq cluster wait' first".formatted(group, obstacle));
    }
    if (GroupNumbers.next(map) + (long) map.sitesUnderWay().size() * cluster.groupsOfASite()
        > ClusterConfig.MAX_GROUPS) {
      throw new ConfigException(
          "a cluster has at most %d groups".formatted(ClusterConfig.MAX_GROUPS));
    }
  }

  private static void requireSite(Topology map, String site) {
    if (map.plannedSite(site).isPresent()) {
      throw new ConfigException(
          "site %s is still being added; start its nodes, and run 'viewq cluster wait' first"
              .formatted(site));
    }
    if (!site.isEmpty() && map.site(site).filter(it -> !it.isRemoved()).isEmpty()) {
      throw new ConfigException(
          "there is no site %s: %s".formatted(site, NewSites.describeSites(map)));
    }
  }

  private static void requireNames(List<String> zones) {
    if (zones.isEmpty() || zones.size() > MAX_ZONES_PER_MOVE) {
      throw new ConfigException("name from 1 to %d zones".formatted(MAX_ZONES_PER_MOVE));
    }
    try {
      for (String zone : zones) {
        Fields.name("zone", zone);
      }
    } catch (InvalidRequestException e) {
      throw new ConfigException(e.reply().getFailure().getMessage(), e);
    }
  }
}

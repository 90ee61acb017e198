package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import io.viewq.protocol.Zones;
import io.viewq.state.levels.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The part of {@link Relearning} that takes back sites' groups, splits and foundings. */
record ForgottenGroups(Topology present, Topology older) {
  /** Takes the present map with the older one's nodes. */
  Topology addedTo(Topology map) {
    Topology known = withProgress(map);
    Set<Integer> leftOut = new HashSet<>();
    while (true) {
      Topology next = withAddedGroups(known, leftOut);
      // A child may have gone on to a site that was added after it, and that does not fit.
      List<Integer> homeless =
          next.splits().stream()
              .filter(it -> !map.hasGroup(it.child()) && heirOf(it).isEmpty())
              .filter(
                  it ->
                      older
                          .site(it.site())
                          .filter(site -> !isAlike(next, site.firstGroup()))
                          .isPresent())
              .map(GroupSplit::child)
              .toList();
      if (!leftOut.addAll(homeless)) {
        return withSitesAsFounded(withChildrenAtHeirs(withChildrenInKnownSites(next)));
      }
    }
  }

  /**
   * Returns the site that must take a child over from a {@link ReplacedSite}. Only a parent that
   * has been recovered can have lost the split, and still own the child's zones.
   */
  private Optional<Site> heirOf(GroupSplit split) {
    int root = rootOf(split.parent());
    return present.hasGroup(root) && eraOf(present, root) > eraOf(older, root)
        ? Optional.empty()
        : ReplacedSite.heirOf(split.site(), older, present);
  }

  private Topology withChildrenAtHeirs(Topology map) {
    Topology next = map;
    for (GroupSplit split : map.splits()) {
      if (!present.hasGroup(split.child()) && heirOf(split).isPresent()) {
        next = GroupNumbers.placing(next, split.child(), List.of(atHeir(split, map)));
      }
    }
    return next;
  }

  /**
   * A child that has left the map's nodes is like one whose disks are lost: it waits for a
   * recovery, which gives out none of its tokens again. Any other goes on from the replicas that it
   * has.
   */
  private static Placement atHeir(GroupSplit split, Topology map) {
    Placement known = map.group(split.child());
    List<List<NodeId>> windows = new Pool(split.site()).ring(map, known.target().size()).windows();
    List<NodeId> home = windows.get(split.child() % windows.size());
    if (known.replicas().stream().allMatch(node -> map.find(node).isEmpty())) {
      return split.isDecided() ? Placement.at(home).asFounded() : Placement.at(home);
    }
    return (known.arriving().isEmpty() ? known : known.calledOff()).towards(home);
  }

  /** Whether the map has all the nodes that take that site's replicas in the older one. */
  boolean hasNodesOf(Topology map, String site) {
    List<NodeId> known =
        map.membersOf(site).stream().filter(Member::takesReplicas).map(Member::node).toList();
    return older.membersOf(site).stream()
        .filter(Member::takesReplicas)
        .allMatch(member -> known.contains(member.node()));
  }

  /** Whether that map and the older one have made the group for the same purpose. */
  private boolean isAlike(Topology map, int group) {
    return map.hasGroup(group)
        && older.hasGroup(group)
        && (versionThatMade(map, group) == versionThatMade(older, group)
            || wasOnlyReserved(map, group));
  }

  /** No version is used twice, even after a recovery. That of the first groups is 0. */
  private static long versionThatMade(Topology map, int group) {
    return map.splitOf(group)
        .map(GroupSplit::version)
        .or(() -> map.site(map.siteOf(group)).map(Site::added))
        .orElse(0L);
  }

  /** Whether the number can have passed from a split that was called off to its parent's next. */
  private boolean wasOnlyReserved(Topology map, int child) {
    GroupSplit here = map.splitOf(child).orElse(null);
    GroupSplit there = older.splitOf(child).orElse(null);
    return here != null
        && there != null
        && here.parent() == there.parent()
        && (!there.isDecided() || (!here.isDecided() && here.version() < there.version()));
  }

  /**
   * Takes the decisions to split, and the foundings. Groups report their moves by themselves, but
   * until then a recovery must know that they may be whole on added nodes.
   */
  private Topology withProgress(Topology map) {
    Topology next = map;
    List<Placement> groups = new ArrayList<>(map.groups());
    for (GroupSplit split : map.splits()) {
      int child = split.child();
      GroupSplit made = older.splitOf(child).filter(GroupSplit::isDecided).orElse(null);
      if (!split.isDecided() && isAlike(map, child) && made != null) {
        next = next.with(made);
        groups.set(child, placementOf(child));
      }
    }
    for (int group : IntStream.range(0, groups.size()).filter(it -> isAlike(map, it)).toArray()) {
      Placement known = groups.get(group);
      if (!known.founded() && placementOf(group).founded()) {
        groups.set(group, known.asFounded());
      }
      List<NodeId> target = older.group(group).target();
      if (group != map.directory() && hasAddedNode(target, map)) {
        groups.set(group, groups.get(group).towards(target));
      }
    }
    return groups.equals(map.groups()) ? next : next.withGroups(groups);
  }

  private boolean hasAddedNode(List<NodeId> target, Topology map) {
    return target.stream().anyMatch(node -> !NodeNumbers.isUsed(present, node))
        && target.stream()
            .allMatch(node -> map.find(node).filter(Member::takesReplicas).isPresent());
  }

  /** A split that has been learned back may have gone on to a site that could not be. */
  private Topology withChildrenInKnownSites(Topology map) {
    Topology next = map;
    for (GroupSplit known : present.splits()) {
      GroupSplit split = map.splitOf(known.child()).orElseThrow();
      if (!split.site().isEmpty() && map.site(split.site()).isEmpty()) {
        next = next.with(split.in(known.site()));
      }
    }
    return next;
  }

  private Topology withAddedGroups(Topology map, Set<Integer> leftOut) {
    Topology next = map;
    for (int number = 0; number < older.groups().size(); number++) {
      boolean needsGap = number > next.groups().size();
      if (older.hasGroup(number)
          && !next.hasGroup(number)
          && !leftOut.contains(number)
          && !(needsGap && map.level() == Program.FIRST_LEVEL)) {
        next = withGroupsFrom(next, number);
      }
    }
    return next;
  }

  /** Adds the split or the site that begins with that number, if there is one and it fits. */
  private Topology withGroupsFrom(Topology map, int number) {
    Optional<GroupSplit> split = older.splitOf(number).filter(it -> fits(it, map));
    if (split.isPresent()) {
      return withGroups(map, number, 1).with(split.get());
    }
    return older.sites().stream()
        .filter(site -> site.firstGroup() == number && fits(site, map))
        .map(site -> hasRival(site, map) ? site.learnedBackIn(map.version() + 1) : site)
        .map(site -> withGroups(map, number, site.groups()).with(site))
        .findFirst()
        .orElse(map);
  }

  private Topology withSitesAsFounded(Topology map) {
    if (map.sites().size() == present.sites().size()) {
      return map;
    }
    Topology next = map;
    for (Site site : map.sites()) {
      next =
          next.with(site.foundedAsIn(present.site(site.name()).isPresent() ? present : older, map));
    }
    return next;
  }

  private boolean fits(Site site, Topology map) {
    return map.site(site.name()).isEmpty()
        && hasNodesOf(map, site.name())
        && IntStream.range(0, site.groups()).noneMatch(i -> map.hasGroup(site.firstGroup() + i))
        && site.keptZones().values().stream().allMatch(keeper -> isAlike(map, keeper));
  }

  /**
   * A group's splits must be in the same order by version as by number. One that comes before
   * another can only be taken as made, since the parent cannot go back to fork it.
   */
  private boolean fits(GroupSplit split, Topology map) {
    return isAlike(map, split.parent())
        && siblings(split, older)
            .filter(it -> it.child() < split.child())
            .allMatch(it -> isAlike(map, it.child()))
        && siblings(split, map)
            .allMatch(
                it ->
                    it.child() < split.child()
                        ? it.version() < split.version()
                            && it.isDecided()
                            && (map.isOver(it) || isAlike(map, it.child()))
                        : it.version() > split.version() && placementOf(split.child()).founded());
  }

  private static Stream<GroupSplit> siblings(GroupSplit split, Topology map) {
    return map.splits().stream().filter(it -> it.parent() == split.parent());
  }

  /** Whether the map has given the site's zones to a later one, which the older map lacks. */
  private boolean hasRival(Site site, Topology map) {
    return map.level() > Program.FIRST_LEVEL
        && (map.sites().stream()
                .anyMatch(
                    it -> it.added() > older.version() && Zones.isWithin(site.name(), it.name()))
            || map.plannedSites().stream()
                .anyMatch(
                    it ->
                        it.version() > older.version() && Zones.isWithin(site.name(), it.name())));
  }

  private Topology withGroups(Topology map, int first, int count) {
    return GroupNumbers.placing(
        map, first, IntStream.range(first, first + count).mapToObj(this::placementOf).toList());
  }

  private Placement placementOf(int group) {
    Placement placement = older.group(group);
    if (!present.hasGroup(group) && older.splitOf(group).isEmpty()) {
      return placement.asFounded(); // As in afterRecovery.
    }
    return placement.founded() && wasGivenUp(group)
        ? Placement.at(placement.replicas()).towards(placement.target())
        : placement;
  }

  /**
   * Whether splits made the group from one that has been recovered since, and all of them lived on
   * that one's nodes. The recovery has then given up their disks too, and has served their zones.
   * So they count as not yet founded: the splits are made anew, and outrank the copies that return.
   */
  private boolean wasGivenUp(int group) {
    int root = rootOf(group);
    Set<NodeId> nodes = Set.copyOf(present.replicasOf(root));
    return root != group
        && eraOf(present, root) > eraOf(older, root)
        && older.splits().stream()
            .map(GroupSplit::child)
            .filter(child -> !present.hasGroup(child) || !present.showsFounded(child))
            .filter(child -> rootOf(child) == root)
            .allMatch(child -> nodes.equals(Set.copyOf(older.replicasOf(child))));
  }

  /** Returns the nearest of the group and its ancestors that the present map knows has served. */
  private int rootOf(int group) {
    return SplitLineage.of(older, group).line().reversed().stream()
        .filter(it -> present.hasGroup(it) && present.showsFounded(it))
        .findFirst()
        .orElse(group);
  }

  private static long eraOf(Topology map, int group) {
    return map.group(group).assignment().lineup().era();
  }
}

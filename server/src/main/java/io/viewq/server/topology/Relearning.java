package io.viewq.server.topology;

import io.viewq.group.NodeId;
import io.viewq.server.topology.Member.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Gives a recovered directory back what can never be undone, from a map that still has it: the
 * level, added nodes, sites, splits and foundings. {@link Revocations} come back as any are made.
 *
 * <p>Without a recovery, every map has all of that from the maps before it, and this changes none.
 */
public final class Relearning {
  private final Topology present;
  private final Topology older;

  private Relearning(Topology present, Topology older) {
    this.present = present;
    this.older = older;
  }

  /**
   * Returns the map with which a recovered directory goes on from the newest that it has found. Any
   * group may have been founded since that, so none may begin empty without an operator's word.
   */
  public static Topology afterRecovery(Topology newest, List<NodeId> unheard) {
    List<Placement> groups = new ArrayList<>(newest.groups());
    newest
        .dataGroups()
        .filter(group -> newest.splitOf(group).map(newest::isOver).orElse(true))
        .forEach(group -> groups.set(group, groups.get(group).asFounded()));
    Topology map = NodeNumbers.skipping(newest.withGroups(groups));
    for (PlannedSite site : newest.sitesUnderWay()) {
      map = map.with(site.afterRecovery(map.level()));
    }
    // It may have been called off since, and its number used, which the parent's nodes would know.
    for (GroupSplit split : newest.splitsUnderWay()) {
      map = map.with(split.withCopied(List.of()));
    }
    return UnheardNodes.marking(map, unheard);
  }

  /** Whether the present map lacks something of the older one that it could take back. */
  public static boolean isDue(Topology present, Topology older) {
    return !merge(present, older).equals(present);
  }

  /** Leaves out the nodes and groups whose numbers have been given to others since. */
  static Topology merge(Topology present, Topology older) {
    return older.isPublished() && older.directory() == present.directory()
        ? new Relearning(present, older).merge()
        : present;
  }

  private Topology merge() {
    Topology map = older.level() > present.level() ? present.withLevel(older.level()) : present;
    map = NodeNumbers.withThoseOf(withAddedNodes(map), older);
    int shared = Math.min(present.groups().size(), older.groups().size());
    int alike = countGroupsAlike(shared);
    map = withProgress(map, alike);
    map = alike == shared ? withAddedGroups(map) : map;
    return withPlannedSites(withChildrenInKnownSites(map));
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

  private Topology withAddedNodes(Topology map) {
    Topology next = map;
    for (Member member : older.nodes()) {
      if (!NodeNumbers.isUsed(present, member.node())) {
        // One that is leaving would be forgotten before its groups could say that they are there.
        // Nothing may begin to move to the others before then either.
        next = withAdded(next, member.in(member.takesReplicas() ? State.JOINING : State.DRAINING));
      }
    }
    return next;
  }

  /** Of two nodes with one address, the later has replaced the earlier, and has its place. */
  private Topology withAdded(Topology map, Member member) {
    Topology next = UnheardNodes.marking(map.with(member), Set.of(member.node()));
    if (!member.takesReplicas()) {
      return next;
    }
    for (Member old : map.nodes()) {
      if (old.address().overlaps(member.address())
          && old.takesReplicas()
          && old.site().equals(member.site())) {
        return old.node().compareTo(member.node()) > 0
            ? next.with(member.in(State.LEAVING))
            : Editor.passPlaceOn(next.with(old.in(State.LEAVING)), old, member.node());
      }
    }
    int replicas = map.group(0).target().size();
    for (Pool pool : Pool.of(map, member)) {
      next = pool.withRing(next, pool.ring(next, replicas).with(pool.asSeen(member)).names());
    }
    return next;
  }

  /** Counts the groups, from the first on, that both maps have made for the same purpose. */
  private int countGroupsAlike(int shared) {
    List<Long> here = versionsThatMade(present);
    List<Long> there = versionsThatMade(older);
    return IntStream.range(0, shared)
        .filter(group -> !here.get(group).equals(there.get(group)) && !wasOnlyReserved(group))
        .findFirst()
        .orElse(shared);
  }

  /** Whether the number can have passed from a split that was called off to its parent's next. */
  private boolean wasOnlyReserved(int child) {
    GroupSplit here = present.splitOf(child).orElse(null);
    GroupSplit there = older.splitOf(child).orElse(null);
    return here != null
        && there != null
        && here.parent() == there.parent()
        && (!there.isDecided() || (!here.isDecided() && here.version() < there.version()));
  }

  /** No version is used twice, even after a recovery. Those of the first groups are 0. */
  private static List<Long> versionsThatMade(Topology map) {
    List<Long> versions = new ArrayList<>(map.groups().stream().map(_ -> 0L).toList());
    map.splits().forEach(split -> versions.set(split.child(), split.version()));
    map.sites().forEach(site -> versions.set(site.firstGroup(), site.added()));
    return versions;
  }

  /**
   * Takes the decisions to split, and the foundings. Groups report their moves by themselves, but
   * until then a recovery must know that they may be whole on added nodes.
   */
  private Topology withProgress(Topology map, int groupsAlike) {
    Topology next = map;
    List<Placement> groups = new ArrayList<>(map.groups());
    for (GroupSplit split : map.splits()) {
      int child = split.child();
      GroupSplit made = older.splitOf(child).filter(GroupSplit::isDecided).orElse(null);
      if (!split.isDecided() && child < groupsAlike && made != null) {
        next = next.with(made);
        groups.set(child, placementOf(child));
      }
    }
    for (int group = 0; group < groupsAlike; group++) {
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

  private Topology withAddedGroups(Topology map) {
    Topology last = map;
    for (Optional<Topology> next = withNextGroups(map);
        next.isPresent();
        next = withNextGroups(last)) {
      last = next.get();
    }
    // A child may have gone on to a site that was added after it, and that does not fit.
    List<String> sites = last.sites().stream().map(Site::name).toList();
    return last.splits().stream().allMatch(it -> it.site().isEmpty() || sites.contains(it.site()))
        ? last
        : map;
  }

  /** Adds the split or the site that has the map's next number, if there is one and it fits. */
  private Optional<Topology> withNextGroups(Topology map) {
    int number = map.groups().size();
    return older
        .splitOf(number)
        .map(split -> withMoreGroups(map, 1).with(split))
        .or(
            () ->
                older.sites().stream()
                    .filter(site -> site.firstGroup() == number && map.site(site.name()).isEmpty())
                    .filter(site -> hasNodesOf(map, site.name()))
                    .findFirst()
                    .map(site -> withMoreGroups(map, site.groups()).with(site)));
  }

  private Topology withMoreGroups(Topology map, int count) {
    List<Placement> groups = new ArrayList<>(map.groups());
    IntStream.range(0, count).forEach(_ -> groups.add(placementOf(groups.size())));
    return map.withGroups(groups);
  }

  private Placement placementOf(int group) {
    Placement placement = older.group(group);
    if (group >= present.groups().size() && older.splitOf(group).isEmpty()) {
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
            .filter(child -> child >= present.groups().size() || !present.showsFounded(child))
            .filter(child -> rootOf(child) == root)
            .allMatch(child -> nodes.equals(Set.copyOf(older.replicasOf(child))));
  }

  /** Returns the nearest of the group and its ancestors that the present map knows has served. */
  private int rootOf(int group) {
    return Descent.of(older, group).line().reversed().stream()
        .filter(it -> it < present.groups().size() && present.showsFounded(it))
        .findFirst()
        .orElse(group);
  }

  private static long eraOf(Topology map, int group) {
    return map.group(group).assignment().lineup().era();
  }

  /** Groups have given up these sites' zones, and only the map can pass them on or back. */
  private Topology withPlannedSites(Topology map) {
    Topology next = map;
    for (PlannedSite site : older.plannedSites()) {
      boolean isNews =
          map.site(site.name()).isEmpty()
              && map.plannedSites().stream()
                  .noneMatch(it -> it.name().equals(site.name()) && it.version() >= site.version());
      if (isNews
          && hasNodesOf(map, site.name())
          && site.awaited().stream().allMatch(group -> group < map.groups().size())) {
        next = next.with(site.afterRecovery(map.level()));
      }
    }
    return next;
  }

  /** Whether the map has all the nodes that take that site's replicas in the older one. */
  private boolean hasNodesOf(Topology map, String site) {
    List<NodeId> known =
        map.membersOf(site).stream().filter(Member::takesReplicas).map(Member::node).toList();
    return older.membersOf(site).stream()
        .filter(Member::takesReplicas)
        .allMatch(member -> known.contains(member.node()));
  }
}

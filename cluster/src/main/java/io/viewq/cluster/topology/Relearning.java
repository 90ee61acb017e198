package io.viewq.cluster.topology;

import io.viewq.cluster.topology.Member.State;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Gives a recovered directory back what can never be undone, from a map that still has it: the
 * level, added and removed nodes, sites, splits and foundings. {@link Revocations} come back as any
 * are made.
 *
 * <p>Without a recovery, every map has all of that from the maps before it, and this changes none.
 */
public final class Relearning {
  private final Topology present;
  private final Topology older;
  private final ForgottenGroups groups;

  private Relearning(Topology present, Topology older) {
    this.present = present;
    this.older = older;
    this.groups = new ForgottenGroups(present, older);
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
    Topology map = GroupNumbers.skipping(NodeNumbers.skipping(newest.withGroups(groups)));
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
    return !merge(present, older).equals(present)
        || !needlessNodes(present, older).isEmpty()
        || !ForgottenRemovals.of(present, older).isEmpty();
  }

  /**
   * Returns the nodes with which a forgotten site is being added again. The site that has served
   * takes that one's place, so they must leave before the merge.
   */
  static List<NodeId> needlessNodes(Topology present, Topology older) {
    List<Member> again =
        present.sitesUnderWay().stream()
            .filter(
                it -> older.site(it.name()).filter(site -> site.added() < it.version()).isPresent())
            .flatMap(it -> present.membersOf(it.name()).stream())
            .filter(member -> !NodeNumbers.isUsed(older, member.node()))
            .toList();
    if (again.isEmpty()) {
      return List.of();
    }
    Topology without =
        present.withNodes(
            present.nodes().stream()
                .map(it -> again.contains(it) ? it.in(State.LEAVING) : it)
                .toList());
    Topology merged = merge(without, older);
    return again.stream()
        .filter(it -> merged.site(it.site()).isPresent())
        .map(Member::node)
        .toList();
  }

  /**
   * Leaves out the nodes, groups and sites whose numbers or names have been given to others since.
   */
  static Topology merge(Topology present, Topology older) {
    if (!older.isPublished() || older.directory() != present.directory()) {
      return present;
    }
    if (Math.max(present.level(), older.level()) == Program.FIRST_LEVEL) {
      // This level has no gaps, so it would take the nodes in one for removed.
      boolean hasGaps = !older.skippedNumbers().isEmpty() || older.nextGroup() > 0;
      return hasGaps ? present : new Relearning(present, older).merge();
    }
    // They must not count as removed either, since they have yet to hear the present map.
    List<Member> replaced =
        older.sites().stream()
            .filter(
                it -> present.site(it.name()).filter(own -> own.added() != it.added()).isPresent())
            .flatMap(it -> older.membersOf(it.name()).stream())
            .toList();
    return ReplacedSite.noting(
        new Relearning(present, NodeNumbers.without(older, replaced)).merge(), older);
  }

  private Topology merge() {
    Topology map =
        present
            .withLevel(Math.max(present.level(), older.level()))
            .withNextGroup(Math.max(present.nextGroup(), older.nextGroup()));
    map = NodeNumbers.withThoseOf(withAddedNodes(map), older);
    return withPlannedSites(groups.addedTo(map));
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

  /** Groups have given up these sites' zones, and only the map can pass them on or back. */
  private Topology withPlannedSites(Topology map) {
    Topology next = map;
    for (PlannedSite site : older.plannedSites()) {
      boolean isNews =
          map.site(site.name()).isEmpty()
              && map.plannedSites().stream()
                  .noneMatch(it -> it.name().equals(site.name()) && it.version() >= site.version());
      if (isNews
          && groups.hasNodesOf(map, site.name())
          && site.awaited().stream().allMatch(group -> group < map.groups().size())) {
        next = next.with(site.afterRecovery(map.level()));
      }
    }
    return next;
  }
}

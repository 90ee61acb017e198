package io.viewq.cluster.topology;

import io.viewq.cluster.topology.Member.State;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a recovered directory's map the {@link UnknownGrants} of an older one, all or none. Two
 * histories that have both given out zones are never merged: the directory's then stands, and the
 * other can only be discarded.
 */
public final class Adoption {
  private final Topology present;
  private final Topology older;
  private final UnknownGrants unknown;

  public Adoption(Topology present, Topology older) {
    this.present = present;
    // A map that no directory made grants nothing.
    this.older = older.isPublished() && older.directory() == present.directory() ? older : present;
    this.unknown = new UnknownGrants(present, this.older);
  }

  public UnknownGrants unknown() {
    return unknown;
  }

  /** Whether showing the directory the older map would change its own. */
  public boolean isDue() {
    return !adopted().equals(present) || !removedNodes().isEmpty();
  }

  /** Says why nothing can be adopted, if so. */
  public Optional<String> obstacle() {
    if (!unknown.takesZones()) {
      return Optional.empty();
    }
    if (haveBothGivenOutZones()) {
      return Optional.of("the cluster has since added a site or split a group itself");
    }
    List<NodeId> inTheWay = nodesInTheWay();
    return inTheWay.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the names or addresses of its nodes have since gone to %s, which must be removed or replaced first"
                .formatted(inTheWay));
  }

  /** Returns the present map's nodes that are all that keeps the older one's groups out. */
  public List<NodeId> nodesInTheWay() {
    List<Member> needed = older.nodes().stream().filter(unknown::isNeeded).toList();
    return present.nodes().stream()
        .filter(member -> needed.stream().anyMatch(it -> isInTheWayOf(it, member)))
        .filter(_ -> !haveBothGivenOutZones())
        .map(Member::node)
        .toList();
  }

  /**
   * Returns the groups that would give up zones which they may have served since. Their own logs
   * had given those away, so that takes a recovery of theirs. Only an operator can choose between
   * their tasks and the forgotten owner's.
   */
  public List<Integer> secondOwners() {
    IntStream ofSplits =
        unknown.splits().stream()
            .filter(split -> !wasGivenUp(split.child()))
            .mapToInt(split -> rootOf(split.parent()));
    IntStream ofSites =
        present
            .dataGroups()
            .filter(
                group ->
                    unknown
                        .siteNames()
                        .anyMatch(it -> NewSites.mayHaveZonesOf(present, group, it)));
    return IntStream.concat(ofSplits, ofSites)
        .filter(this::isRecoveredSince)
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }

  /** Whether it needs no operator, since it can be done and costs no group a task. */
  public boolean isUncontested() {
    return obstacle().isEmpty() && secondOwners().isEmpty();
  }

  /** Whether the group has been recovered without the nodes that go by the older map. */
  public boolean isRecoveredSince(int group) {
    return present.hasGroup(group)
        && older.hasGroup(group)
        && present.group(group).era() > older.group(group).era();
  }

  /** Whether either map has a recovery of the group that the other lacks. */
  public boolean isInAnotherEra(int group) {
    return present.hasGroup(group)
        && older.hasGroup(group)
        && present.group(group).era() != older.group(group).era();
  }

  /** Returns the groups of both maps for which that node of the older one could yet bring data. */
  public List<Integer> groupsThatMayNeed(NodeId node) {
    boolean mayReturn = adopted().lists(node, older);
    return older.groupsOf(node).stream()
        .filter(group -> mayReturn && group != older.directory())
        .filter(group -> present.hasGroup(group) && isInBoth(group) && !isRecoveredSince(group))
        .toList();
  }

  /**
   * Returns the present map with only what holds whichever history is kept: the level, promotions,
   * and that no further node may get a number of the older one's.
   */
  public Topology undisputedPart() {
    Topology raised = withLevelAndFences();
    return unknown.isEmpty() ? raised : NodeNumbers.reserving(raised, older.lastNumber());
  }

  private Topology withLevelAndFences() {
    return new ForgottenFences(present, older)
        .restoredIn(present.withLevel(Math.max(present.level(), older.level())));
  }

  /** Returns the map that has all that can be adopted. */
  public Topology adopted() {
    if (obstacle().isPresent()) {
      return undisputedPart();
    }
    Topology map = withLevelAndFences();
    for (Member member : unknown.nodes()) {
      // One that is leaving would be forgotten before its groups could say that they are there.
      // Nothing may begin to move to the others before then either.
      boolean wasRemoved = NodeNumbers.isUsed(present, member.node()) && !unknown.isOfASite(member);
      map =
          withNode(
              map,
              member.in(member.takesReplicas() && !wasRemoved ? State.JOINING : State.DRAINING));
    }
    map = withProgress(NodeNumbers.withThoseOf(map, older));
    map = unknown.takesZones() ? withSitesAndSplits(map) : map;
    map = new ForgottenFences(map, older, present).restoredIn(map);
    return unknown.takesZones() ? awaitingSecondOwners(map) : map;
  }

  /** Whether the directory lacks a promotion that it will take back without an operator's word. */
  public boolean bringsBackAPromotion() {
    if (!new ForgottenFences(present, older).isEmpty()) {
      return true;
    } else if (older.directoryEra() == present.directoryEra()
        || unknown.isEmpty()
        || !isUncontested()) {
      return false;
    }
    Topology adopted = adopted();
    return present.sites().stream()
        .anyMatch(it -> !Fences.of(adopted, it.name()).equals(it.fences()));
  }

  /**
   * Returns the nodes that the older map has removed, but for any that have run since the recovery
   * or that the present one cannot do without.
   */
  List<NodeId> removedNodes() {
    List<Member> removed =
        present.nodes().stream()
            .filter(it -> it.unheard() && it.state() != State.LEAVING)
            .filter(it -> NodeNumbers.isRemoved(older, it.node()))
            .toList();
    return removed.stream().filter(it -> canSpare(it.site(), removed)).map(Member::node).toList();
  }

  private boolean canSpare(String site, List<Member> removed) {
    List<Member> left =
        present.membersOf(site).stream()
            .filter(member -> member.state() != State.LEAVING && !removed.contains(member))
            .toList();
    return left.stream().filter(Member::takesReplicas).count() >= present.group(0).target().size()
        || (left.isEmpty() && !site.isEmpty() && present.site(site).isEmpty());
  }

  private boolean haveBothGivenOutZones() {
    return new UnknownGrants(/* present= */ older, /* older= */ present).takesZones()
        || IntStream.range(0, present.groups().size()).anyMatch(this::meansAnotherGroup);
  }

  private boolean isInTheWayOf(Member needed, Member other) {
    return needed.node().equals(other.node())
        ? !needed.isSameAs(other)
        : needed.address().overlaps(other.address()) && !isFromBefore(other);
  }

  /** Whether the older map has that node of the present one too, or once had it. */
  private boolean isFromBefore(Member member) {
    return older
        .find(member.node())
        .map(member::isSameAs)
        .orElseGet(() -> NodeNumbers.isUsed(older, member.node()));
  }

  /** Of two nodes with one address, the later has replaced the earlier, and has its place. */
  private Topology withNode(Topology map, Member member) {
    Topology next = map.with(member.withUnheard(true));
    if (!member.takesReplicas()) {
      return next;
    }
    for (Member other : map.nodes()) {
      if (other.address().overlaps(member.address())
          && other.takesReplicas()
          && other.site().equals(member.site())) {
        return isFromBefore(other)
            ? Editor.passPlaceOn(next.with(other.in(State.LEAVING)), other, member.node())
            : next.with(member.in(State.LEAVING));
      }
    }
    int replicas = map.group(0).target().size();
    for (Pool pool : Pool.of(map, member)) {
      next = pool.withRing(next, pool.ring(next, replicas).with(pool.asSeen(member)).names());
    }
    return next;
  }

  /**
   * Takes the foundings and the eras. Groups report their moves by themselves, but until then a
   * recovery must know that they may be whole on the adopted nodes.
   */
  private Topology withProgress(Topology map) {
    List<NodeId> adopted = unknown.nodes().stream().map(Member::node).toList();
    List<Placement> groups = new ArrayList<>(map.groups());
    for (int group : map.dataGroups().filter(this::isInBoth).toArray()) {
      if (placementOf(group).founded()) {
        groups.set(group, groups.get(group).asFounded());
      }
      EraGrant grant = placementOf(group).grant();
      if (grant != null && grant.era() > groups.get(group).era()) {
        groups.set(group, groups.get(group).withGrant(grant));
      }
      List<NodeId> target = older.group(group).target();
      if (target.stream().anyMatch(adopted::contains)
          && target.stream()
              .allMatch(it -> map.find(it).filter(Member::takesReplicas).isPresent())) {
        groups.set(group, groups.get(group).towards(target));
      }
    }
    return map.withGroups(groups);
  }

  private Topology withSitesAndSplits(Topology map) {
    Topology next = map;
    for (Site site : unknown.sites()) {
      // As in a recovered directory's first map, none of its groups may begin empty.
      List<Placement> groups =
          IntStream.range(site.firstGroup(), site.firstGroup() + site.groups())
              .mapToObj(group -> placementOf(group).asFounded())
              .toList();
      next = GroupNumbers.placing(next, site.firstGroup(), groups).with(site);
    }
    for (GroupSplit split : older.splits()) {
      if (!present.hasGroup(split.child()) || unknown.splits().contains(split)) {
        next =
            GroupNumbers.placing(next, split.child(), List.of(placementOf(split.child())))
                .with(split.withCopied(List.of()).withUnacknowledged(false));
      }
    }
    for (PlannedSite site : unknown.plannedSites()) {
      next = next.with(site.afterRecovery());
    }
    return next;
  }

  /** Otherwise both sides would serve until the second owner has heard, which may take any time. */
  private Topology awaitingSecondOwners(Topology map) {
    if (map.level() < EraGrant.LEVEL) {
      return map; // Only release 0.4.0 recovers a group there, and its maps cannot say this.
    }
    List<Integer> owners = secondOwners();
    List<Placement> groups = new ArrayList<>(map.groups());
    for (int group : unknown.groups().filter(it -> !wasGivenUp(it)).toArray()) {
      Placement adopted = groups.get(group);
      for (int owner : owners) {
        adopted = adopted.outranking(present.group(owner).era());
      }
      groups.set(
          group,
          adopted.withSecondOwners(
              Stream.concat(adopted.secondOwners().stream(), owners.stream()).distinct().toList()));
    }
    return map.withGroups(groups);
  }

  private boolean isInBoth(int group) {
    return older.hasGroup(group) && grantOf(group, present) == grantOf(group, older);
  }

  /** A number that is only reserved may have passed to a later split of the same parent. */
  private boolean meansAnotherGroup(int group) {
    GroupSplit here = present.splitOf(group).orElse(null);
    GroupSplit there = older.splitOf(group).orElse(null);
    boolean wasOnlyReserved =
        here != null
            && there != null
            && here.parent() == there.parent()
            && (!there.isDecided() || (!here.isDecided() && here.version() < there.version()));
    return present.hasGroup(group) && older.hasGroup(group) && !isInBoth(group) && !wasOnlyReserved;
  }

  /** Returns the version that made the group, which is 0 for the first ones. */
  static long grantOf(int group, Topology map) {
    return map.splitOf(group)
        .map(GroupSplit::version)
        .or(() -> map.site(map.namedSiteOf(group)).map(Site::added))
        .orElse(0L);
  }

  private Placement placementOf(int group) {
    Placement placement = older.group(group);
    if (Math.max(present.level(), older.level()) < EraGrant.LEVEL) {
      // A command gives a map without its level if some nodes are too old for that.
      placement = new Placement(placement.assignment(), placement.target(), placement.founded());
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
        && reportedEraOf(present, root) > older.group(root).era()
        && older.splits().stream()
            .map(GroupSplit::child)
            .filter(child -> !hasServedInBoth(child) && rootOf(child) == root)
            .allMatch(child -> nodes.equals(Set.copyOf(older.replicasOf(child))));
  }

  /** Returns the nearest of the group and its ancestors that the present map knows has served. */
  private int rootOf(int group) {
    return SplitLineage.of(older, group).line().reversed().stream()
        .filter(this::hasServedInBoth)
        .findFirst()
        .orElse(group);
  }

  private boolean hasServedInBoth(int group) {
    return present.hasGroup(group) && isInBoth(group) && present.showsFounded(group);
  }

  /** One that has only been granted may never begin. */
  private static long reportedEraOf(Topology map, int group) {
    return map.group(group).assignment().lineup().era();
  }
}

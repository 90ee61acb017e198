package io.viewq.cluster.topology;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NewAddresses;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Member.State;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Works out what a change does to the map. */
public final class Editor {
  /** A more even ring is worth this many times the moves of the one that changes least. */
  private static final double EVENNESS_PRICE = 1.25;

  private final ClusterConfig cluster;
  private final NewSites newSites;

  public Editor(ClusterConfig cluster) {
    this.cluster = cluster;
    this.newSites = new NewSites(cluster);
  }

  /**
   * Returns the map after the change, which is an equal one if that has been made already.
   *
   * @throws ConfigException if the change is mistaken or unsafe
   */
  public Topology apply(Topology map, Proposal proposal) {
    Topology next =
        switch (proposal.change()) {
          case MapChange.Add(var nodes) ->
              adapt(map, each(planSites(map, nodes), nodes, this::add));
          case MapChange.Drain(var nodes) ->
              adapt(map, each(map, nodes, (m, n) -> retire(m, n, State.DRAINING)));
          case MapChange.Remove(var nodes) -> remove(map, nodes);
          case MapChange.Undrain(var nodes) -> adapt(map, each(map, nodes, this::undrain));
          case MapChange.Replace(var node, var address) -> replace(map, node, address);
          case MapChange.ReplaceSite change -> new SiteChanges(cluster, this).replace(map, change);
          case MapChange.RemoveSite change -> new SiteChanges(cluster, this).remove(map, change);
          case MapChange.Rebalance() ->
              each(map, Pool.allOf(map), (m, pool) -> replan(m, pool, Double.POSITIVE_INFINITY));
          case MapChange.Revoke(var tokens) -> revoke(map, tokens);
          case MapChange.Remind(var older) ->
              adopt(map, older, map.level() < MapChange.Adopt.LEVEL);
          case MapChange.Adopt(var older) -> adopt(map, older, /* hasWord= */ true);
          case MapChange.Upgrade(var programs) -> Upgrades.raise(map, programs, proposal.force());
          case MapChange.MoveZones move -> new Splits(cluster).move(map, move, proposal.force());
          case MapChange.Halve halve -> new Splits(cluster).halve(map, halve, proposal.force());
          case MapChange.Copied report -> Splits.record(map, report);
          case MapChange.Forked report -> ForgottenSplits.record(map, report);
          case MapChange.NoRoom report -> Splits.callOff(map, report);
          case MapChange.Yielded(int group, var heirs) ->
              each(map, heirs, (m, heir) -> recordYield(m, group, heir));
          case MapChange.Acknowledge(int child) -> Splits.acknowledge(map, child);
          case MapChange.AddStandby standby -> Standbys.add(map, standby, cluster.replicas());
          case MapChange.RemoveStandby(var site) -> Standbys.remove(map, site);
          case MapChange.SwitchSite change -> new Switches(cluster.replicas()).begin(map, change);
          case MapChange.Promote change -> new Promotions(cluster.replicas()).promote(map, change);
          case MapChange.DiscardOldData word -> Fences.discard(map, word);
          case MapChange.VouchForFence word -> Fences.vouch(map, word);
          case MapChange.Fenced report -> Fences.record(map, report, cluster.replicas());
          case MapChange.Kept report -> Fences.record(map, report);
          case MapChange.Filled report -> Standbys.record(map, report);
          case MapChange.Ask() -> map;
          case MapChange.Reorder report -> reorder(map, report);
          case MapChange.Started(var node) -> start(map, node);
          case MapChange.Moved(int group, Lineup lineup) -> record(map, group, lineup);
          case MapChange.Grant request -> grant(map, request);
          case MapChange.Stalled(int group, long wish) -> callOff(map, group, wish);
          case MapChange.Ceded report -> recordCession(map, report);
        };
    if (!(proposal.change() instanceof MapChange.Remind
        || proposal.change() instanceof MapChange.Adopt)) {
      requireSafe(proposal, map, next);
    }
    next = Standbys.advance(Splits.advance(newSites.advance(next)));
    return new UnfoundedGroups(cluster)
        .replaceLeavingFounders(new Switches(cluster.replicas()).advance(next));
  }

  private void requireSafe(Proposal proposal, Topology map, Topology next) {
    SiteChanges.requireLevel(proposal, map, next);
    SiteChanges.requireNoPromotionPassedOver(proposal, map, next);
    DirectoryRecovery.requireNoNewGroups(map, next);
    new Transitions(proposal, map, next).requireAllowed();
    if (!next.nodes().equals(map.nodes())) {
      requireMajoritiesCanRun(map, next);
    }
    if (!proposal.force() && !(proposal.change() instanceof MapChange.Report)) {
      for (Pool pool : poolsWithOtherRings(map, next)) {
        requireRacksAsSafe(pool, map, next);
      }
      Standbys.requireDirectoryAsSafe(map, next);
    }
  }

  private Topology adopt(Topology map, Topology older, boolean hasWord) {
    MapShape.require(older, cluster);
    Adoption adoption = new Adoption(map, older);
    Topology merged =
        hasWord || adoption.isUncontested() ? adoption.adopted() : adoption.undisputedPart();
    merged = remove(merged, new Adoption(merged, older).removedNodes());
    return older.revoked().isEmpty() ? merged : revoke(merged, older.revoked());
  }

  /** Returns the next version of the map, in which the moves that there is room for have begun. */
  public static Topology publish(Topology edited) {
    return GroupMoves.advance(edited).withVersion(edited.version() + 1);
  }

  static <T> Topology each(Topology map, List<T> items, BiFunction<Topology, T, Topology> edit) {
    Topology next = map;
    for (T item : items) {
      next = edit.apply(next, item);
    }
    return next;
  }

  private Topology planSites(Topology map, List<MapChange.Newcomer> newcomers) {
    List<String> sites = newcomers.stream().distinct().map(MapChange.Newcomer::site).toList();
    return each(
        map, sites, (m, site) -> newSites.plan(m, site, Collections.frequency(sites, site)));
  }

  private Topology recordCession(Topology map, MapChange.Ceded report) {
    return NewSites.rulesOut(map, report)
        ? remove(map, map.membersOf(report.site()).stream().map(Member::node).toList())
        : NewSites.record(map, report);
  }

  private Topology remove(Topology map, List<NodeId> nodes) {
    return adapt(map, each(map, nodes, (m, node) -> retire(m, node, State.LEAVING)));
  }

  private Topology add(Topology map, MapChange.Newcomer newcomer) {
    String rack = newcomer.rack();
    if (map.nodes().stream()
        .anyMatch(
            m ->
                m.takesReplicas()
                    && m.address().equals(newcomer.address())
                    && m.rack().equals(rack)
                    && m.site().equals(newcomer.site()))) {
      return map;
    }
    checkNew(newcomer.address(), map.nodes().stream());
    requireSite(map, newcomer);
    return putOnRings(map, admit(map, newcomer.address(), rack, newcomer.site()));
  }

  private static void requireSite(Topology map, MapChange.Newcomer newcomer) {
    if (newcomer.site().isEmpty() && map.membersOf("").isEmpty()) {
      throw new ConfigException(
          "%s needs a site, like all other nodes: %s"
              .formatted(newcomer.address(), NewSites.describeSites(map)));
    }
  }

  Topology putOnRings(Topology map, Member member) {
    return each(
        map.with(member),
        Pool.of(map, member),
        (m, pool) -> pool.withRing(m, ringOf(m, pool).with(pool.asSeen(member)).names()));
  }

  private Topology replace(Topology map, NodeId node, Address address) {
    if (isReplaced(map, node, address)) {
      return map;
    }
    Member old = map.member(node);
    if (!old.takesReplicas()) {
      throw new ConfigException(
          "%s has no place to pass on, since it is being emptied; add the new node instead"
              .formatted(node));
    }
    // A node that never started may be being replaced because of its address.
    checkNew(
        address, map.nodes().stream().filter(m -> !m.equals(old) || old.state() != State.JOINING));
    Topology without = map.with(old.in(State.LEAVING));
    Member heir = admit(without, address, old.rack(), old.site());
    return passPlaceOn(without.with(heir), old, heir.node());
  }

  /** Gives the heir the old node's place on the rings, and its replicas. */
  static Topology passPlaceOn(Topology map, Member old, NodeId heir) {
    UnaryOperator<List<NodeId>> inherit =
        nodes -> nodes.stream().map(each -> each.equals(old.node()) ? heir : each).toList();
    return each(map, Pool.of(map, old), (m, pool) -> pool.withRing(m, inherit.apply(pool.names(m))))
        .withGroups(map.groups().stream().map(g -> g.towards(inherit.apply(g.target()))).toList());
  }

  private static boolean isReplaced(Topology map, NodeId node, Address address) {
    return map.find(node).filter(old -> old.state() != State.LEAVING).isEmpty()
        && map.nodes().stream()
            .anyMatch(m -> m.address().equals(address) && m.node().compareTo(node) > 0);
  }

  void checkNew(Address address, Stream<Member> peers) {
    NewAddresses.check(
        List.of(address),
        peers.filter(peer -> peer.state() != State.LEAVING).map(Member::address).toList(),
        cluster.protection());
  }

  /**
   * Two nodes at one address cannot run at once. A group that needs the older for its majority
   * could then neither move nor be recovered.
   */
  private static void requireMajoritiesCanRun(Topology before, Topology after) {
    List<NodeId> displaced = after.displaced();
    for (NodeId node : Placement.without(displaced, before.displaced())) {
      for (Placement group : after.groups()) {
        List<NodeId> seats = group.replicas();
        int runnable = Placement.without(seats, displaced).size();
        if (seats.contains(node) && Majority.spare(runnable, seats.size()) < 0) {
          throw new ConfigException(
              (group.target().size() == 1
                      ? "%s has the only copy of its groups, so it must run at %s until they have moved; give the new node another host or port"
                      : "some groups need %s for a majority, since another of their nodes has given up its address, so it must be able to run at %s until the moves are over. If its disk is lost, start it on an empty one, and run 'viewq recover' and 'viewq cluster wait' first")
                  .formatted(node, after.member(node).address()));
        }
      }
    }
  }

  /** A node that is leaving may have the same address: its machine has often been rebuilt. */
  Member admit(Topology map, Address address, String rack, String site) {
    for (Member other : map.nodes()) {
      if (other.state() != State.LEAVING && other.address().overlaps(address)) {
        throw new ConfigException(
            "%s overlaps %s at %s: a node uses its port and the next two"
                .formatted(address, other.node(), other.address()));
      }
    }
    if (rack.isEmpty() != map.nodes().getFirst().rack().isEmpty()) {
      throw new ConfigException(
          rack.isEmpty()
              ? "this cluster has racks, so %s needs one".formatted(address)
              : "this cluster was created without racks, so %s cannot have one".formatted(address));
    }
    if (!rack.isEmpty()) {
      Origin.requireRack(rack);
    }
    if (map.nodes().size() >= ClusterConfig.MAX_NODES) {
      throw new ConfigException(
          "a cluster has at most %d nodes".formatted(ClusterConfig.MAX_NODES));
    }
    return new Member(new NodeId(map.lastNumber() + 1), address, rack, site, State.JOINING);
  }

  Topology retire(Topology map, NodeId node, State state) {
    if (state == State.LEAVING && NodeNumbers.isRemoved(map, node)) {
      return map;
    }
    Member member = map.member(node);
    Topology without = each(map, Pool.of(map, member), (m, pool) -> takeOffRing(m, pool, node));
    if (member.state() == State.LEAVING && state != State.LEAVING) {
      admit(
          map,
          member.address(),
          member.rack(),
          member.site()); // Another node may have its address by now.
    }
    boolean marks =
        map.groups().stream().anyMatch(it -> it.founded() && it.replicas().equals(List.of(node)));
    return without.with((marks ? member.asEmptied() : member).in(state));
  }

  private Topology takeOffRing(Topology map, Pool pool, NodeId node) {
    if (!pool.names(map).contains(node)) {
      return map;
    }
    List<NodeId> ring = Placement.without(pool.names(map), List.of(node));
    if (ring.size() < cluster.replicas()) {
      throw new ConfigException(
          "without %s, %d nodes would be left%s for each group's %d replicas; add a node first, or replace %1$s"
              .formatted(
                  node,
                  ring.size(),
                  pool.isShared() ? "" : " in site " + pool.site(),
                  cluster.replicas()));
    }
    return pool.withRing(map, ring);
  }

  private Topology undrain(Topology map, NodeId node) {
    Member member = map.member(node);
    if (member.takesReplicas()) {
      return map;
    }
    String site = member.site();
    if (!site.isEmpty() && map.site(site).isEmpty() && map.plannedSite(site).isEmpty()) {
      throw new ConfigException(
          "the site of %s, %s, has been called off; add it anew".formatted(node, site));
    }
    admit(map.with(member.in(State.LEAVING)), member.address(), member.rack(), member.site());
    return putOnRings(map, member.in(State.JOINING));
  }

  private static Topology start(Topology map, NodeId node) {
    return map.find(node)
        .map(member -> member.state() == State.JOINING ? member.in(State.ACTIVE) : member)
        .map(member -> map.with(member.withUnheard(false)))
        .orElse(map);
  }

  private static Topology grant(Topology map, MapChange.Grant request) {
    if (Fences.isOfOldSide(map, request.group(), request.replaces())) {
      throw new ConfigException("the group has been promoted elsewhere");
    }
    return edit(map, request.group(), group -> EraGrant.record(group, map.level(), request));
  }

  private static Topology record(Topology map, int group, Lineup lineup) {
    return edit(
        map,
        group,
        placement ->
            UnfoundedGroups.isByFormerFounders(placement, lineup)
                    || Fences.isOfOldSide(map, group, lineup.era())
                ? placement
                : placement.recording(lineup));
  }

  /**
   * The group gets no further turn until it has taken that up, which shows that it serves again.
   */
  private static Topology callOff(Topology map, int group, long wish) {
    return edit(
        map,
        group,
        placement ->
            placement.assignment().wish().version() == wish && !placement.arriving().isEmpty()
                ? placement.calledOff()
                : placement);
  }

  private static Topology recordYield(Topology map, int group, int heir) {
    return edit(
        map, heir, it -> it.withSecondOwners(Placement.without(it.secondOwners(), List.of(group))));
  }

  private static Topology reorder(Topology map, MapChange.Reorder report) {
    List<Integer> firstSequences =
        map.dataGroups()
            .filter(group -> report.order().indexOf(map.group(group).target().getFirst()) == 0)
            .boxed()
            .toList();
    return edit(
        map,
        report.group(),
        placement ->
            placement.hasArrived()
                    && placement.assignment().wish().version() == report.wish()
                    && !map.isSplitting(report.group())
                    && firstSequences.equals(report.firstSequences())
                    && sorted(report.order()).equals(sorted(placement.target()))
                ? placement.towards(report.order())
                : placement);
  }

  private static List<NodeId> sorted(List<NodeId> nodes) {
    return nodes.stream().sorted().toList();
  }

  private static Topology edit(Topology map, int group, UnaryOperator<Placement> edit) {
    if (!map.hasGroup(group)) {
      throw new ConfigException("the cluster has no group " + group);
    }
    List<Placement> groups = new ArrayList<>(map.groups());
    groups.set(group, edit.apply(map.group(group)));
    return map.withGroups(groups);
  }

  private Topology revoke(Topology map, List<String> tokens) {
    if (!cluster.isSecure()) {
      throw new ConfigException("this cluster has no tokens");
    }
    return map.withRevoked(Revocations.adding(map, tokens));
  }

  Topology adapt(Topology before, Topology edited) {
    List<Pool> pools = poolsWithOtherRings(before, edited);
    for (Pool pool : pools) {
      if (pool.names(before).isEmpty() && pool.names(edited).size() < cluster.replicas()) {
        throw new ConfigException(
            "the site %s has been removed, and needs %d nodes at once to come back"
                .formatted(pool.site(), cluster.replicas()));
      }
    }
    return each(edited, pools, this::replanSmoothed);
  }

  Topology replanShared(Topology map) {
    return replanSmoothed(map, Pool.SHARED);
  }

  private Topology replanSmoothed(Topology map, Pool pool) {
    return replan(pool.withRing(map, ringOf(map, pool).smoothed().names()), pool, EVENNESS_PRICE);
  }

  private static List<Pool> poolsWithOtherRings(Topology before, Topology after) {
    return Pool.allOf(after).stream()
        .filter(pool -> pool.isShared() || before.site(pool.site()).isPresent())
        .filter(pool -> !pool.names(after).equals(pool.names(before)))
        .toList();
  }

  /**
   * Plans on the pool's ring, or on a more even one if that takes so many times the moves at most.
   */
  private Topology replan(Topology map, Pool pool, double price) {
    if (pool.groups(map).isEmpty()) {
      return map; // Its site serves elsewhere.
    }
    NodeRing ring = ringOf(map, pool);
    Planner asItIs = new Planner(ring, pool.groups(map), pool.isShared());
    Topology cheap = pool.withGroups(map, asItIs.plan());
    Planner reordered = new Planner(ring.interleaved(), pool.groups(map), pool.isShared());
    if (reordered.unevenness() >= asItIs.unevenness()) {
      return cheap;
    }
    Topology even =
        pool.withGroups(pool.withRing(map, ring.interleaved().names()), reordered.plan());
    return pool.movesLeft(even) / price <= pool.movesLeft(cheap) ? even : cheap;
  }

  private void requireRacksAsSafe(Pool pool, Topology before, Topology after) {
    if (ringOf(before, pool).outlivesARack() && !ringOf(after, pool).outlivesARack()) {
      throw new ConfigException(
          "one %s would then hold a majority of some groups, which would stop if it failed; add nodes in other %1$ss first, or force the change"
              .formatted(pool.isShared() && after.membersOf("").isEmpty() ? "site" : "rack"));
    }
  }

  private NodeRing ringOf(Topology map, Pool pool) {
    return pool.ring(map, cluster.replicas());
  }
}

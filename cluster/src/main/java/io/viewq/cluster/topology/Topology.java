package io.viewq.cluster.topology;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.PastSplit;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.Zones;
import io.viewq.state.levels.Program;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the cluster's map.
 *
 * @param version 1 as a first node's configuration implies it. It is 0, with no groups, at a node
 *     that has been added and has not yet heard from the cluster
 * @param nodes in ascending order
 * @param lastNumber the highest that a node has ever had, or that is reserved
 * @param skippedNumbers see {@link NodeNumbers}
 * @param ring the nodes that take replicas of the shared groups, in the order that {@link NodeRing}
 *     explains
 * @param groups by number: the shared ones, then the directory, which keeps this map, then each
 *     site's, and those that splits have made. Some numbers may have no group
 * @param nextGroup at level 2, no new group gets a lower number: see {@link DirectoryRecovery}
 * @param sites in the order of their groups
 * @param plannedSites those that have been added, and have no groups
 * @param splits in the order of their children
 * @param revoked the ids of the tokens that are no longer accepted, in ascending order
 * @param level see {@link Program}. The first is not written, since earlier releases refuse the
 *     field
 */
public record Topology(
    long version,
    List<Member> nodes,
    int lastNumber,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeNumbers.Gap> skippedNumbers,
    List<NodeId> ring,
    List<Placement> groups,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) int nextGroup,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Site> sites,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<PlannedSite> plannedSites,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<GroupSplit> splits,
    List<String> revoked,
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = FirstLevel.class)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        int level) {
  /** Jackson leaves out a value that its filter equals. */
  static final class FirstLevel {
    @Override
    public boolean equals(@Nullable Object value) {
      return value instanceof Integer level && level == Program.FIRST_LEVEL;
    }

    @Override
    public int hashCode() {
      return Program.FIRST_LEVEL;
    }
  }

  public Topology {
    level = Math.max(level, Program.FIRST_LEVEL);
    nodes = nodes.stream().sorted(comparing(Member::node)).toList();
    skippedNumbers = List.copyOf(skippedNumbers);
    ring = List.copyOf(ring);
    groups = List.copyOf(groups);
    sites = List.copyOf(sites);
    plannedSites = List.copyOf(plannedSites);
    splits = List.copyOf(splits);
    revoked = revoked.stream().distinct().sorted().toList();
  }

  /** Makes a map that has no sites. */
  public Topology(
      long version,
      List<Member> nodes,
      int lastNumber,
      List<NodeId> ring,
      List<Placement> groups,
      List<String> revoked) {
    this(
        version,
        nodes,
        lastNumber,
        List.of(),
        ring,
        groups,
        /* nextGroup= */ 0,
        List.of(),
        List.of(),
        List.of(),
        revoked,
        Program.FIRST_LEVEL);
  }

  /** Returns the map that a node's configuration amounts to. Stored data depends on this. */
  public static Topology of(ClusterConfig cluster) {
    List<Member> nodes = new ArrayList<>();
    for (NodeId node : cluster.names()) {
      String site = cluster.firstSites().of(node);
      nodes.add(
          new Member(
              node, cluster.addressOf(node), cluster.rackOf(node), site, Member.State.ACTIVE));
    }
    int lastNumber = Collections.max(cluster.names()).number();
    if (!(cluster.origin() instanceof Origin.Founding founding)) {
      return new Topology(0, nodes, lastNumber, List.of(), List.of(), List.of());
    }
    NodeRing shared =
        new NodeRing(
                nodes.stream()
                    .filter(Pool.takesSharedGroupsAmong(nodes))
                    .map(Pool.SHARED::asSeen)
                    .toList(),
                cluster.replicas())
            .interleaved();
    SortedMap<Integer, List<Placement>> byFirstNumber = new TreeMap<>();
    byFirstNumber.put(0, Planner.found(shared, cluster.groups(), /* endsWithDirectory= */ true));
    Map<String, NodeRing> rings = new TreeMap<>();
    List<Site> sites = new ArrayList<>();
    PastGroups past = cluster.pastGroups();
    past.sitesByFirstGroup(
            cluster.firstSites().sizes().keySet(), cluster.directory(), cluster.siteGroups())
        .forEach(
            (first, name) -> {
              List<Member> own =
                  nodes.stream().filter(member -> member.site().equals(name)).toList();
              NodeRing ring =
                  own.isEmpty() ? shared : new NodeRing(own, cluster.replicas()).interleaved();
              rings.put(name, ring);
              List<NodeId> names = own.isEmpty() ? List.of() : ring.names();
              sites.add(new Site(name, first, cluster.siteGroups(), names, 0, Map.of()));
              byFirstNumber.put(
                  first, Planner.found(ring, cluster.siteGroups(), /* endsWithDirectory= */ false));
            });
    for (PastSplit split : past.splits()) {
      List<List<NodeId>> windows = rings.getOrDefault(split.site(), shared).windows();
      byFirstNumber.put(
          split.child(), List.of(Placement.at(windows.get(split.child() % windows.size()))));
    }
    past.skippedGroups().forEach(number -> byFirstNumber.put(number, List.of(Placement.VACANT)));
    return new Topology(
        1,
        nodes,
        lastNumber,
        List.of(),
        shared.names(),
        byFirstNumber.values().stream().flatMap(List::stream).toList(),
        /* nextGroup= */ 0,
        sites,
        List.of(),
        past.splits().stream().map(GroupSplit::restored).toList(),
        List.of(),
        founding.level());
  }

  /** Returns the directory's number, or -1 if the map has not been heard yet. */
  public int directory() {
    int end = sites.isEmpty() ? groups.size() : sites.getFirst().firstGroup();
    int last = (splits.isEmpty() ? end : Math.min(end, splits.getFirst().child())) - 1;
    return isSkipped(last) ? groups.indexOf(Placement.VACANT) - 1 : last;
  }

  /** Returns the era of the directory's last recovery, or 0. Maps of one era are of one history. */
  public long directoryEra() {
    return isPublished() && !groups.isEmpty() ? group(directory()).assignment().lineup().era() : 0;
  }

  /** Whether that number has been given to a group, or reserved for one. */
  public boolean hasGroup(int number) {
    return number >= 0 && number < groups.size() && !isSkipped(number);
  }

  /** Returns the numbers that no group has, though one has a higher number. */
  public List<Integer> skippedGroups() {
    return IntStream.range(0, groups.size()).filter(this::isSkipped).boxed().toList();
  }

  private boolean isSkipped(int number) {
    return number >= 0 && number < groups.size() && group(number).isVacant();
  }

  /** Returns the numbers of the groups that have zones, in ascending order. */
  public IntStream dataGroups() {
    return numbersInUse().filter(number -> number != directory());
  }

  /** Leaves out those that are only reserved for a split. */
  private IntStream numbersInUse() {
    List<Integer> reserved =
        splits.stream().filter(split -> !split.isDecided()).map(GroupSplit::child).toList();
    return IntStream.range(0, groups.size())
        .filter(number -> hasGroup(number) && !reserved.contains(number));
  }

  /** Builds the table of a map that has been heard. {@link KnownZones} keeps one. */
  public ZoneTable zones() {
    Map<String, ZoneTable.Range> ranges = new LinkedHashMap<>();
    sites.forEach(
        it ->
            ranges.put(
                it.name(), new ZoneTable.Range(it.firstGroup(), it.groups(), it.isRemoved())));
    List<ZoneTable.Child> children =
        decidedSplits().stream()
            .map(
                it ->
                    new ZoneTable.Child(
                        it.child(), it.parent(), it.choice(), it.site(), isOver(it)))
            .toList();
    return new ZoneTable(directory(), ranges, keptZones(), children);
  }

  /** Returns the split that makes that group, if one does. */
  public Optional<GroupSplit> splitOf(int child) {
    return splits.stream().filter(split -> split.child() == child).findFirst();
  }

  public List<GroupSplit> decidedSplits() {
    return splits.stream().filter(GroupSplit::isDecided).toList();
  }

  /** Whether the child is known to have its zones. */
  public boolean isOver(GroupSplit split) {
    return split.isRestored() || group(split.child()).founded();
  }

  public List<GroupSplit> splitsUnderWay() {
    return splits.stream().filter(split -> !split.isCalledOff() && !isOver(split)).toList();
  }

  /** Whether the group is the parent or the child of one of the {@link #splitsUnderWay}. */
  public boolean isSplitting(int group) {
    return splitsUnderWay().stream().anyMatch(it -> it.parent() == group || it.child() == group);
  }

  /** Returns the group of each zone that is not in the site that its name belongs to. */
  public Map<String, Integer> keptZones() {
    Map<String, Integer> kept = new TreeMap<>();
    sites.forEach(site -> kept.putAll(keptZonesOf(site)));
    return kept;
  }

  /** Leaves out those that a site with a longer name has come for since. Its own list decides. */
  public Map<String, Integer> keptZonesOf(Site site) {
    Map<String, Integer> kept = new TreeMap<>(site.keptZones());
    kept.keySet()
        .removeIf(
            zone ->
                !site.name()
                    .equals(
                        Zones.ofLongestSite(
                            zone, name -> site(name).map(Site::name).orElse(null))));
    return kept;
  }

  public Optional<Site> site(String name) {
    return sites.stream().filter(site -> site.name().equals(name)).findFirst();
  }

  /** Returns the sites that have not been removed. */
  public List<Site> openSites() {
    return sites.stream().filter(site -> !site.isRemoved()).toList();
  }

  /** Returns the site that the group works for, which is empty if it lives as a shared one. */
  public String siteOf(int group) {
    String named = namedSiteOf(group);
    return site(named).filter(Site::isRemoved).isPresent() ? "" : named;
  }

  /** Returns the site on whose nodes the group is to live, which is empty for a shared one. */
  public String placeOf(int group) {
    return Pool.hosting(this, namedSiteOf(group)).site();
  }

  /** Returns the site that the group was made for or moved to, also if that has been removed. */
  public String namedSiteOf(int group) {
    return splitOf(group)
        .map(GroupSplit::site)
        .or(
            () ->
                sites.reversed().stream()
                    .filter(site -> site.firstGroup() <= group)
                    .map(Site::name)
                    .findFirst())
        .orElse("");
  }

  /** Returns the planned sites that have not been called off. */
  public List<PlannedSite> sitesUnderWay() {
    return plannedSites.stream().filter(site -> !site.calledOff()).toList();
  }

  /** Returns one of the {@link #sitesUnderWay}. */
  public Optional<PlannedSite> plannedSite(String name) {
    return sitesUnderWay().stream().filter(site -> site.name().equals(name)).findFirst();
  }

  /** Returns the site's nodes that are not leaving. */
  public List<NodeId> stayingAt(String site) {
    return membersOf(site).stream()
        .filter(member -> member.state() != Member.State.LEAVING)
        .map(Member::node)
        .toList();
  }

  List<Member> membersOf(String site) {
    return nodes.stream().filter(member -> member.site().equals(site)).toList();
  }

  /** Whether the directory made this version, as against a node's configuration implying it. */
  public boolean isPublished() {
    return isPublished(version);
  }

  /** The same, for a map of which only the version is known. */
  public static boolean isPublished(long version) {
    return version > 1;
  }

  /** Whether the group is known to have served. The directory has, if it made this version. */
  public boolean showsFounded(int group) {
    return group == directory() ? isPublished() : group(group).founded();
  }

  public Optional<Member> find(NodeId node) {
    // Two maps are compared node by node, which a scan would make quadratic.
    int low = 0;
    int high = nodes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (nodes.get(middle).node().compareTo(node) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < nodes.size() && nodes.get(low).node().equals(node)
        ? Optional.of(nodes.get(low))
        : Optional.empty();
  }

  /** Whether it has the node that the other map means by that name. */
  public boolean lists(NodeId node, Topology other) {
    return other.find(node).flatMap(meant -> find(node).filter(meant::isSameAs)).isPresent();
  }

  /** Returns the group's replicas, or none if this map does not have the group. */
  public List<NodeId> replicasOf(int group) {
    return hasGroup(group) ? group(group).replicas() : List.of();
  }

  public List<NodeId> directoryReplicas() {
    return replicasOf(directory());
  }

  public Placement group(int number) {
    return groups.get(number);
  }

  /** Returns the groups, the directory included, of which the node has or is getting a replica. */
  public List<Integer> groupsOf(NodeId node) {
    return numbersInUse().filter(number -> group(number).assignment().names(node)).boxed().toList();
  }

  /** Returns the data groups in which the node has a seat that it is not giving up. */
  public List<Integer> dataGroupsSeating(NodeId node) {
    return dataGroups()
        .filter(
            number ->
                group(number).replicas().contains(node) && group(number).wish().contains(node))
        .boxed()
        .toList();
  }

  /** Returns the other nodes with which the node shares a group, in ascending order. */
  public List<NodeId> neighboursOf(NodeId node) {
    return groupsOf(node).stream()
        .flatMap(number -> group(number).assignment().nodes().stream())
        .filter(other -> !other.equals(node))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the leaving nodes that cannot run, since one that stays has their address. */
  public List<NodeId> displaced() {
    return nodes.stream()
        .filter(member -> member.state() == Member.State.LEAVING)
        .filter(
            leaver ->
                nodes.stream()
                    .filter(other -> other.state() != Member.State.LEAVING)
                    .anyMatch(other -> other.address().overlaps(leaver.address())))
        .map(Member::node)
        .toList();
  }

  public int movesLeft() {
    return groups.stream().mapToInt(Placement::movesLeft).sum();
  }

  /** Whether any group has ever been asked to leave the place that the first nodes gave it. */
  public boolean hasMoved() {
    return groups.stream().anyMatch(Placement::hasSetOut);
  }

  /** Whether the first nodes' configuration would mislead about where groups or zones are. */
  public boolean differsFromFirst() {
    return hasMoved()
        || !plannedSites.isEmpty()
        || !splits.isEmpty()
        || sites.stream().anyMatch(it -> it.added() > 0 || it.isRemoved());
  }

  /** Returns the sites that have been added, and whose groups have not all been founded. */
  public List<String> unfinishedSites() {
    Stream<Site> unfounded =
        sites.stream()
            .filter(site -> site.added() > 0)
            .filter(
                site ->
                    !groups.subList(site.firstGroup(), site.firstGroup() + site.groups()).stream()
                        .allMatch(Placement::founded));
    return Stream.concat(unfounded.map(Site::name), sitesUnderWay().stream().map(PlannedSite::name))
        .toList();
  }

  /** Whether every group is where it should be. */
  public boolean isSettled() {
    return groups.stream().allMatch(Placement::hasArrived)
        && unfinishedSites().isEmpty()
        && splitsUnderWay().isEmpty()
        && Standbys.areSettled(this);
  }

  /** Whether, once all moves are over, every group keeps a majority when a whole rack fails. */
  public boolean outlivesARack(int replicas) {
    return Pool.allOf(this).stream()
        .filter(pool -> openSites().isEmpty() || !pool.isShared())
        .allMatch(pool -> pool.ring(this, replicas).outlivesARack());
  }

  /** Whether the shared groups and the directory keep a majority when a whole site fails. */
  public boolean outlivesASite(int replicas) {
    return !openSites().isEmpty() && Pool.SHARED.ring(this, replicas).outlivesARack();
  }

  public Topology withLevel(int newLevel) {
    return new Topology(
        version,
        nodes,
        lastNumber,
        skippedNumbers,
        ring,
        groups,
        nextGroup,
        sites,
        plannedSites,
        splits,
        revoked,
        newLevel);
  }

  public Topology withVersion(long newVersion) {
    return new Topology(
        newVersion,
        nodes,
        lastNumber,
        skippedNumbers,
        ring,
        groups,
        nextGroup,
        sites,
        plannedSites,
        splits,
        revoked,
        level);
  }

  /** Returns it as a node keeps it that has no place in it, though another may have its name. */
  public Topology without(NodeId node) {
    return withNodes(nodes.stream().filter(member -> !member.node().equals(node)).toList());
  }

  Topology withNodes(List<Member> newNodes) {
    int highest = newNodes.stream().mapToInt(member -> member.node().number()).max().orElse(0);
    return new Topology(
        version,
        newNodes,
        Math.max(lastNumber, highest),
        skippedNumbers,
        ring,
        groups,
        nextGroup,
        sites,
        plannedSites,
        splits,
        revoked,
        level);
  }

  Topology withNumbers(int last, List<NodeNumbers.Gap> skipped) {
    return new Topology(
        version,
        nodes,
        last,
        skipped,
        ring,
        groups,
        nextGroup,
        sites,
        plannedSites,
        splits,
        revoked,
        level);
  }

  Topology withNextGroup(int number) {
    return new Topology(
        version,
        nodes,
        lastNumber,
        skippedNumbers,
        ring,
        groups,
        number,
        sites,
        plannedSites,
        splits,
        revoked,
        level);
  }

  /** Adds the member, or replaces the one of that name. */
  Topology with(Member member) {
    Stream<Member> others = nodes.stream().filter(other -> !other.node().equals(member.node()));
    return withNodes(Stream.concat(others, Stream.of(member)).toList());
  }

  Topology withRing(List<NodeId> newRing) {
    return new Topology(
        version,
        nodes,
        lastNumber,
        skippedNumbers,
        newRing,
        groups,
        nextGroup,
        sites,
        plannedSites,
        splits,
        revoked,
        level);
  }

  public Topology withGroups(List<Placement> newGroups) {
    return new Topology(
        version,
        nodes,
        lastNumber,
        skippedNumbers,
        ring,
        newGroups,
        nextGroup,
        sites,
        plannedSites,
        splits,
        revoked,
        level);
  }

  /** Adds the site, or replaces the one of that name. It is no longer planned. */
  Topology with(Site site) {
    List<Site> all = new ArrayList<>(sites);
    site(site.name()).ifPresentOrElse(old -> all.set(all.indexOf(old), site), () -> all.add(site));
    all.sort(comparingInt(Site::firstGroup));
    return new Topology(
        version,
        nodes,
        lastNumber,
        skippedNumbers,
        ring,
        groups,
        nextGroup,
        all,
        plannedBut(site.name()).toList(),
        splits,
        revoked,
        level);
  }

  /** Adds the planned site, or replaces the one of that name. */
  Topology with(PlannedSite site) {
    List<PlannedSite> all = Stream.concat(plannedBut(site.name()), Stream.of(site)).toList();
    return new Topology(
        version,
        nodes,
        lastNumber,
        skippedNumbers,
        ring,
        groups,
        nextGroup,
        sites,
        all,
        splits,
        revoked,
        level);
  }

  /** Adds the split, or replaces the one with that child. */
  Topology with(GroupSplit split) {
    List<GroupSplit> next = new ArrayList<>(splits);
    splitOf(split.child())
        .ifPresentOrElse(old -> next.set(next.indexOf(old), split), () -> next.add(split));
    next.sort(comparingInt(GroupSplit::child));
    return new Topology(
        version,
        nodes,
        lastNumber,
        skippedNumbers,
        ring,
        groups,
        nextGroup,
        sites,
        plannedSites,
        next,
        revoked,
        level);
  }

  private Stream<PlannedSite> plannedBut(String name) {
    return plannedSites.stream().filter(site -> !site.name().equals(name));
  }

  public Topology withRevoked(List<String> ids) {
    return new Topology(
        version,
        nodes,
        lastNumber,
        skippedNumbers,
        ring,
        groups,
        nextGroup,
        sites,
        plannedSites,
        splits,
        ids,
        level);
  }

  Member member(NodeId node) {
    return find(node).orElseThrow(() -> new ConfigException("the cluster has no node " + node));
  }
}

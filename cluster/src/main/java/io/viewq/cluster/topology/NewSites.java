package io.viewq.cluster.topology;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.FirstSites;
import io.viewq.protocol.Zones;
import io.viewq.state.zones.ZoneHandover;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The steps by which a running cluster gains a site. The site is first only <em>planned</em>, and
 * each group that may own one of its zones logs a {@link ZoneHandover}. It gets its groups once all
 * have reported theirs and its nodes have started. So a zone has no new owner before the old one
 * has let go, and until then the site can be called off.
 */
record NewSites(ClusterConfig cluster) {
  /** Every node and client gets them with each version of the map. */
  static final int MAX_KEPT_ZONES = 10_000;

  /** Plans the site of that name, unless the map has it. That many nodes come with it. */
  Topology plan(Topology map, String name, long nodes) {
    if (name.isEmpty() || map.site(name).isPresent() || map.plannedSite(name).isPresent()) {
      return map;
    }
    FirstSites.requireName(name);
    if (nodes < cluster.replicas()) {
      throw new ConfigException(
          "%s would be a new site, which needs %d nodes at once, one for each replica of its groups. Give more, or check its spelling: %s"
              .formatted(name, cluster.replicas(), describeSites(map)));
    }
    List<PlannedSite> others = map.sitesUnderWay();
    for (PlannedSite other : others) {
      if (Zones.isWithin(name, other.name()) || Zones.isWithin(other.name(), name)) {
        throw new ConfigException(
            "%s shares zones with %s, which is still being added. Start that site's nodes, and run 'viewq cluster wait' first"
                .formatted(name, other.name()));
      }
    }
    if (GroupNumbers.next(map) - 1 + (others.size() + 1L) * cluster.groupsOfASite()
        > ClusterConfig.MAX_GROUPS) {
      throw new ConfigException(
          "a site needs %d groups, and a cluster has at most %d in all"
              .formatted(cluster.groupsOfASite(), ClusterConfig.MAX_GROUPS));
    }
    List<Integer> owners =
        map.dataGroups().filter(group -> mayHaveZonesOf(map, group, name)).boxed().toList();
    for (int owner : owners) {
      if (map.isSplitting(owner)) {
        throw new ConfigException(
            "group %d, which may have zones of %s, is being split; run 'viewq cluster wait' first"
                .formatted(owner, name));
      }
    }
    return map.with(new PlannedSite(name, map.version() + 1, /* calledOff= */ false, owners));
  }

  static boolean mayHaveZonesOf(Topology map, int group, String site) {
    return Zones.isWithin(site, map.namedSiteOf(SplitLineage.of(map, group).line().getFirst()));
  }

  /** Whether the report says that a planned site cannot be made, since too many zones must stay. */
  static boolean rulesOut(Topology map, MapChange.Ceded report) {
    int kept =
        Stream.concat(
                map.sites().stream().map(Site::keptZones),
                map.plannedSites().stream().map(PlannedSite::keptZones))
            .mapToInt(Map::size)
            .sum();
    return isAwaited(map, report)
        && (report.cession().state() == ZoneHandover.State.DECLINED
            || kept + report.cession().kept().size() > MAX_KEPT_ZONES);
  }

  /** Notes which zones a group keeps. A restored cluster's groups say so of its first sites. */
  static Topology record(Topology map, MapChange.Ceded report) {
    if (isAwaited(map, report)) {
      PlannedSite site = map.plannedSite(report.site()).orElseThrow();
      return map.with(
          new PlannedSite(
              site.name(),
              site.version(),
              /* calledOff= */ false,
              site.awaited().stream().filter(group -> group != report.group()).toList(),
              adding(site.keptZones(), report),
              Math.max(site.lastNumber(), report.lastNumber()),
              site.mayHaveServed()));
    }
    return map.site(report.site())
        .filter(site -> site.added() == 0 && report.cession().version() == 0)
        .map(
            site ->
                RestoredKeptZones.isOfSitesOwnGroup(map, report)
                    ? RestoredKeptZones.record(map, site, report.cession().kept())
                    : map.with(site.keeping(adding(site.keptZones(), report))))
        .orElse(map);
  }

  /**
   * Gives each planned site its groups if it is time, or calls it off if its nodes are leaving.
   *
   * @throws ConfigException if one is left with some nodes, but too few
   */
  Topology advance(Topology map) {
    Topology next = map;
    for (PlannedSite site : map.sitesUnderWay()) {
      next = advance(next, site);
    }
    return next;
  }

  static String describeSites(Topology map) {
    String names =
        Stream.concat(
                map.openSites().stream().map(Site::name),
                map.sitesUnderWay().stream().map(PlannedSite::name))
            .collect(Collectors.joining(", "));
    return names.isEmpty() ? "the cluster has no site yet" : "the cluster has " + names;
  }

  private Topology advance(Topology map, PlannedSite site) {
    List<Member> members = map.membersOf(site.name());
    if (members.stream().allMatch(member -> member.state() == Member.State.LEAVING)) {
      return map.with(
          new PlannedSite(site.name(), map.version() + 1, /* calledOff= */ true, List.of()));
    }
    List<Member> hosts = members.stream().filter(Member::takesReplicas).toList();
    if (hosts.size() < cluster.replicas()) {
      throw new ConfigException(
          "%d nodes would be left in the new site %s for each group's %d replicas; replace a node instead, or remove all of them to call the site off"
              .formatted(hosts.size(), site.name(), cluster.replicas()));
    }
    // An unheard node may know that the site has long had its groups.
    boolean haveStarted =
        hosts.stream().allMatch(host -> host.state() == Member.State.ACTIVE && !host.unheard());
    return haveStarted && site.awaited().isEmpty() ? open(map, site, hosts) : map;
  }

  private Topology open(Topology map, PlannedSite site, List<Member> hosts) {
    NodeRing ring = new NodeRing(hosts, cluster.replicas()).interleaved();
    int count = cluster.groupsOfASite();
    List<Placement> groups =
        Planner.found(ring, count, /* endsWithDirectory= */ false).stream()
            .map(group -> site.mayHaveServed() ? group.asFounded() : group)
            .toList();
    // Disks that return must find its groups under the numbers that they had.
    int first = site.mayHaveServed() ? map.groups().size() : GroupNumbers.next(map);
    return GroupNumbers.placing(map, first, groups)
        .with(
            new Site(
                site.name(),
                first,
                count,
                ring.names(),
                site.version(),
                site.keptZones(),
                site.lastNumber(),
                /* learnedBack= */ 0,
                null,
                /* servesAt= */ "",
                null,
                List.of()));
  }

  private static boolean isAwaited(Topology map, MapChange.Ceded report) {
    return map.plannedSite(report.site())
        .filter(site -> site.version() == report.cession().version())
        .filter(site -> site.awaited().contains(report.group()))
        .isPresent();
  }

  private static Map<String, Integer> adding(
      Map<String, Integer> keptZones, MapChange.Ceded report) {
    Map<String, Integer> all = new HashMap<>(keptZones);
    report.cession().kept().forEach(zone -> all.put(zone, report.group()));
    return all;
  }
}

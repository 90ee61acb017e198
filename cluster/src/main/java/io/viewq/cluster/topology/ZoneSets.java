package io.viewq.cluster.topology;

import io.viewq.protocol.Zones;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneHandover.State;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads from a map which zones one of its data groups is to own. */
public final class ZoneSets {
  private ZoneSets() {}

  /**
   * Returns those with which the group was founded. Every map that has the group gives the same,
   * since a replica that replays the log from its start must begin as the first ones did. Even a
   * split's child has such replicas, if a recovery has started it empty.
   */
  public static ZoneSet first(Topology map, int group) {
    SplitLineage descent = SplitLineage.of(map, group);
    List<GroupSplit> inherited = descent.inherited();
    return withSplits(
        founded(map, descent.line().getFirst()),
        descent,
        descent.decided().stream()
            .filter(it -> it.isRestored() || inherited.contains(it))
            .toList());
  }

  /** Returns where the group's positions begin, so that those of a zone that passes to it rise. */
  public static long firstPosition(Topology map, int group) {
    return group == map.directory()
        ? 1
        : homeOf(map, SplitLineage.of(map, group).line().getFirst()).lastNumber() + 1;
  }

  /** See {@link io.viewq.state.zones.ZoneSource#historyName}. */
  public static long historyName(Topology map, int group) {
    return map.hasGroup(group) ? DirectoryRecovery.historyOf(Adoption.grantOf(group, map)) : 0;
  }

  private static ZoneSet founded(Topology map, int group) {
    Site home = homeOf(map, group);
    Map<String, ZoneHandover> cessions = new HashMap<>();
    home.innerSitesAtFounding(map)
        .forEach((site, version) -> cessions.put(site, new ZoneHandover(version, State.MADE)));
    return of(home, group, home.added() == 0 ? Set.of() : home.keptZones().keySet(), cessions);
  }

  /** Returns those that the map asks for now. */
  public static ZoneSet wanted(Topology map, int group) {
    SplitLineage descent = SplitLineage.of(map, group);
    return withSplits(beforeSplits(map, descent.line()), descent, descent.decided());
  }

  private static ZoneSet withSplits(ZoneSet whole, SplitLineage descent, List<GroupSplit> splits) {
    ZoneSet zones = whole;
    for (GroupSplit split : splits) {
      boolean isOwn = split.parent() == descent.line().getLast() && !split.isRestored();
      zones =
          zones.with(
              new ZoneSplit(
                  split.version(),
                  split.choice(),
                  descent.isChildIn(split),
                  isOwn ? split.child() : 0,
                  isOwn && descent.map().isOver(split)));
    }
    return zones;
  }

  /** Takes a group's {@link SplitLineage#line}. */
  private static ZoneSet beforeSplits(Topology map, List<Integer> line) {
    int group = line.getFirst();
    Site home = homeOf(map, group);
    Map<String, ZoneHandover> cessions = new HashMap<>();
    for (Site site : map.sites()) {
      cessions.put(
          site.name(),
          new ZoneHandover(site.cessionVersion(), State.MADE, keptBy(line, site.keptZones())));
    }
    for (PlannedSite site : map.plannedSites()) {
      State state =
          site.calledOff()
              ? State.CALLED_OFF
              : site.awaited().contains(line.getLast()) ? State.ASKED : State.MADE;
      cessions.put(
          site.name(), new ZoneHandover(site.version(), state, keptBy(line, site.keptZones())));
    }
    cessions.keySet().removeIf(site -> !takesFrom(site, home));

    return of(home, group, home.keptZones().keySet(), cessions);
  }

  private static ZoneSet of(
      Site home, int group, Set<String> keptByOthers, Map<String, ZoneHandover> cessions) {
    return new ZoneSet(
        home.name(), group - home.firstGroup(), home.groups(), keptByOthers, cessions);
  }

  /** The shared groups are like those of a site without a name. */
  private static Site homeOf(Topology map, int group) {
    return map.site(map.namedSiteOf(group))
        .orElseGet(() -> new Site("", 0, map.directory(), List.of(), 0, Map.of()));
  }

  private static boolean takesFrom(String site, Site home) {
    return !site.equals(home.name()) && Zones.isWithin(site, home.name());
  }

  private static Set<String> keptBy(List<Integer> groups, Map<String, Integer> keptZones) {
    return keptZones.entrySet().stream()
        .filter(zone -> groups.contains(zone.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}

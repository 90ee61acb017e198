package io.viewq.cluster.topology;

import static java.util.Comparator.comparingInt;

import io.viewq.protocol.Zones;
import io.viewq.state.zones.ZoneHandover;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How a restored cluster's map learns which zones have stayed outside their sites. The groups that
 * kept them say so, unless they were started empty. So each site's own groups say which they lack,
 * and the directory works out who had those before the site came.
 */
public final class RestoredKeptZones {
  /** An earlier release would take the reporter for the zones' owner. */
  private static final int LEVEL = 4;

  private RestoredKeptZones() {}

  /** Returns the report of a site's group that lacks those zones, if the map is to hear of them. */
  public static Optional<MapChange.Ceded> reportOn(
      Topology map, int group, String site, Set<String> lacked) {
    Set<String> some =
        lacked.stream().sorted().limit(ZoneHandover.MAX_KEPT).collect(Collectors.toSet());
    return map.site(site)
        .filter(it -> it.added() == 0 && map.level() >= LEVEL)
        .map(
            _ ->
                new MapChange.Ceded(
                    group, site, new ZoneHandover(0, ZoneHandover.State.MADE, some)));
  }

  static boolean isOfSitesOwnGroup(Topology map, MapChange.Ceded report) {
    return map.hasGroup(report.group()) && homeOf(map, report.group()).equals(report.site());
  }

  /** The word of a zone's owner stands, whether it comes earlier or later. */
  static Topology record(Topology map, Site site, Set<String> lacked) {
    Map<String, Integer> kept = new HashMap<>(site.keptZones());
    lacked.forEach(zone -> kept.putIfAbsent(zone, ownerBefore(map, site, zone)));
    Topology next = map.with(site.keeping(kept));
    // An inner site may have reported first, when this one still seemed to have had the zone.
    for (Site inner : map.sites()) {
      Map<String, Integer> mended = new HashMap<>(inner.keptZones());
      mended.replaceAll(
          (zone, group) ->
              homeOf(map, group).equals(site.name()) ? kept.getOrDefault(zone, group) : group);
      if (inner.added() == 0 && !mended.equals(inner.keptZones())) {
        next = next.with(inner.keeping(mended));
      }
    }
    return next;
  }

  /** Sites have their groups in the order in which they came. Any split passes the zone on. */
  private static int ownerBefore(Topology map, Site site, String zone) {
    return map.sites().stream()
        .filter(it -> it.firstGroup() < site.firstGroup() && Zones.isWithin(site.name(), it.name()))
        .max(comparingInt(it -> it.name().length()))
        .map(
            outer ->
                outer
                    .keptZones()
                    .getOrDefault(zone, outer.firstGroup() + Zones.groupOf(zone, outer.groups())))
        .orElseGet(() -> Zones.groupOf(zone, map.directory()));
  }

  private static String homeOf(Topology map, int group) {
    return map.namedSiteOf(SplitLineage.of(map, group).line().getFirst());
  }
}

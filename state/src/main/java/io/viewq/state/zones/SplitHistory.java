package io.viewq.state.zones;

import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.GivenAway;
import java.util.List;

/**
 * What a group's splits have made of its state. Each side keeps a copy of the other's zones until
 * it has purged them. Their timers and jobs go on meanwhile, so no answer may show anything of
 * them.
 */
public record SplitHistory(ZoneSet zones, SplitCounters lineage) {
  public static final SplitHistory NONE = new SplitHistory(ZoneSet.ALL, SplitCounters.NONE);

  /** Whether any state of the zone here is such a copy. */
  public boolean isSplitOff(String zone) {
    return zones.isSplitOff(zone);
  }

  /** The same, or what a recovered group had of a zone that it has given back to a site. */
  public boolean isElsewhere(String zone) {
    return zones.isSplitOff(zone) || zones.isCeded(zone);
  }

  /**
   * Whether any events of the zone here are a second owner's, and undone. Otherwise a zone passes
   * to a site only once it has none.
   */
  public boolean wasGivenBack(String zone) {
    return zones.isCeded(zone) && !zones.isSplitOff(zone);
  }

  /** Whether the group is a child that a recovery has started empty. */
  public boolean hasLostInheritance() {
    return lineage.ancestors().isEmpty() && zones.splits().stream().anyMatch(ZoneSplit::isChild);
  }

  /** Counts the group's own splits. One that was started empty has no lineage of its first ones. */
  public int children() {
    return zones.ownSplits().size();
  }

  /** Counts the splits that the group made before a recovery started it empty. */
  public int childrenBeforeLoss() {
    return children() - lineage.children().size();
  }

  /** Counts the children that were split off before the event with that number. */
  public int childrenBefore(long event) {
    return children() - lineage.childrenAfter(event);
  }

  /** Says where else there may be zones with that prefix. */
  public GivenAway givenAway(ZonePrefix prefix) {
    GivenAway.Builder given = GivenAway.newBuilder().setChildren(children());
    zones
        .cessions()
        .forEach(
            (site, cession) -> {
              if (cession.state() == ZoneHandover.State.MADE
                  && (prefix.covers(site) || Zones.isWithin(prefix.text(), site))) {
                given.addSites(site);
              }
            });
    if (prefix.text().startsWith(zones.site() + "-")) {
      // The map lists a zone with the longest site that it belongs to.
      List<String> kept =
          zones.keptByOthers().stream()
              .filter(zone -> Zones.ofLongestSite(zone, zones.cessions()::get) == null)
              .toList();
      if (kept.stream().anyMatch(prefix::covers)) {
        given.setOwnSite(zones.site()).setKeptOutside(kept.size());
      }
    }
    return given.build();
  }

  /** Whether the zone had been split off by the time of the event with that number. */
  public boolean wasSplitOff(String zone, long event) {
    if (!isSplitOff(zone)) {
      return false;
    }
    List<ZoneSplit> splits = zones.splits();
    int later = lineage.childrenAfter(event);
    return !splits.subList(0, splits.size() - later).stream().allMatch(it -> it.keeps(zone));
  }
}

package io.viewq.dispatch.zones;

import java.util.List;

/**
 * What a group's splits have made of its state. Each side keeps a copy of the other's zones until
 * it has purged them. Their timers and jobs go on meanwhile, so no answer may show anything of
 * them.
 */
public record SplitHistory(ZoneSet zones, Lineage lineage) {
  public static final SplitHistory NONE = new SplitHistory(ZoneSet.ALL, Lineage.NONE);

  /** Whether any state of the zone here is such a copy. */
  public boolean isSplitOff(String zone) {
    return zones.isSplitOff(zone);
  }

  /** Whether the group is a child that a recovery has started empty. */
  public boolean hasLostInheritance() {
    return lineage.ancestors().isEmpty() && zones.splits().stream().anyMatch(Split::isChild);
  }

  /** Whether the zone had been split off by the time of the event with that number. */
  public boolean wasSplitOff(String zone, long event) {
    if (!isSplitOff(zone)) {
      return false;
    }
    List<Split> splits = zones.splits();
    int later = lineage.children().size() - lineage.childrenBefore(event);
    return !splits.subList(0, splits.size() - later).stream().allMatch(it -> it.keeps(zone));
  }
}

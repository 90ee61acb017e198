package io.viewq.state.zones;

import io.viewq.protocol.ZoneChoice;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/**
 * One side of a split, which gives some of a group's zones to a clone of that group.
 *
 * @param version that of the map which began it. A group and its ancestors split one at a time, so
 *     this orders their splits
 * @param isChild whether this is the side that has the chosen zones
 * @param forkInto the number of the child if the map asks the group to make it, and else 0. No
 *     group stores another than 0
 * @param hasChildServed if so, a group that lacks the split has lost it in a recovery
 */
public record ZoneSplit(
    long version, ZoneChoice zones, boolean isChild, int forkInto, boolean hasChildServed) {
  public ZoneSplit(long version, ZoneChoice zones, boolean isChild, int forkInto) {
    this(version, zones, isChild, forkInto, /* hasChildServed= */ false);
  }

  /** Whether this side may own the zone. */
  public boolean keeps(String zone) {
    return zones.has(zone) == isChild;
  }

  public boolean asksForFork() {
    return forkInto != 0 && !hasChildServed;
  }

  /** Returns it as that side stores it. */
  public ZoneSplit made(boolean isForChild) {
    return new ZoneSplit(version, zones, isForChild, 0);
  }

  void write(RowWriter out) {
    out.unsigned(version).unsigned(zones.names().size());
    zones.names().forEach(out::text);
    out.unsigned(zones.salt()).flag(isChild).unsigned(forkInto).flag(hasChildServed);
  }

  static ZoneSplit read(RowReader in) {
    return new ZoneSplit(
        in.unsigned(),
        new ZoneChoice(in.list(RowReader::text), in.unsignedInt()),
        in.flag(),
        in.unsignedInt(),
        in.flag());
  }
}

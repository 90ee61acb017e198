package io.viewq.state.zones;

import io.viewq.group.Invariant;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The row in which a group stores which zones it owns. It begins with a {@link ZoneSet}. */
public final class ZonesRow {
  /** Its tag is clear of those of tasks and of sessions. */
  public static final Key KEY = Key.tagged(0xF1).build();

  private ZonesRow() {}

  /** Returns the sites to which the group with that row has given zones. */
  public static List<String> cededSites(byte[] row) {
    return ZoneSet.read(new RowReader(row)).cessions().entrySet().stream()
        .filter(it -> it.getValue().state() == ZoneHandover.State.MADE)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the version of the split that made the group with that store, or 0 if none did. */
  public static long splitThatMade(Store store) {
    byte[] row = store.get(Table.ROWS, KEY.bytes());
    return row == null
        ? 0
        : ZoneSet.read(new RowReader(row)).splits().stream()
            .filter(ZoneSplit::isChild)
            .mapToLong(ZoneSplit::version)
            .max()
            .orElse(0);
  }

  /** Returns the group that the one with that store was forked from, if a split made it. */
  public static Optional<Integer> parentOf(Store store) {
    RowReader in = new RowReader(Invariant.present(store.get(Table.ROWS, KEY.bytes())));
    var _ = ZoneSet.read(in);
    var _ = in.unsigned(); // The era in which the share was last confirmed.
    return SplitCounters.read(in).ancestors().reversed().stream()
        .findFirst()
        .map(SplitCounters.Point::group);
  }
}

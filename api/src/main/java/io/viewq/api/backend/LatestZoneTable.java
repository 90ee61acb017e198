package io.viewq.api.backend;

import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ClusterMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes the table of each version of the map once. Making one takes time for every group of the
 * cluster, and after each new version all of a node's clients ask where their zones are.
 */
public final class LatestZoneTable {
  private record Made(long version, ZoneTable table) {}

  private volatile @Nullable Made last;

  /** For any thread. */
  public ZoneTable of(ClusterMap map) {
    Made made = last;
    if (made == null || made.version() != map.getVersion()) {
      made = new Made(map.getVersion(), ZoneTable.of(map));
      last = made;
    }
    return made.table();
  }
}

package io.viewq.server.topology;

import io.viewq.protocol.ZoneTable;
import java.util.List;
import java.util.function.Supplier;

/** The {@link ZoneTable} of a node's newest map. Every request needs it, so it is kept. */
public final class KnownZones implements Supplier<ZoneTable> {
  private record Kept(List<Site> sites, ZoneTable table) {}

  private final Supplier<Topology> map;
  private volatile Kept kept;

  /** A node that has yet to hear a map goes by the shared groups, and finds no replica of any. */
  public KnownZones(int sharedGroups, Supplier<Topology> map) {
    this.map = map;
    this.kept = new Kept(List.of(), ZoneTable.of(sharedGroups));
  }

  /** For any thread. A map's list of sites is immutable, so the same list means the same table. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public ZoneTable get() {
    Topology newest = map.get();
    Kept last = kept;
    if (newest.sites() != last.sites() && !newest.sites().isEmpty()) {
      last = new Kept(newest.sites(), newest.zones());
      kept = last;
    }
    return last.table();
  }
}

package io.viewq.cluster.topology;

import io.viewq.protocol.ZoneTable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link ZoneTable} of a node's newest map. Every request needs it, so it is kept. */
public final class KnownZones implements Supplier<ZoneTable> {
  private record Kept(@Nullable Topology map, ZoneTable table) {}

  private final Supplier<Topology> map;
  private final ZoneTable plain;
  private volatile Kept kept;

  /** A node that has yet to hear a map goes by the shared groups, and finds no replica of any. */
  public KnownZones(int sharedGroups, Supplier<Topology> map) {
    this.map = map;
    this.plain = ZoneTable.of(sharedGroups);
    this.kept = new Kept(null, plain);
  }

  /** For any thread. A map is immutable, so the same one means the same table. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public ZoneTable get() {
    Topology newest = map.get();
    Kept last = kept;
    if (newest != last.map() && !newest.groups().isEmpty()) {
      last =
          new Kept(
              newest,
              newest.sites().isEmpty() && newest.splits().isEmpty() ? plain : newest.zones());
      kept = last;
    }
    return last.table();
  }
}

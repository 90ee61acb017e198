package io.viewq.dispatch;

import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.store.Store;
import io.viewq.dispatch.store.Table;
import io.viewq.protocol.ZoneTable;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which zones a group owns. It is a row of the group's state, so it goes with snapshots and
 * backups, and no node with another idea of the sites can give a zone a second owner.
 *
 * <p>A group of a cluster without sites has no such row, and takes what the hash sends it.
 */
final class OwnedZones {
  /** Its tag is clear of those of tasks and of sessions. */
  private static final Key ROW = Key.tagged(0xF1).build();

  private final int group;
  private @Nullable ZoneTable table;
  private boolean isWritten = true;

  OwnedZones(int group) {
    this.group = group;
  }

  /** Takes the table with which the group was founded. A stored one outranks it. */
  void begin(ZoneTable first) {
    if (table == null && !first.sites().isEmpty()) {
      table = first;
      isWritten = false;
    }
  }

  /** Resumes from the store. That lacks the row until its first write-back. */
  void load(Store store) {
    byte[] row = store.get(Table.ROWS, ROW.bytes());
    if (row != null) {
      table = decode(new RowReader(row));
    }
    isWritten = row != null || table == null;
  }

  /** Whether a request is for another group's zone. A search has none. */
  boolean excludes(String zone) {
    return table != null && !zone.isEmpty() && table.groupOf(zone) != group;
  }

  void writeBack(Changes changes) {
    if (!isWritten && table != null) {
      changes.put(Table.ROWS, ROW.bytes(), encode(table));
      isWritten = true;
    }
  }

  /** Names are sorted, so that all replicas store the same bytes. */
  private static byte[] encode(ZoneTable table) {
    RowWriter out = new RowWriter().unsigned(table.sharedGroups()).unsigned(table.sites().size());
    new TreeMap<>(table.sites())
        .forEach(
            (name, groups) -> out.text(name).unsigned(groups.first()).unsigned(groups.count()));
    out.unsigned(table.namedZones().size());
    new TreeMap<>(table.namedZones()).forEach((zone, owner) -> out.text(zone).unsigned(owner));
    return out.finish();
  }

  private static ZoneTable decode(RowReader in) {
    int sharedGroups = in.unsignedInt();
    Map<String, ZoneTable.Range> sites = new HashMap<>();
    for (int left = in.unsignedInt(); left > 0; left--) {
      sites.put(in.text(), new ZoneTable.Range(in.unsignedInt(), in.unsignedInt()));
    }
    Map<String, Integer> namedZones = new HashMap<>();
    for (int left = in.unsignedInt(); left > 0; left--) {
      namedZones.put(in.text(), in.unsignedInt());
    }
    return new ZoneTable(sharedGroups, sites, namedZones);
  }
}

package io.viewq.simulator.directory;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.topology.Topology;
import io.viewq.node.backup.Restorer;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.RowReader;
import io.viewq.rows.Table;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZonesRow;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The saved stores of one site's groups, which stand for a backup of it. */
record SiteBackup(Map<Integer, MemoryStore> stores) {
  private static final Instant TAKEN_AT = Instant.parse("2026-01-01T00:00:00Z");

  /** Takes the newest that the site's nodes have of each group that is meant for the site. */
  static SiteBackup of(String site, Topology map, List<RunningNode> nodes) {
    Map<Integer, MemoryStore> stores = new TreeMap<>();
    for (RunningNode node : nodes) {
      List<MemoryStore> saved = node.machine().image().stores();
      map.dataGroups()
          .filter(group -> map.siteOf(group).equals(site) && group < saved.size())
          .filter(group -> saved.get(group).checkpoint().index() > 0)
          .forEach(
              group ->
                  stores.merge(
                      group,
                      saved.get(group),
                      (one, other) ->
                          one.checkpoint().index() > other.checkpoint().index() ? one : other));
    }
    return new SiteBackup(stores);
  }

  /** Does what {@code viewq restore --site} does. */
  void fill(Node machine) {
    Topology map = machine.files().seed().orElseThrow();
    List<MemoryStore> filled =
        IntStream.range(0, map.groups().size()).mapToObj(_ -> new MemoryStore()).toList();
    Map<Integer, BackupPoint> files = new TreeMap<>();
    stores.forEach(
        (group, saved) ->
            files.put(
                group, BackupPoint.at(group, saved.checkpoint(), splitsIn(saved), map.level())));
    Restorer.sourcesInOwnCluster(map, machine.name(), List.copyOf(files.values()))
        .forEach(
            (group, source) -> {
              MemoryStore saved = requireNonNull(stores.get(source));
              BackupPoint frozen = requireNonNull(files.get(source));
              MemoryStore store = filled.get(group);
              saved.snapshot().copyTo(store.restore(frozen.checkpoint()));
              var _ =
                  Restorer.revive(
                      store, group, frozen, TAKEN_AT, map, machine.files().config().cluster());
              if (group.equals(source) && !Arrays.equals(zonesIn(saved), zonesIn(store))) {
                throw new CheckFailure("a restore has changed a group's zones", "group " + group);
              }
            });
    machine.fill(filled);
  }

  private static int splitsIn(MemoryStore store) {
    byte[] row = zonesIn(store);
    return row == null ? 0 : ZoneSet.read(new RowReader(row)).splits().size();
  }

  private static byte @Nullable [] zonesIn(MemoryStore store) {
    return store.get(Table.ROWS, ZonesRow.KEY.bytes());
  }
}

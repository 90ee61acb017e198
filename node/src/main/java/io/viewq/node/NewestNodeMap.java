package io.viewq.node;

import io.viewq.api.gather.NodeMap;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.node.directory.MapSource;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.Zones;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The {@link NodeMap} of a running node. */
public record NewestNodeMap(String clusterName, MapSource source, Supplier<ZoneTable> zones)
    implements NodeMap {
  private static final int INHERITED_PLACES_LEVEL = 4;

  @Override
  public ZoneTable table() {
    return zones.get();
  }

  @Override
  public int clusterMark() {
    return source.map().groups().isEmpty() ? 0 : clusterName.hashCode() | 1;
  }

  @Override
  public boolean allowsInheritedPlaces() {
    return source.map().level() >= INHERITED_PLACES_LEVEL;
  }

  @Override
  public boolean isFirstGroup(int group) {
    Topology map = source.map();
    return map.hasGroup(group)
        && map.splitOf(group)
            .map(GroupSplit::isRestored)
            .orElseGet(
                () -> map.site(map.namedSiteOf(group)).filter(it -> it.added() > 0).isEmpty());
  }

  @Override
  public long eraAboveSecondOwnersOf(int group) {
    Topology map = source.map();
    return map.hasGroup(group) ? SplitLineage.of(map, group).eraAboveSecondOwners() : 0;
  }

  @Override
  public boolean plansSite(String site) {
    return source.map().plannedSites().stream().anyMatch(it -> it.name().equals(site));
  }

  @Override
  public int keptOutside(String site) {
    return source.map().site(site).map(it -> it.keptZones().size()).orElse(0);
  }

  @Override
  public List<Integer> unfoundedKeepersOf(String site) {
    Topology map = source.map();
    return map.dataGroups()
        .filter(group -> !map.showsFounded(group))
        .filter(
            group ->
                !map.namedSiteOf(group).equals(site)
                    && Zones.isWithin(site, map.namedSiteOf(group)))
        .boxed()
        .toList();
  }

  @Override
  public BooleanSupplier refresh() {
    long ticket = source.ask();
    return () -> source.isAnswered(ticket);
  }
}

package io.viewq.api.gather;

import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.Zones;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A node's map, and a directory that answers when the test says so. */
public class TestMap implements NodeMap {
  public final Set<String> plannedSites = new HashSet<>();
  public boolean isDirectoryUp = true;

  private final Supplier<ZoneTable> zones;

  public TestMap(Supplier<ZoneTable> zones) {
    this.zones = zones;
  }

  @Override
  public ZoneTable table() {
    return zones.get();
  }

  @Override
  public int clusterMark() {
    return 1;
  }

  @Override
  public boolean allowsInheritedPlaces() {
    return true;
  }

  @Override
  public boolean isFirstGroup(int group) {
    return group < table().sharedGroups();
  }

  @Override
  public long eraAboveSecondOwnersOf(int group) {
    return 0;
  }

  @Override
  public boolean plansSite(String site) {
    return plannedSites.contains(site);
  }

  @Override
  public int keptOutside(String site) {
    return (int)
        table().namedZones().keySet().stream().filter(zone -> Zones.isWithin(zone, site)).count();
  }

  @Override
  public List<Integer> unfoundedKeepersOf(String site) {
    return List.of(0);
  }

  @Override
  public BooleanSupplier refresh() {
    return () -> isDirectoryUp;
  }
}

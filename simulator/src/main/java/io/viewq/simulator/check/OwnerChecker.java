package io.viewq.simulator.check;

import io.viewq.dispatch.zones.ZoneSet;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Owns;
import io.viewq.simulator.observe.Observation.Wrote;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * No zone ever has two owners, and in the end each has one. All replicas of a group own the same at
 * each position, and a zone that has been written to stays with its group.
 */
final class OwnerChecker extends Checker {
  private final Set<String> zones;
  private final Map<Integer, NavigableMap<Long, ZoneSet>> ownedByPosition = new TreeMap<>();
  private final Map<String, Integer> writers = new TreeMap<>();

  /** It judges these zones, and all that are written to. */
  OwnerChecker(History history, List<String> zones) {
    super(history);
    this.zones = new TreeSet<>(zones);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Owns owns -> check(owns);
      case Wrote(var replica, String zone) -> {
        int first = writers.computeIfAbsent(zone, _ -> replica.group());
        require(first == replica.group(), "two groups wrote to one zone", zone, first, replica);
        if (zones.add(zone)) {
          checkOwners(zone);
        }
      }
      default -> {}
    }
  }

  @Override
  void finish() {
    zones.forEach(zone -> require(!ownersOf(zone).isEmpty(), "a zone has no owner", zone));
  }

  private void check(Owns owns) {
    NavigableMap<Long, ZoneSet> owned =
        ownedByPosition.computeIfAbsent(owns.replica().group(), _ -> new TreeMap<>());
    Map.Entry<Long, ZoneSet> then = owned.floorEntry(owns.position());
    if (then != null && owns.position() <= owned.lastKey()) {
      require(
          then.getValue().equals(owns.zones()),
          "two replicas own different zones at one position",
          then,
          owns);
    } else {
      owned.put(owns.position(), owns.zones());
      zones.forEach(this::checkOwners);
    }
  }

  private void checkOwners(String zone) {
    List<Integer> owners = ownersOf(zone);
    require(owners.size() <= 1, "a zone has two owners", zone, owners);
    Integer writer = writers.get(zone);
    require(writer == null || owners.contains(writer), "a group gave up a zone with state", zone);
  }

  private List<Integer> ownersOf(String zone) {
    return ownedByPosition.entrySet().stream()
        .filter(group -> group.getValue().lastEntry().getValue().owns(zone))
        .map(Map.Entry::getKey)
        .toList();
  }
}

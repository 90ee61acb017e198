package io.viewq.simulator.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.Owns;
import io.viewq.simulator.observe.Observation.Wrote;
import io.viewq.state.zones.ZoneSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * No zone ever has two owners, and in the end each has one. All replicas of a group own the same at
 * each position, and a zone that has been written to stays with its group, unless a split passes it
 * to the child.
 */
final class OwnerChecker extends Checker {
  private final Set<String> zones;
  private final Map<Integer, NavigableMap<Long, ZoneSet>> ownedByPosition = new TreeMap<>();
  private final Map<String, Integer> writers = new TreeMap<>();
  private final Map<Integer, Forked> unstarted = new TreeMap<>();

  /** It judges these zones, and all that are written to. */
  OwnerChecker(History history, List<String> zones) {
    super(history);
    this.zones = new TreeSet<>(zones);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      // A child's replica owns nothing until it has a state.
      case Owns owns when owns.position() > 0 || owns.zones().splits().isEmpty() -> check(owns);
      case Wrote(var replica, String zone, long position) -> {
        int ancestor = firstAncestorOf(replica.group());
        int first = writers.computeIfAbsent(zone, _ -> ancestor);
        require(first == ancestor, "two groups wrote to one zone", zone, first, replica);
        require(
            ownedBefore(replica.group(), position).owns(zone),
            "a group wrote to a zone that it did not own",
            zone,
            replica,
            position);
        if (zones.add(zone)) {
          checkOwners(zone);
        }
      }
      case Forked fork when history.forkOf(fork.child()).isEmpty() ->
          unstarted.put(fork.child(), fork);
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
      if (history.isFirstOfChild(owns)) {
        checkSplit(owns);
      }
      zones.forEach(this::checkOwners);
    }
  }

  private void checkOwners(String zone) {
    List<Integer> owners = ownersOf(zone);
    require(owners.size() <= 1, "a zone has two owners", zone, owners);
    Integer writer = writers.get(zone);
    require(
        writer == null
            || owners.stream().anyMatch(owner -> firstAncestorOf(owner) == writer)
            || isPassing(zone),
        "a group gave up a zone with state",
        zone);
  }

  /** The child has exactly the zones that the parent gave up, from the same position on. */
  private void checkSplit(Owns child) {
    Forked fork = requireNonNull(unstarted.remove(child.replica().group()));
    long position = fork.first().position();
    require(child.position() == position, "a child began elsewhere than at its split", child);
    ZoneSet before = ownedBefore(fork.parent().group(), position);
    ZoneSet after = ownedBefore(fork.parent().group(), position + 1);
    for (String zone : writers.keySet()) {
      require(
          child.zones().owns(zone) == (before.owns(zone) && !after.owns(zone)),
          "a split lost or doubled a zone",
          zone,
          child);
    }
  }

  /** Whether a split has taken the zone from its parent, for a child that has yet to start. */
  private boolean isPassing(String zone) {
    return unstarted.values().stream()
        .anyMatch(fork -> ownedBefore(fork.parent().group(), fork.first().position()).owns(zone));
  }

  /** A child also answers for the positions before its first. */
  private ZoneSet ownedBefore(int group, long position) {
    NavigableMap<Long, ZoneSet> owned = requireNonNull(ownedByPosition.get(group));
    return requireNonNullElse(owned.lowerEntry(position), owned.firstEntry()).getValue();
  }

  private int firstAncestorOf(int group) {
    return history.forkOf(group).map(fork -> firstAncestorOf(fork.parent().group())).orElse(group);
  }

  private List<Integer> ownersOf(String zone) {
    return ownedByPosition.entrySet().stream()
        .filter(group -> group.getValue().lastEntry().getValue().owns(zone))
        .map(Map.Entry::getKey)
        .toList();
  }
}

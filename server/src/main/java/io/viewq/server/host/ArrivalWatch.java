package io.viewq.server.host;

import io.viewq.group.NodeId;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Placement;
import io.viewq.server.topology.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Notices that a group which is moving here has no sequencer. Few groups may arrive at once, so it
 * would keep the others out for as long as it lacks a majority. It is for the ordering thread.
 */
final class ArrivalWatch {
  /** A group that serves calls its newcomer as soon as it has the map. */
  static final int FIRST_CALL_MILLIS = 5_000;

  /** Longer than any failover, since what has been copied so far is given up. */
  static final int SILENCE_MILLIS = 60_000;

  private record Wait(Change.Stalled report, long dueMillis) {}

  private final NodeId self;
  private final Map<Integer, Wait> waits = new HashMap<>();

  ArrivalWatch(NodeId self) {
    this.self = self;
  }

  /** Takes the state of a replica here, and returns a report if its group should lose its turn. */
  Optional<Change.Stalled> check(
      Topology map, int group, boolean hasSequencer, boolean hasData, long nowMillis) {
    Placement placement = map.group(group);
    if (!placement.arriving().contains(self)) {
      waits.remove(group);
      return Optional.empty();
    }
    Change.Stalled report = new Change.Stalled(group, placement.assignment().wish().version());
    Wait wait = waits.get(group);
    if (hasSequencer || wait == null || !wait.report().equals(report)) {
      int patienceMillis = hasSequencer || hasData ? SILENCE_MILLIS : FIRST_CALL_MILLIS;
      waits.put(group, new Wait(report, nowMillis + patienceMillis));
      return Optional.empty();
    }
    // A whole copy may be the last one left. Only a recruit's outlasts the end of its move.
    boolean wouldDropACopy = hasData && !placement.assignment().lineup().names(self);
    return nowMillis >= wait.dueMillis()
            && !wouldDropACopy
            && map.groups().stream().anyMatch(Placement::awaitsItsTurn)
        ? Optional.of(report)
        : Optional.empty();
  }
}

package io.viewq.node.host;

import io.viewq.cluster.topology.Majority;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Notices that a group which is moving here has no sequencer. Few groups may arrive at once, so it
 * would keep the others out for as long as it lacks a majority. It is for the ordering thread.
 */
final class ArrivalWatch {
  /**
   * By then a group that serves has called its newcomer, or most of its nodes have linked to it.
   */
  static final int FIRST_CALL_MILLIS = 5_000;

  /** Longer than any failover, and than a slow disk takes to save the map. */
  static final int SILENCE_MILLIS = 60_000;

  /**
   * For a group that runs, has taken its move up and does not call. Most likely it serves and
   * cannot reach this node, so a new turn would only cost it two views. But it may have stopped
   * since.
   */
  static final int OUT_OF_REACH_MILLIS = 300_000;

  /** What has been seen of a group in its present turn. */
  private enum Sign {
    NONE,
    MAJORITY_RUNS,
    CALLED,
    /** Its replicas answer, and say that they cannot go on, as when they lack its data. */
    BLOCKED
  }

  /** A move that was already taken up when the wait began, as at a restart, shows nothing new. */
  private record Wait(MapChange.Stalled report, long sinceMillis, boolean wasTakenUp, Sign sign) {}

  private final NodeId self;
  private final Predicate<NodeId> isTrusted;
  private final Map<Integer, Wait> waits = new HashMap<>();

  ArrivalWatch(NodeId self, Predicate<NodeId> isTrusted) {
    this.self = self;
    this.isTrusted = isTrusted;
  }

  /** Takes the state of a replica here, and returns a report if its group should lose its turn. */
  Optional<MapChange.Stalled> check(
      Topology map,
      int group,
      boolean hasSequencer,
      boolean hasData,
      boolean isBlocked,
      long nowMillis) {
    Placement placement = map.group(group);
    if (!placement.arriving().contains(self)) {
      waits.remove(group);
      return Optional.empty();
    }
    MapChange.Stalled report =
        new MapChange.Stalled(group, placement.assignment().wish().version());
    boolean isTakenUp =
        placement.assignment().lineup().wish().equals(placement.assignment().wish());
    Wait wait = waits.get(group);
    if (hasSequencer
        || wait == null
        || !wait.report().equals(report)
        || isBlocked != (wait.sign() == Sign.BLOCKED)) {
      Sign sign = hasSequencer || hasData ? Sign.CALLED : Sign.NONE;
      wait = new Wait(report, nowMillis, isTakenUp, isBlocked ? Sign.BLOCKED : sign);
    }
    if (wait.sign() == Sign.NONE
        && (hasRunningMajority(placement) || (isTakenUp && !wait.wasTakenUp()))) {
      wait = new Wait(report, wait.sinceMillis(), wait.wasTakenUp(), Sign.MAJORITY_RUNS);
    }
    waits.put(group, wait);
    // A whole copy may be the last one left. Only a recruit's outlasts the end of its move.
    boolean wouldDropACopy = hasData && !placement.assignment().lineup().names(self);
    return nowMillis - wait.sinceMillis() >= patienceMillis(wait.sign(), isTakenUp)
            && !wouldDropACopy
            && map.groups().stream().anyMatch(Placement::awaitsItsTurn)
        ? Optional.of(report)
        : Optional.empty();
  }

  private boolean hasRunningMajority(Placement group) {
    int running = (int) group.replicas().stream().filter(isTrusted).count();
    return Majority.spare(running, group.replicas().size()) >= 0;
  }

  private static int patienceMillis(Sign sign, boolean isTakenUp) {
    if (sign == Sign.MAJORITY_RUNS && isTakenUp) {
      return OUT_OF_REACH_MILLIS;
    }
    return sign == Sign.NONE || sign == Sign.BLOCKED ? FIRST_CALL_MILLIS : SILENCE_MILLIS;
  }
}

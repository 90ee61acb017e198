package io.viewq.group.sequencer;

import io.viewq.group.NodeId;
import io.viewq.group.local.Local;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells which replicas hold entries well after a majority does, as those with a slow disk do. It
 * compares them only with each other, so load that slows them all makes none of them late.
 */
final class LateReplicas {
  private static final long LATE_MILLIS = 200;
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Timing {
    /** The stable entry that the replica is being timed to, or 0. */
    long goalIndex;

    long goalSetAt;
    long lateAt = Integer.MIN_VALUE;
    long lateSince = NEVER;
  }

  private final Local local;
  private final Map<NodeId, Timing> timings = new TreeMap<>();

  LateReplicas(Local local) {
    this.local = local;
  }

  void tick(List<ReplicaProgress> replicas) {
    long now = local.awake().now();
    for (ReplicaProgress replica : replicas) {
      Timing timing = timingOf(replica);
      if (timing.goalIndex != 0 && now - timing.goalSetAt > LATE_MILLIS) {
        timing.lateAt = now;
        timing.lateSince = Math.min(timing.lateSince, now);
      } else if (timing.goalIndex != 0 && replica.match() >= timing.goalIndex) {
        timing.lateSince = NEVER;
      }
      if (replica.match() >= timing.goalIndex) {
        timing.goalIndex = replica.match() < local.log().stable() ? local.log().stable() : 0;
        timing.goalSetAt = now;
      }
    }
  }

  boolean wasLateWithin(ReplicaProgress replica, long millis) {
    return local.awake().since(timingOf(replica).lateAt) < millis;
  }

  /** Whether it is late now, and has been so every time for that long. */
  boolean staysLateFor(ReplicaProgress replica, long millis) {
    Timing timing = timingOf(replica);
    return timing.lateAt == local.awake().now() && timing.lateAt - timing.lateSince >= millis;
  }

  private Timing timingOf(ReplicaProgress replica) {
    return timings.computeIfAbsent(replica.node(), _ -> new Timing());
  }
}

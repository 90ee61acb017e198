package io.viewq.simulator.check;

import io.viewq.group.Checkpoint;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.BarrierAsked;
import io.viewq.simulator.observe.Observation.BarrierPassed;
import io.viewq.simulator.observe.Observation.Stopped;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A barrier passes only once its replica has all that any replica had when it was asked for. */
final class BarrierChecker extends Checker {
  private final Map<ReplicaId, NavigableMap<Long, Long>> headWhenAsked = new HashMap<>();

  BarrierChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Stopped(var replica) -> headWhenAsked.remove(replica);
      case BarrierAsked(var replica, long barrier) ->
          askedBy(replica).put(barrier, history.head(replica.group()).position());
      case BarrierPassed(var replica, long barrier) -> {
        Map.Entry<Long, Long> asked = askedBy(replica).floorEntry(barrier);
        Checkpoint reached = history.reachedBy(replica);
        require(
            asked == null || reached.position() >= asked.getValue(),
            "a barrier passed too soon",
            replica,
            barrier,
            reached);
      }
      default -> {}
    }
  }

  private NavigableMap<Long, Long> askedBy(ReplicaId replica) {
    return headWhenAsked.computeIfAbsent(replica, _ -> new TreeMap<>());
  }
}

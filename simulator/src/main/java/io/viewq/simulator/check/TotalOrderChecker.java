package io.viewq.simulator.check;

import io.viewq.group.Checkpoint;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.ReplicaId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Promise 3: all replicas deliver the same messages and views, in one order and without gaps. */
final class TotalOrderChecker extends Checker {
  private final Map<Integer, List<Object>> orders = new HashMap<>();

  TotalOrderChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Delivered(var replica, _, var messages, var after) -> check(replica, messages, after);
      case ViewDelivered(var replica, var view, var after) -> check(replica, List.of(view), after);
      case Started started -> checkKnown(started.replica(), started.saved());
      case Installing(var replica, var checkpoint) -> checkKnown(replica, checkpoint);
      default -> {}
    }
  }

  private void check(ReplicaId replica, List<?> items, Checkpoint after) {
    Checkpoint before = history.reachedBy(replica);
    require(
        before.position() + items.size() == after.position(),
        "a replica skipped or repeated a position",
        replica,
        before,
        after);
    List<Object> order = orders.computeIfAbsent(replica.group(), _ -> new ArrayList<>());
    int offset = Math.toIntExact(before.position());
    for (Object item : items) {
      if (offset == order.size()) {
        order.add(item);
      }
      Object first = order.get(offset++);
      require(
          first.equals(item), "two replicas disagree on a position", replica, offset, first, item);
    }
    if (!history.isNews(replica, after)) {
      checkKnown(replica, after);
    }
  }

  private void checkKnown(ReplicaId replica, Checkpoint checkpoint) {
    require(
        !history.isNews(replica, checkpoint), "a state was never delivered", replica, checkpoint);
    Checkpoint first = history.stepAt(replica.group(), checkpoint.position()).after();
    require(
        first.position() != checkpoint.position()
            || (first.digest() == checkpoint.digest()
                && first.timeMillis() == checkpoint.timeMillis()
                && first.view().equals(checkpoint.view())),
        "two checkpoints of one position differ",
        replica,
        first,
        checkpoint);
  }
}

package io.viewq.simulator.check;

import io.viewq.group.Checkpoint;
import io.viewq.group.log.Mark;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.BeginsAt;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.ReplicaId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Promise 3: all replicas deliver the same messages and views, in one order and without gaps. */
final class TotalOrderChecker extends Checker {
  private final Map<Integer, Long> firstPositions = new HashMap<>();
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
      case BeginsAt(int group, long position) -> firstPositions.putIfAbsent(group, position);
      case Forked fork -> check(fork);
      default -> {}
    }
  }

  private void check(ReplicaId replica, List<?> items, Checkpoint after) {
    Checkpoint before = history.reachedBy(replica);
    long start =
        before.position() == 0
            ? firstPositions.getOrDefault(replica.group(), 1L) - 1
            : before.position();
    require(
        start + items.size() == after.position(),
        "a replica skipped or repeated a position",
        replica,
        before,
        after);
    int offset = Math.toIntExact(start);
    List<Object> order =
        orders.computeIfAbsent(
            replica.group(),
            _ -> new ArrayList<>(Collections.nCopies(Math.toIntExact(start), "a former owner's")));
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

  private void check(Forked fork) {
    Checkpoint first = fork.first();
    Checkpoint parent = history.stepAt(fork.parent().group(), first.position()).after();
    require(
        first.position() == parent.position()
            && first.timeMillis() == parent.timeMillis()
            && first.elapsedMillis() == parent.elapsedMillis()
            && Mark.of(first).epoch().era() == Mark.of(parent).epoch().era(),
        "a child does not go on from its parent",
        fork.parent(),
        parent,
        first);
    require(
        history.forkOf(fork.child()).orElse(fork).first().equals(first),
        "two replicas made different children",
        fork.parent(),
        first);
    orders.computeIfAbsent(
        fork.child(),
        _ ->
            new ArrayList<>(
                Collections.nCopies(Math.toIntExact(first.position()), "the parent's")));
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

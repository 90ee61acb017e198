package io.viewq.simulator.check;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Acknowledged;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Observation.ViewLogged;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Promise 1: nothing is delivered while a flush could still cut it, and no flush cuts what has
 * been. Copies on a majority are not enough, since a log of a newer epoch beats them. A majority of
 * voters must hold the entry in one epoch, together with the view that began that epoch.
 */
final class StabilityChecker extends Checker {
  /** What has been acknowledged in one epoch. */
  private static final class Tally {
    final View first;
    final Map<NodeId, Long> held = new TreeMap<>();
    final Set<NodeId> voters = new TreeSet<>();

    Tally(View first) {
      this.first = first;
    }

    /** The view of a wider flush is the only entry that others than voters make stable. */
    long countedFor(NodeId node) {
      long index = held.getOrDefault(node, 0L);
      if (index < first.index()) {
        return 0;
      }
      boolean wide = first.cause() != View.Cause.FAILOVER && first.cause() != View.Cause.HANDOVER;
      return voters.contains(node) ? index : wide ? first.index() : 0;
    }
  }

  private final int majority;
  private final Map<Epoch, Tally> tallies = new HashMap<>();
  private final Map<Integer, Long> safeIndexes = new HashMap<>();

  StabilityChecker(History history, int majority) {
    super(history);
    this.majority = majority;
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case ViewLogged(var replica, var view) when !tallies.containsKey(view.epoch()) -> {
        checkCut(history.head(replica.group()), view);
        tallies.put(view.epoch(), new Tally(view));
        // A sequencer acknowledges nothing aloud, so it is taken to hold all that it orders.
        count(new Acknowledged(replica, view.epoch(), Long.MAX_VALUE, true));
      }
      case Acknowledged ack -> count(ack);
      case Delivered delivered -> check(delivered.replica(), delivered.after());
      case ViewDelivered delivered -> check(delivered.replica(), delivered.after());
      default -> {}
    }
  }

  private void count(Acknowledged ack) {
    Tally tally = requireNonNull(tallies.get(ack.epoch()));
    tally.held.merge(ack.replica().node(), ack.index(), Math::max);
    if (ack.asVoter()) {
      tally.voters.add(ack.replica().node());
    }
    long[] ascending = tally.held.keySet().stream().mapToLong(tally::countedFor).sorted().toArray();
    if (ascending.length >= majority) {
      safeIndexes.merge(ack.replica().group(), ascending[ascending.length - majority], Math::max);
    }
  }

  /** A candidate that has been overtaken may still append its view, which nobody will follow. */
  private void checkCut(Checkpoint head, View view) {
    boolean supersedes =
        head.view()
            .filter(View::founded)
            .filter(it -> view.epoch().isAfter(it.epoch()))
            .isPresent();
    require(
        !supersedes || view.index() > head.index() || view.cause() == View.Cause.RECOVERED,
        "a flush cut off a delivered entry",
        view,
        head);
  }

  private void check(ReplicaId replica, Checkpoint after) {
    require(
        after.index() <= safeIndexes.getOrDefault(replica.group(), 0L),
        "an entry was delivered while a flush could still cut it",
        replica,
        after);
  }
}

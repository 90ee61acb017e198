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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Promise 1: nothing is delivered while a flush could still cut it, and no flush cuts what has
 * been. Copies on a majority are not enough, since a log of a newer epoch beats them. A majority of
 * voters, all of them members, must hold the entry in one epoch, together with a view of that
 * epoch.
 */
final class StabilityChecker extends Checker {
  /** What has been acknowledged in one epoch. */
  private static final class Tally {
    final View first;
    final List<View> views = new ArrayList<>();
    final Map<NodeId, Long> held = new TreeMap<>();
    final Set<NodeId> voters = new TreeSet<>();

    Tally(View first) {
      this.first = first;
    }

    /**
     * Each view's members answer for the entries from that view to the next, and for the next
     * itself if that only adds a seat.
     */
    long safeIndex() {
      long endIndex = Long.MAX_VALUE;
      for (View view : views.reversed()) {
        int majority = view.lineup().replicas().size() / 2 + 1;
        long[] ascending = view.members().stream().mapToLong(this::countedFor).sorted().toArray();
        long index = ascending.length < majority ? 0 : ascending[ascending.length - majority];
        if (index >= view.index()) {
          return Math.min(index, endIndex);
        }
        endIndex = view.cause() == View.Cause.SEATED ? view.index() : view.index() - 1;
      }
      return 0;
    }

    /** The view of a wider flush is the only entry that others than voters make stable. */
    long countedFor(NodeId node) {
      long index = held.getOrDefault(node, 0L);
      boolean wide = first.cause() != View.Cause.FAILOVER && first.cause() != View.Cause.HANDOVER;
      return voters.contains(node) ? index : wide ? Math.min(index, first.index()) : 0;
    }
  }

  private final Map<Epoch, Tally> tallies = new HashMap<>();
  private final Map<Integer, Long> safeIndexes = new HashMap<>();

  StabilityChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case ViewLogged(var replica, var view) when replica.node().equals(view.sequencer()) ->
          add(replica, view);
      case Acknowledged ack -> count(ack);
      case Delivered delivered -> check(delivered.replica(), delivered.after());
      case ViewDelivered delivered -> check(delivered.replica(), delivered.after());
      default -> {}
    }
  }

  private void add(ReplicaId sequencer, View view) {
    Tally tally = tallies.computeIfAbsent(view.epoch(), _ -> new Tally(view));
    if (tally.views.isEmpty()) {
      checkCut(history.head(sequencer.group()), view);
    } else if (view.index() <= tally.views.getLast().index()) {
      return; // The former sequencer is copying the view back from another log.
    }
    tally.views.add(view);
    // A sequencer acknowledges nothing aloud, so it is taken to hold all that it orders.
    count(new Acknowledged(sequencer, view.epoch(), Long.MAX_VALUE, true));
  }

  private void count(Acknowledged ack) {
    Tally tally = requireNonNull(tallies.get(ack.epoch()));
    tally.held.merge(ack.replica().node(), ack.index(), Math::max);
    if (ack.asVoter()) {
      tally.voters.add(ack.replica().node());
    }
    long safeIndex = tally.safeIndex();
    safeIndexes.merge(ack.replica().group(), safeIndex, Math::max);
    for (View view : tally.views.reversed()) {
      if (view.index() <= safeIndex) {
        history.noteStable(ack.replica().group(), view);
        break;
      }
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
        !supersedes || view.index() > head.index() || view.isRecovery(),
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

package io.viewq.simulator.check;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.Stopped;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Promise 5: there is one chain of views, each with a majority of the one before, and a group takes
 * writes only from the members of its view and only while a majority of them run.
 */
final class PrimaryViewChecker extends Checker {

  private final Map<ReplicaId, Long> downSinceMillis = new HashMap<>();

  PrimaryViewChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Started started -> downSinceMillis.remove(started.replica());
      case Stopped(var replica) -> downSinceMillis.put(replica, history.nowMillis());
      case ViewDelivered(var replica, var view, var after) when history.isNews(replica, after) ->
          checkSuccession(history.head(replica.group()).view(), view);
      case Delivered delivered when history.isNews(delivered.replica(), delivered.after()) ->
          checkWrite(history.head(delivered.replica().group()).view(), delivered);
      default -> {}
    }
  }

  private void checkSuccession(Optional<View> previous, View view) {
    require(view.id() == previous.map(View::id).orElse(0L) + 1, "a view is misnumbered", view);
    require(
        2 * view.members().size() > view.lineup().replicas().size(),
        "a view is smaller than a majority",
        view);
    require(view.members().contains(view.sequencer()), "a sequencer is no member", view);
    if (previous.isPresent() && !view.isRecovery()) {
      require(
          holdsForMost(previous.get(), view.members()::contains)
              || endsLoneMove(previous.get(), view),
          "a view lacks a majority of the one before",
          previous.get(),
          view);
    }
  }

  /** A group of one moves through a view of two, of which only the newcomer can stay. */
  private static boolean endsLoneMove(View previous, View view) {
    return view.cause() == View.Cause.RELEASED
        && view.lineup().replicas().size() == 1
        && previous.members().containsAll(view.members());
  }

  private void checkWrite(Optional<View> current, Delivered delivered) {
    require(
        current.filter(View::founded).isPresent(),
        "a message was delivered before the group was founded",
        delivered.replica(),
        delivered.after());
    View view = current.orElseThrow();
    require(
        view.members().contains(delivered.sender()),
        "a message came from outside the view",
        delivered.sender(),
        delivered.after(),
        view);
    long sentMillis = history.multicastMillis(delivered.messages().getLast());
    Predicate<NodeId> wasUp =
        node ->
            downSinceMillis.getOrDefault(
                    new ReplicaId(node, delivered.replica().group()), sentMillis)
                >= sentMillis;
    require(
        holdsForMost(view, wasUp),
        "a write went through while most of the view was down",
        delivered.after(),
        view);
  }

  private static boolean holdsForMost(View view, Predicate<NodeId> test) {
    return 2 * view.members().stream().filter(test).count() > view.members().size();
  }
}

package io.viewq.simulator.check;

import io.viewq.group.Incarnation;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Acknowledged;
import io.viewq.simulator.observe.Observation.Departed;
import io.viewq.simulator.observe.Observation.DiskHarmed;
import io.viewq.simulator.observe.Observation.Erased;
import io.viewq.simulator.observe.Observation.StateSynced;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Observation.Wished;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Promises 1 and 7, as they bind a move: seats change one at a time, a newcomer holds the log
 * before it has a seat, and a replica gives up its data only with its seat and its vote.
 *
 * <p>The other checkers count majorities of the seats that a view lists, so this one also holds
 * those to what the operator asked for.
 */
final class RosterChecker extends Checker {
  /** A parent and its child have the same incarnation on a node. */
  private record Voter(ReplicaId replica, Incarnation incarnation) {}

  private final int size;
  private final Set<Wished> wishes = new HashSet<>();
  private final Map<ReplicaId, Long> heldAsVoter = new HashMap<>();
  private final Map<ReplicaId, Incarnation> admitted = new HashMap<>();
  private final Set<Voter> erased = new HashSet<>();

  /** An old disk may bring back a replica that was about to depart, or one that was erased. */
  private final Set<NodeId> harmed = new HashSet<>();

  /** Groups are founded with {@code size} seats. */
  RosterChecker(History history, int size) {
    super(history);
    this.size = size;
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case DiskHarmed(var node) -> harmed.add(node);
      case Acknowledged ack when ack.asVoter() ->
          heldAsVoter.merge(ack.replica(), ack.index(), Math::max);
      case ViewDelivered(var replica, var view, var after) when history.isNews(replica, after) ->
          history
              .head(replica.group())
              .view()
              .ifPresentOrElse(last -> check(replica, last, view), () -> checkFirst(view));
      case Wished wish -> wishes.add(wish);
      case Departed(var replica) when !harmed.contains(replica.node()) -> checkDeparture(replica);
      case Erased(var replica) when admitted.containsKey(replica) ->
          erased.add(new Voter(replica, admitted.remove(replica)));
      case StateSynced state when !state.admitted().equals(Incarnation.NONE) -> check(state);
      default -> {}
    }
  }

  private void checkFirst(View view) {
    require(view.lineup().replicas().size() == size, "a group was founded at the wrong size", view);
  }

  private void check(ReplicaId replica, View previous, View view) {
    if (view.isRecovery()) {
      return;
    }
    Lineup before = previous.lineup();
    Lineup after = view.lineup();
    var come = after.replicas().stream().filter(node -> !before.seats(node)).toList();
    var gone = before.replicas().stream().filter(node -> !after.seats(node)).toList();
    require(come.size() + gone.size() <= 1, "a view changed more than one seat", previous, view);
    require(
        after.wish().version() >= before.wish().version(),
        "a stale wish undid a newer one",
        previous,
        view);
    require(
        gone.isEmpty() || after.replicas().size() >= after.wish().replicas().size(),
        "a move left the group a replica short",
        view);
    require(
        after.wish().equals(before.wish())
            || wishes.contains(new Wished(replica.group(), after.wish())),
        "a group took up a wish that nobody had made",
        view);
    require(
        come.stream().allMatch(after.wish()::wants) && gone.stream().noneMatch(after.wish()::wants),
        "a seat changed hands against the wish",
        previous,
        view);
    for (NodeId newcomer : come) {
      long heldIndex = heldAsVoter.getOrDefault(new ReplicaId(newcomer, replica.group()), 0L);
      require(heldIndex >= previous.index(), "a newcomer was seated before it had caught up", view);
    }
  }

  /** A seat is gone once its release is stable. All appliers may be slow to deliver that. */
  private void checkDeparture(ReplicaId replica) {
    heldAsVoter.remove(replica);
    Predicate<View> seats = view -> view.lineup().seats(replica.node());
    require(
        history.head(replica.group()).view().filter(seats).isEmpty()
            || history.undeliveredStableView(replica.group()).filter(seats.negate()).isPresent(),
        "a replica departed while it had a seat",
        replica);
  }

  private void check(StateSynced state) {
    admitted.put(state.replica(), state.admitted());
    require(
        !erased.contains(new Voter(state.replica(), state.admitted()))
            || harmed.contains(state.replica().node()),
        "a replica took up the vote of one that was erased",
        state);
  }
}

package io.viewq.simulator.check;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Checkpoint;
import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.ProofLost;
import io.viewq.simulator.observe.Observation.ReplicaAnswered;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.StateSynced;
import io.viewq.simulator.observe.Observation.StatusChanged;
import io.viewq.simulator.observe.Observation.Tenured;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Promise 7: a node whose disk may have forgotten catches up before it votes or answers. */
final class CatchUpChecker extends Checker {
  private record Voter(ReplicaId replica, Incarnation incarnation) {}

  private final Set<Voter> discredited = new HashSet<>();
  private final Map<Voter, Long> headAtBirth = new HashMap<>();

  CatchUpChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case ProofLost(var node) -> discredit(node, Incarnation.NONE);
      // A node's other disks are good until this one is admitted.
      case StateSynced state when state.admitted().equals(history.incarnationOf(state.replica())) ->
          discredit(state.replica().node(), state.admitted());
      case Started started -> checkStart(new Voter(started.replica(), started.incarnation()));
      // A child's first voters were born in the parent, and may lag like any others.
      case Forked(_, int child, var first) ->
          first
              .view()
              .orElseThrow()
              .roster()
              .admissions()
              .forEach(
                  seat ->
                      headAtBirth.putIfAbsent(
                          new Voter(new ReplicaId(seat.node(), child), seat.incarnation()),
                          first.position()));
      case Tenured(var replica, long tenure) ->
          checkStart(new Voter(replica, history.incarnationOf(replica).during(tenure)));
      case StatusChanged(var replica, var status) when status.ready() -> checkVoter(replica);
      case ReplicaAnswered(var replica, long position) ->
          require(
              position <= history.reachedBy(replica).position(),
              "a replica answered from a position that it had not reached",
              replica,
              position);
      default -> {}
    }
  }

  private void discredit(NodeId node, Incarnation except) {
    headAtBirth.keySet().stream()
        .filter(voter -> voter.replica.node().equals(node) && !voter.incarnation.hasStartOf(except))
        .forEach(discredited::add);
  }

  private void checkStart(Voter voter) {
    require(!discredited.contains(voter), "a node kept its incarnation without proof", voter);
    headAtBirth.putIfAbsent(voter, history.head(voter.replica.group()).position());
  }

  private void checkVoter(ReplicaId replica) {
    Voter voter = new Voter(replica, history.incarnationOf(replica));
    Checkpoint reached = history.reachedBy(replica);
    Optional<Incarnation> seat =
        reached.view().map(view -> view.roster().incarnationOf(replica.node()));
    require(
        seat.equals(Optional.of(voter.incarnation)),
        "a replica is ready without having delivered its admission",
        replica,
        reached);
    require(
        reached.position() >= requireNonNull(headAtBirth.get(voter)),
        "a replica is ready without having caught up",
        replica,
        reached);
  }
}

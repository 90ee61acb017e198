package io.viewq.simulator.check;

import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.DiskSwapped;
import io.viewq.simulator.observe.Observation.Promised;
import io.viewq.simulator.observe.Observation.ProofLost;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Observation.ViewLogged;
import io.viewq.simulator.observe.ReplicaId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Promises 5 and 7, as they bind a flush: it is judged by who had really promised when its view was
 * appended. The view's members do not show that, since they include the absent.
 */
final class FlushChecker extends Checker {
  /** The promises for one epoch, up to the moment that its view was appended. */
  private static final class Poll {
    /** A node that changes its data path may answer once from each disk. */
    final Map<NodeId, Set<Incarnation>> answered = new TreeMap<>();

    /** Those who answered and cannot have forgotten it since. */
    final Set<NodeId> bound = new TreeSet<>();

    /** Who was bound, after each answer. */
    final List<Set<NodeId>> moments = new ArrayList<>();

    boolean closed;
  }

  private final Map<Epoch, Poll> polls = new HashMap<>();

  FlushChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Promised(var replica, var epoch) -> answer(pollOf(epoch), replica);
      case ProofLost(var node) -> unbind(node);
      case DiskSwapped(var node) -> unbind(node);
      case ViewLogged(var replica, var view) -> close(pollOf(view.epoch()), replica, view);
      case ViewDelivered(var replica, var view, var after) when history.isNews(replica, after) ->
          history
              .head(replica.group())
              .view()
              .filter(previous -> !previous.epoch().equals(view.epoch()))
              .ifPresent(previous -> check(pollOf(view.epoch()), previous, view));
      default -> {}
    }
  }

  private void unbind(NodeId node) {
    polls.values().forEach(poll -> poll.bound.remove(node));
  }

  private Poll pollOf(Epoch epoch) {
    return polls.computeIfAbsent(epoch, _ -> new Poll());
  }

  private void answer(Poll poll, ReplicaId replica) {
    if (!poll.closed) {
      noteAnswer(poll, replica);
      poll.bound.add(replica.node());
      poll.moments.add(Set.copyOf(poll.bound));
    }
  }

  private void noteAnswer(Poll poll, ReplicaId replica) {
    poll.answered
        .computeIfAbsent(replica.node(), _ -> new HashSet<>())
        .add(history.incarnationOf(replica));
  }

  private void close(Poll poll, ReplicaId candidate, View view) {
    if (poll.closed) {
      return;
    }
    poll.closed = true;
    noteAnswer(poll, candidate);
    Lineup lineup = view.lineup();
    int size = lineup.replicas().size();
    int neededAtOnce =
        switch (view.cause()) {
          case COLD_START -> Math.min(size / 2 + 2, size);
          case FULL_ROSTER -> size;
          default -> 0;
        };
    Set<NodeId> answered = poll.answered.keySet();
    require(
        seatedAmong(answered, lineup) >= neededAtOnce,
        "too few disks answered to outvote an old one",
        view,
        answered);
    long mostBoundAtOnce =
        poll.moments.stream().mapToLong(bound -> seatedAmong(bound, lineup)).max().orElse(0);
    // The candidate was bound throughout.
    require(
        mostBoundAtOnce + 1 >= neededAtOnce,
        "a wider flush counted a promise that may have been forgotten",
        view,
        answered);
  }

  private static long seatedAmong(Set<NodeId> nodes, Lineup lineup) {
    return lineup.replicas().stream().filter(nodes::contains).count();
  }

  private void check(Poll poll, View previous, View view) {
    if (view.isRecovery()) {
      return;
    }
    Set<NodeId> answered = poll.answered.keySet();
    require(
        2 * previous.members().stream().filter(answered::contains).count()
            > previous.members().size(),
        "a flush lacked a majority of the previous view",
        previous,
        view,
        answered);
    if (view.cause() == View.Cause.FAILOVER || view.cause() == View.Cause.HANDOVER) {
      long voters =
          previous.lineup().replicas().stream()
              .filter(
                  node ->
                      poll.answered
                          .getOrDefault(node, Set.of())
                          .contains(previous.roster().incarnationOf(node)))
              .count();
      require(
          2 * voters > previous.lineup().replicas().size(),
          "a flush lacked a majority of voters",
          previous,
          view,
          answered);
    }
  }
}

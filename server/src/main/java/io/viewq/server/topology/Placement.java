package io.viewq.server.topology;

import io.viewq.group.Assignment;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.function.Predicate;

/**
 * Where one group is, and where it is going.
 *
 * @param assignment its roster as last reported, and the one step that it has been asked to take
 * @param target its replicas once all steps are taken, in the order in which they prefer to be the
 *     sequencer
 * @param founded whether it has reported that it exists. Until then it takes no step, so a map that
 *     moves a group always forbids founding it again
 */
public record Placement(Assignment assignment, List<NodeId> target, boolean founded) {
  public Placement {
    target = List.copyOf(target);
  }

  static Placement at(List<NodeId> replicas) {
    return new Placement(Assignment.founding(replicas), replicas, /* founded= */ false);
  }

  /** Returns the nodes that have a seat, in the order in which they prefer to be the sequencer. */
  public List<NodeId> replicas() {
    return assignment.lineup().replicas();
  }

  /** Returns the replicas as they will be once the step under way is over. */
  public List<NodeId> wish() {
    return assignment.wish().replicas();
  }

  /** Returns the nodes to which the step under way is copying the group. */
  public List<NodeId> arriving() {
    return without(wish(), replicas());
  }

  /** Returns the nodes from which the step under way takes the group. */
  public List<NodeId> departing() {
    return without(replicas(), wish());
  }

  /** Counts the replicas that have yet to move, including one that is on its way. */
  public int movesLeft() {
    return departing().size() + without(target, wish()).size();
  }

  public boolean hasArrived() {
    return assignment.isSettled() && wish().equals(target);
  }

  /** Whether a replica has yet to move, and no step is under way. */
  public boolean awaitsItsTurn() {
    return assignment.isSettled() && movesLeft() > 0;
  }

  /**
   * Returns the nodes of the target that are silent, unless the others are a majority there. A map
   * that came back with an empty disk may show a move as it began, long after its end. Were the old
   * nodes to start the group empty, they would outrank the intact copies on these.
   */
  public List<NodeId> silentHeirs(Predicate<NodeId> hasAnswered) {
    List<NodeId> silent = target.stream().filter(hasAnswered.negate()).toList();
    return Majority.spare(target.size() - silent.size(), target.size()) < 0 ? silent : List.of();
  }

  /** Whether it is going, or has gone, to other nodes than a replica's lineup has. */
  public boolean mayBeElsewhereThan(Lineup lineup) {
    return assignment.lineup().generation() > lineup.generation()
        || !replicas().containsAll(target);
  }

  /** Whether it has ever been asked to take a step. */
  public boolean hasSetOut() {
    return !assignment.equals(Assignment.founding(replicas()));
  }

  Placement towards(List<NodeId> newTarget) {
    return new Placement(assignment, newTarget, founded);
  }

  Placement wishing(List<NodeId> replicas) {
    return new Placement(assignment.wishing(replicas), target, founded);
  }

  /** Returns it without the step under way, and with the same target. */
  Placement calledOff() {
    return wishing(replicas().subList(0, target.size()));
  }

  Placement recording(Lineup lineup) {
    return new Placement(
        assignment.merge(new Assignment(lineup.wish(), lineup)), target, /* founded= */ true);
  }

  static List<NodeId> without(List<NodeId> nodes, List<NodeId> others) {
    return nodes.stream().filter(node -> !others.contains(node)).toList();
  }
}

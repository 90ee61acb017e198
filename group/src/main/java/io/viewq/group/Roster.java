package io.viewq.group;

import java.util.List;

/** A group's replicas, each with the incarnation that may vote for it. */
public record Roster(List<Seat> seats) {
  /** One replica's place in the roster. */
  public record Seat(NodeId node, Incarnation incarnation) {}

  public Roster {
    seats = List.copyOf(seats);
  }

  /** Returns a roster in which nobody may vote yet. */
  public static Roster vacant(List<NodeId> nodes) {
    return new Roster(
        nodes.stream().sorted().map(node -> new Seat(node, Incarnation.NONE)).toList());
  }

  /** Returns the incarnation that may vote for the node, or {@link Incarnation#NONE}. */
  public Incarnation incarnationOf(NodeId node) {
    for (Seat seat : seats) {
      if (seat.node.equals(node)) {
        return seat.incarnation;
      }
    }
    return Incarnation.NONE;
  }

  /** Returns this roster with the node's seat given to the incarnation. */
  public Roster admit(NodeId node, Incarnation incarnation) {
    Seat admitted = new Seat(node, incarnation);
    return new Roster(seats.stream().map(s -> s.node.equals(node) ? admitted : s).toList());
  }
}

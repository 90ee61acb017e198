package io.viewq.group;

import java.util.List;
import java.util.stream.Stream;

/**
 * A group's replicas, each with the incarnation that may vote for it.
 *
 * @param admissions at most one for each node that the lineup names. A recruit's is ready for when
 *     it gets its seat
 */
public record Roster(Lineup lineup, List<Admission> admissions) {
  /** The one incarnation of a node that the group vouches for. */
  public record Admission(NodeId node, Incarnation incarnation) {}

  public Roster {
    admissions = List.copyOf(admissions);
  }

  /** Returns a new group's roster, in which nobody may vote yet. */
  public static Roster vacant(List<NodeId> nodes) {
    return new Roster(Lineup.founding(nodes), List.of());
  }

  /** Returns the incarnation that is admitted for the node, or {@link Incarnation#NONE}. */
  public Incarnation incarnationOf(NodeId node) {
    for (Admission admission : admissions) {
      if (admission.node.equals(node)) {
        return admission.incarnation;
      }
    }
    return Incarnation.NONE;
  }

  /** Returns this roster with the incarnation admitted, in place of any other of that node. */
  public Roster admit(NodeId node, Incarnation incarnation) {
    Stream<Admission> others = admissions.stream().filter(it -> !it.node.equals(node));
    return new Roster(
        lineup, Stream.concat(others, Stream.of(new Admission(node, incarnation))).toList());
  }

  /** Returns the roster of the next lineup. */
  public Roster with(Lineup next) {
    return new Roster(next, admissions.stream().filter(it -> next.names(it.node)).toList());
  }
}

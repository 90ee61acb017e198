package io.viewq.group;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the hosts have on record about one group. They keep it outside the group, durably, and tell
 * it to every replica. It may be late, but it never goes back: see {@link #merge}.
 *
 * <p>A host runs a replica on each of its {@link #nodes}, and on any other node that still stores
 * one, until that has {@linkplain RosterStatus#departed departed}.
 *
 * @param wish where the group should live
 * @param lineup the newest that any replica has shown in {@link RosterStatus#lineup}. A recruit
 *     gets its seat only once it is on record here, so every replica with a vote can be found
 */
public record Assignment(Wish wish, Lineup lineup) {
  /** Returns the assignment of a new group, whose replicas are in order of preference. */
  public static Assignment founding(List<NodeId> replicas) {
    Lineup lineup = Lineup.founding(replicas);
    return new Assignment(lineup.wish(), lineup);
  }

  /** Returns the newer wish with the newer lineup. */
  public Assignment merge(Assignment other) {
    return new Assignment(wish.orNewer(other.wish), lineup.orNewer(other.lineup));
  }

  /** Returns this assignment with a new wish for these replicas, in order of preference. */
  public Assignment wishing(List<NodeId> replicas) {
    return new Assignment(new Wish(wish.version() + 1, replicas), lineup);
  }

  /** Returns this assignment with a lineup that a replica has shown, if that is newer. */
  public Assignment recording(Lineup shown) {
    return new Assignment(wish, lineup.orNewer(shown));
  }

  /** Whether the node should run a replica. */
  public boolean names(NodeId node) {
    return lineup.names(node) || wish.wants(node);
  }

  /** Returns the nodes that should run a replica. */
  public List<NodeId> nodes() {
    return Stream.concat(lineup.nodes().stream(), wish.replicas().stream())
        .filter(this::names)
        .distinct()
        .toList();
  }

  /** Whether the group has arrived where it should live. */
  public boolean isSettled() {
    return lineup.isSettled() && lineup.wish().equals(wish);
  }
}

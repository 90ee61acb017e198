package io.viewq.group.sequencer;

import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.local.Local;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Chooses the next view while the sequencer lives. Each changes at most one replica, and follows a
 * stable view, so the majorities of any two neighbours overlap.
 */
final class Membership {
  /** Every smaller view makes the group less available, so removal is slow and return is prompt. */
  private static final long REMOVAL_MILLIS = 8_000;

  private final Local local;
  private final List<Progress> replicas;
  private final Quorums quorums;

  Membership(Local local, List<Progress> replicas, Quorums quorums) {
    this.local = local;
    this.replicas = replicas;
    this.quorums = quorums;
  }

  /** Returns a view to follow the stable one, if any is called for and could become stable. */
  Optional<View> propose(View current, boolean awaitsOpening) {
    Stream<View> opening = awaitsOpening ? opening(current).stream() : Stream.empty();
    Stream<View> joins =
        replicas.stream().filter(r -> mayJoin(r, current)).map(r -> join(r, current));
    Stream<View> removals =
        replicas.stream().filter(r -> mustGo(r, current)).map(r -> removal(r.node(), current));
    return Stream.concat(opening, Stream.concat(joins, removals))
        .filter(quorums::canServe)
        .findFirst();
  }

  /**
   * A log without a founding view may be discarded by any flush that the whole roster answers. So
   * the group is founded only when all replicas are voters, and can lose a minority from then on.
   */
  private Optional<View> opening(View current) {
    if (current.founded()) {
      long outageMillis = local.groupClock().outageMillis(local.groupClock().now());
      String gap = outageMillis == Long.MAX_VALUE ? "a restart" : outageMillis / 1000 + " s";
      return Optional.of(open(current, Cause.RESUMED, "serving again after " + gap, outageMillis));
    }
    return replicas.stream().allMatch(replica -> replica.votesIn(current))
        ? Optional.of(open(current, Cause.FOUNDED, "every replica has become a voter", 0))
        : Optional.empty();
  }

  private static boolean mayJoin(Progress replica, View current) {
    return replica.isInStep()
        && !(current.members().contains(replica.node()) && replica.isSeatedIn(current.roster()));
  }

  private boolean mustGo(Progress replica, View current) {
    return replica.unresponsiveMillis() > REMOVAL_MILLIS
        && current.members().contains(replica.node())
        && !replica.node().equals(local.self());
  }

  private View join(Progress replica, View current) {
    TreeSet<NodeId> members = new TreeSet<>(current.members());
    members.add(replica.node());
    String how = replica.isSeatedIn(current.roster()) ? " is back" : " caught up and is admitted";
    Roster roster = current.roster().admit(replica.node(), replica.incarnation());
    return change(current, List.copyOf(members), roster, Cause.JOINED, replica.node() + how);
  }

  private View removal(NodeId node, View current) {
    List<NodeId> members = current.members().stream().filter(m -> !m.equals(node)).toList();
    String reason = local.suspicions().describe(node) + " and is removed";
    return change(current, members, current.roster(), Cause.REMOVED, reason);
  }

  private View open(View current, Cause cause, String reason, long outageMillis) {
    return next(current, current.members(), current.roster(), cause, reason, outageMillis);
  }

  private View change(View current, List<NodeId> members, Roster roster, Cause cause, String why) {
    return next(current, members, roster, cause, why, 0);
  }

  private View next(
      View current, List<NodeId> members, Roster roster, Cause cause, String why, long outage) {
    return new View(
        current.id() + 1,
        local.log().last() + 1,
        current.epoch(),
        current.sequencer(),
        members,
        roster,
        cause,
        why,
        current.founded() || cause == Cause.FOUNDED,
        outage,
        current.downtimeMillis());
  }
}

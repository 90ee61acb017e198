package io.viewq.group.sequencer;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.local.Local;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the next view while the sequencer lives. Each changes at most one replica, and follows a
 * stable view, so the majorities of any two neighbours overlap.
 */
final class Membership {
  /** Every smaller view makes the group less available, so removal is slow and return is prompt. */
  private static final long REMOVAL_MILLIS = 8_000;

  private final Local local;
  private final ReplicaFeeds replicas;
  private final Quorums quorums;
  private final RosterMoves moves;

  Membership(Local local, ReplicaFeeds replicas, Quorums quorums, RosterMoves moves) {
    this.local = local;
    this.replicas = replicas;
    this.quorums = quorums;
    this.moves = moves;
  }

  /** Returns a view to follow the stable one, if any is called for and could become stable. */
  Optional<View> propose(View current, OptionalLong outageMillis) {
    if (outageMillis.isEmpty() && !moves.isWanted(current) && !needsOtherMembers(current)) {
      return Optional.empty();
    }
    Stream<NextView> opening =
        outageMillis.isPresent()
            ? opening(current, outageMillis.getAsLong()).stream()
            : Stream.empty();
    Stream<NextView> joins =
        replicas.seatedIn(current).filter(r -> mayJoin(r, current)).map(r -> join(r, current));
    Stream<NextView> removals =
        replicas.seatedIn(current).filter(r -> mustGo(r, current)).map(r -> removal(r, current));
    // Slow disks that are out of step may never all be free of a stall at once.
    return firstOf(opening, current, quorums::canServeSlowly)
        .or(() -> firstOf(Stream.concat(joins, removals), current, quorums::canServe))
        .or(() -> firstOf(moves.steps(current), current, quorums::canMoveTo));
  }

  private boolean needsOtherMembers(View current) {
    for (NodeId node : current.lineup().replicas()) {
      ReplicaProgress replica = replicas.of(node);
      if (mustGo(replica, current) || (!replica.votesIn(current) && mayJoin(replica, current))) {
        return true;
      }
    }
    return false;
  }

  private Optional<View> firstOf(Stream<NextView> changes, View current, Predicate<View> isViable) {
    return changes
        .map(change -> change.following(current, local.log().last() + 1))
        .filter(isViable)
        .findFirst();
  }

  /**
   * A log without a founding view may be discarded by any flush that the whole roster answers. So
   * the group is founded only when all replicas are voters, and can lose a minority from then on.
   */
  private Optional<NextView> opening(View current, long outageMillis) {
    if (current.founded()) {
      String gap = outageMillis == Long.MAX_VALUE ? "a restart" : outageMillis / 1000 + " s";
      return Optional.of(
          NextView.of(current, Cause.RESUMED, "serving again after " + gap)
              .afterOutage(outageMillis));
    }
    return replicas.seatedIn(current).allMatch(replica -> replica.votesIn(current))
        ? Optional.of(NextView.of(current, Cause.FOUNDED, "every replica has become a voter"))
        : Optional.empty();
  }

  private static boolean mayJoin(ReplicaProgress replica, View current) {
    return replica.isInStep()
        && !(current.members().contains(replica.node()) && replica.isAdmittedIn(current.roster()));
  }

  private boolean mustGo(ReplicaProgress replica, View current) {
    return replica.unresponsiveMillis() > REMOVAL_MILLIS
        && current.members().contains(replica.node())
        && !replica.node().equals(local.self());
  }

  private static NextView join(ReplicaProgress replica, View current) {
    String how = replica.isAdmittedIn(current.roster()) ? " is back" : " caught up and is admitted";
    return NextView.of(current, Cause.JOINED, replica.node() + how)
        .withMember(replica.node())
        .with(current.roster().admit(replica.node(), replica.incarnation()));
  }

  private NextView removal(ReplicaProgress replica, View current) {
    NodeId node = replica.node();
    return NextView.of(
            current, Cause.REMOVED, local.suspicions().describe(node) + " and is removed")
        .withoutMember(node);
  }
}

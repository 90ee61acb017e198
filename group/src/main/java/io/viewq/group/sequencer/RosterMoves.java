package io.viewq.group.sequencer;

import static java.util.Comparator.comparing;

import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.Wish;
import io.viewq.group.local.Local;
import java.util.List;
import java.util.stream.Stream;

/**
 * Walks the roster towards the wish. Each step is a view, and the roster alone says which is next,
 * so after a flush the new sequencer goes on from whatever step the cut kept.
 *
 * <ol>
 *   <li><b>Heed</b> a newer wish. The newcomers now copy the group, and count for nothing.
 *   <li><b>Enlist</b> one that has caught up. It is a voter once it knows that view to be stable.
 *   <li><b>Seat</b> it. The roster has one seat too many, and a majority is one more.
 *   <li><b>Release</b> an unwanted replica.
 * </ol>
 *
 * One view cannot do both of the last two: the majorities before and after it need not overlap.
 */
final class RosterMoves {
  private final Local local;
  private final ReplicaFeeds replicas;

  RosterMoves(Local local, ReplicaFeeds replicas) {
    this.local = local;
    this.replicas = replicas;
  }

  /** Whether a move is under way or wished for. If not, there are no {@link #steps}. */
  boolean isWanted(View current) {
    return !current.lineup().isSettled()
        || local.location().assignment().wish().version() > current.lineup().wish().version();
  }

  /** Returns the steps that might follow a stable view, the best first. */
  Stream<NextView> steps(View current) {
    Lineup lineup = current.lineup();
    Wish wish = local.location().assignment().wish();
    if (!current.founded()) {
      return Stream.empty();
    }
    if (wish.version() > lineup.wish().version()) {
      return Stream.of(heed(wish, current));
    }
    if (lineup.isSettled()) {
      return Stream.empty();
    }
    if (hasSeatTooMany(lineup)) {
      return unwanted(current).map(replica -> release(replica.node(), current));
    }
    ReplicaProgress recruit = lineup.recruit() == null ? null : replicas.of(lineup.recruit());
    if (recruit != null && recruit.isInStep() && recruit.isAdmittedIn(current.roster())) {
      return maySit(recruit, current) ? Stream.of(seat(recruit.node(), current)) : Stream.empty();
    }
    return newcomers(lineup).stream()
        .map(replicas::of)
        .filter(ReplicaProgress::isInStep)
        .map(newcomer -> enlist(newcomer, current));
  }

  static boolean hasSeatTooMany(Lineup lineup) {
    return lineup.replicas().size() > lineup.wish().replicas().size();
  }

  private static List<NodeId> newcomers(Lineup lineup) {
    return lineup.wish().replicas().stream().filter(node -> !lineup.seats(node)).toList();
  }

  /**
   * Those that are of no use go first. The sequencer goes only after a {@link SequencerHandover}.
   */
  private Stream<ReplicaProgress> unwanted(View current) {
    return replicas
        .seatedIn(current)
        .filter(replica -> !current.lineup().wish().wants(replica.node()))
        .filter(replica -> !replica.node().equals(local.self()))
        .sorted(comparing(replica -> replica.votesIn(current) && replica.isInStep()));
  }

  /**
   * A recruit that holds its enlistment will not depart on the word of an older assignment, and one
   * that is on record is restarted by its host whatever befalls it.
   */
  private boolean maySit(ReplicaProgress recruit, View current) {
    return recruit.isVoter()
        && recruit.match() >= current.index()
        && isOnRecord(current.lineup())
        && silentLeavers(current).isEmpty();
  }

  /**
   * These are removed from the view before a seat is added. A release needs a majority of the
   * members, which with them could take the newcomer too.
   */
  private List<NodeId> silentLeavers(View current) {
    return unwanted(current)
        .filter(replica -> current.members().contains(replica.node()) && !replica.isResponsive())
        .map(ReplicaProgress::node)
        .toList();
  }

  private boolean isOnRecord(Lineup lineup) {
    return local.location().assignment().lineup().generation() >= lineup.generation();
  }

  private static NextView heed(Wish wish, View current) {
    return NextView.of(current, Cause.WISHED, "the group is wanted on " + wish.replicas())
        .with(current.roster().with(current.lineup().heeding(wish)));
  }

  private static NextView enlist(ReplicaProgress newcomer, View current) {
    Roster roster = current.roster().with(current.lineup().enlisting(newcomer.node()));
    return NextView.of(current, Cause.ENLISTED, newcomer.node() + " has copied the group")
        .with(roster.admit(newcomer.node(), newcomer.incarnation()));
  }

  private static NextView seat(NodeId recruit, View current) {
    return NextView.of(current, Cause.SEATED, recruit + " takes a seat")
        .withMember(recruit)
        .with(current.roster().with(current.lineup().seatingRecruit()));
  }

  private static NextView release(NodeId node, View current) {
    return NextView.of(current, Cause.RELEASED, node + " gives up its seat")
        .withoutMember(node)
        .with(current.roster().with(current.lineup().releasing(node)));
  }

  /** Says what holds up a move that is under way. */
  String waitingFor(View current) {
    Lineup lineup = current.lineup();
    NodeId recruit = lineup.recruit();
    if (!current.founded()) {
      return "the group to be founded";
    }
    if (current.index() > local.log().stable() || steps(current).findAny().isPresent()) {
      return "a majority to take the next step";
    }
    if (hasSeatTooMany(lineup)) {
      return local.self() + " to hand over";
    }
    if (recruit != null && replicas.of(recruit).isInStep()) {
      if (!isOnRecord(lineup)) {
        return recruit + " to be put on record";
      }
      List<NodeId> silent = silentLeavers(current);
      return silent.isEmpty() ? recruit + " to keep up" : silent + " to answer or be removed";
    }
    List<NodeId> newcomers = newcomers(lineup);
    boolean copying = newcomers.stream().map(replicas::of).anyMatch(ReplicaProgress::isResponsive);
    return newcomers + (copying ? " to copy the group" : " to answer");
  }
}

package io.viewq.group.sequencer;

import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.View;
import io.viewq.group.local.Local;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The sequencer's counting rules: whose word makes an entry stable. At most one view is ever
 * unstable in its epoch, and nothing after that view becomes stable before it.
 */
final class Quorums {
  private final Local local;
  private final List<ReplicaProgress> replicas;
  private final View first;
  private final WiderFlushQuorum widerQuorum;

  private long[] scratch = new long[0];

  Quorums(Local local, List<ReplicaProgress> replicas, View first, WiderFlushQuorum widerQuorum) {
    this.local = local;
    this.replicas = replicas;
    this.first = first;
    this.widerQuorum = widerQuorum;
  }

  /** Whether the flush's view is stable, and with it all that this epoch inherited. */
  boolean isEstablished() {
    return local.log().stable() >= first.index();
  }

  /** Returns how far the log is stable. */
  long stableIndex() {
    View latest = latestView();
    long stable = local.log().stable();
    long held = reachedFor(latest, ReplicaProgress::match);
    if (held >= latest.index()) {
      // A wider flush's rule is for its view alone; what follows needs voters.
      return isEstablished() || !widerQuorum.isWide() ? held : latest.index();
    }
    if (!isEstablished() || stable >= latest.index()) {
      // Copies of an older epoch's entry prove nothing: a log of a later epoch could still win.
      return stable;
    }
    // A seat that is only added needs no more than the roster before it: every majority that could
    // flush, with that seat or without, meets that one. So the newcomer may die at this step.
    long limit = latest.cause() == View.Cause.SEATED ? latest.index() : latest.index() - 1;
    return Math.min(reachedByVoters(stableView(), ReplicaProgress::match), limit);
  }

  /** Returns the last round in which a majority still followed this epoch. */
  long confirmedRound() {
    return isEstablished() ? reachedByVoters(latestView(), ReplicaProgress::round) : 0;
  }

  /** Whether the responsive replicas could make stable what comes next under that view. */
  boolean canServe(View latest) {
    return reachedFor(latest, replica -> replica.isResponsive() ? 1 : 0) == 1;
  }

  /** Like {@link #canServe}, given the time that slow disks take. */
  boolean canServeSlowly(View latest) {
    return reachedFor(latest, replica -> replica.isAlive() ? 1 : 0) == 1;
  }

  /**
   * Like {@link #canServe}, for a step of a move, which may leave the group in need of a replica
   * that it could spare before. One that holds the stable view cannot act on that earlier word.
   */
  boolean canMoveTo(View next) {
    long index = stableView().index();
    return reachedFor(next, replica -> replica.isResponsive() ? replica.match() : 0) >= index;
  }

  /**
   * Whether the latest view lacks voters, although a cold start could rest on the disks that hold
   * it. So it is when some replicas have rebooted, and a voter that must admit them is far behind.
   */
  boolean isHeldByColdQuorumAlone() {
    View view = latestView();
    ToLongFunction<ReplicaProgress> held =
        replica ->
            replica.isResponsive()
                    && view.lineup().seats(replica.node())
                    && replica.hasDiskIn(view.roster())
                ? replica.match()
                : 0;
    return view.index() > local.log().stable()
        && ranked(view.lineup().coldQuorum(), held) >= view.index();
  }

  /**
   * Returns how far a majority of responsive voters hold the log without that replica, or 0 if the
   * group may need it. During a move it may need any that has a vote, or is about to.
   */
  long sparedIndex(ReplicaProgress spared) {
    View view = latestView();
    boolean isInMove =
        !view.lineup().isSettled()
            && (spared.votesIn(view) || spared.node().equals(view.lineup().recruit()));
    if (isInMove || !view.founded() || view.index() > local.log().stable()) {
      return 0;
    }
    long held =
        reachedByVoters(
            view, other -> !other.equals(spared) && other.isResponsive() ? other.match() : 0);
    return held >= view.index() ? held : 0;
  }

  /**
   * Returns the match of the first voter beyond a majority, on whom the next flush may depend. It
   * is 0 if no other is slower, since one slow replica must delay nobody.
   */
  long reserveMatch() {
    View view = latestView();
    long[] match = scratch();
    for (int i = 0; i < match.length; i++) {
      ReplicaProgress replica = replicas.get(i);
      match[i] = replica.votesIn(view) && replica.isInStep() ? replica.match() : 0;
    }
    int reserve = view.lineup().majority() + 1;
    return ranked(reserve + 1, match) == 0 ? 0 : ranked(reserve, match);
  }

  /** Returns the highest value reached by all whom the latest view, and what follows it, need. */
  private long reachedFor(View latest, ToLongFunction<ReplicaProgress> value) {
    if (!isEstablished() && widerQuorum.isWide()) {
      return ranked(
          widerQuorum.needed(),
          replica ->
              widerQuorum.counted().contains(replica.node())
                      && replica.isAdmittedIn(latest.roster())
                  ? value.applyAsLong(replica)
                  : 0);
    }
    long byVoters = reachedByVoters(latest, value);
    if (!isEstablished() || latest.index() <= local.log().stable()) {
      return byVoters;
    }
    // The previous view's members are counted by name, whatever their disks are worth.
    List<NodeId> previous = stableView().members();
    long byPrevious =
        ranked(
            previous.size() / 2 + 1,
            replica -> previous.contains(replica.node()) ? value.applyAsLong(replica) : 0);
    return Math.min(byVoters, byPrevious);
  }

  /** A majority is always of the whole roster, however small the view. */
  private long reachedByVoters(View view, ToLongFunction<ReplicaProgress> value) {
    Roster latestRoster = latestView().roster();
    boolean isPast = view.index() < latestView().index();
    long[] values = scratch();
    for (int i = 0; i < values.length; i++) {
      ReplicaProgress replica = replicas.get(i);
      boolean counts = replica.votesIn(view) && (!isPast || replica.isAdmittedIn(latestRoster));
      values[i] = counts ? value.applyAsLong(replica) : 0;
    }
    return ranked(view.lineup().majority(), values);
  }

  /** Returns the highest value that at least {@code count} replicas have reached. */
  private long ranked(int count, ToLongFunction<ReplicaProgress> value) {
    long[] values = scratch();
    for (int i = 0; i < values.length; i++) {
      values[i] = value.applyAsLong(replicas.get(i));
    }
    return ranked(count, values);
  }

  private static long ranked(int count, long[] values) {
    Arrays.sort(values);
    return count > values.length ? 0 : values[values.length - count];
  }

  /** Returns room for one value of each replica. */
  private long[] scratch() {
    if (scratch.length != replicas.size()) {
      scratch = new long[replicas.size()];
    }
    return scratch;
  }

  private View latestView() {
    return Invariant.present(local.log().lastView());
  }

  private View stableView() {
    return Invariant.present(local.log().stableView());
  }
}

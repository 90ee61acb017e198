package io.viewq.group.replica;

import io.viewq.group.Application;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.RosterStatus;
import io.viewq.group.Status;
import io.viewq.group.Status.Role;
import io.viewq.group.View;
import io.viewq.group.flush.Search;
import io.viewq.group.local.GroupLocation;
import io.viewq.group.local.Local;
import io.viewq.group.member.Deliverer;
import io.viewq.group.member.Follower;
import io.viewq.group.message.ReplicaTrust;
import io.viewq.group.replica.Phase.Departed;
import io.viewq.group.replica.Phase.Flushing;
import io.viewq.group.replica.Phase.Following;
import io.viewq.group.replica.Phase.Sequencing;
import io.viewq.group.replica.Phase.Unattached;
import io.viewq.group.replica.Phase.Wedged;
import io.viewq.group.sequencer.Sequencer;
import io.viewq.group.transfer.SnapshotReceiver;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Works out a replica's {@link Status}, and tells the application when it changes. */
final class StatusReporter {
  /** A follower's estimate of group time moves with every message; less than this is not news. */
  private static final long CLOCK_NEWS_MILLIS = 10;

  /**
   * A follower that is further behind could answer nothing in time. A sequencer that lags hands
   * over, unless no other replica is any better.
   */
  private static final long LONGEST_APPLY_LAG_MILLIS = 3_000;

  private final Local local;
  private final Application application;
  private final Deliverer deliverer;
  private final Search search;
  private final SnapshotReceiver receiver;

  private Status status = Status.STARTING;
  private @Nullable String stoppedFor;

  StatusReporter(
      Local local,
      Application application,
      Deliverer deliverer,
      Search search,
      SnapshotReceiver receiver) {
    this.local = local;
    this.application = application;
    this.deliverer = deliverer;
    this.search = search;
    this.receiver = receiver;
  }

  Status status() {
    return status;
  }

  /** See {@link Replica#stop}. */
  void stop(String waitingFor) {
    stoppedFor = waitingFor;
  }

  RosterStatus rosterStatus(Phase phase) {
    GroupLocation location = local.location();
    Lineup lineup = location.stable();
    String waitsFor = "";
    if (!lineup.isSettled() || location.assignment().wish().version() > lineup.wish().version()) {
      waitsFor =
          phase instanceof Sequencing(Sequencer sequencer)
              ? sequencer.moveWaitsFor()
              : "the sequencer";
    }
    return new RosterStatus(
        lineup, location.peers(), waitsFor, phase instanceof Departed && stoppedFor == null);
  }

  void update(Phase phase) {
    String obstacle = obstacle(phase);
    boolean serving = obstacle == null;
    Role role = role(phase);
    boolean ready =
        serving && role != Role.JOINING && local.state().standing() == ReplicaTrust.VOTER;
    ready &= isInLatestRoster();
    String waitingFor = obstacle != null ? obstacle : ready ? "" : "admission as a voter";
    NodeId sequencer = sequencer(phase);
    long offsetMillis = local.groupClock().offsetMillis();
    if (role != status.role()
        || !Objects.equals(sequencer, status.sequencer())
        || !waitingFor.equals(status.waitingFor())
        || Math.abs(offsetMillis - status.clockOffsetMillis()) > CLOCK_NEWS_MILLIS) {
      status = new Status(role, sequencer, serving, ready, offsetMillis, waitingFor);
      application.statusChanged(status);
    }
  }

  /** A flush goes by the latest view, which may admit another of this node's data directories. */
  private boolean isInLatestRoster() {
    View latest = local.log().lastView();
    return latest != null
        && latest.roster().incarnationOf(local.self()).equals(local.state().incarnation());
  }

  /** Says what keeps the replica from serving; null if nothing does. */
  private @Nullable String obstacle(Phase phase) {
    if (stoppedFor != null) {
      return stoppedFor;
    }
    if (local.outranked().awaitsCopy()) {
      return "its history, which a recovery has outranked, to be set aside"
          + (local.outranked().hasFailedLately()
              ? ". The copy has failed: make room on this node's disk, or see its log"
              : "");
    }
    if (phase.loss() != null) {
      return search.waitingFor();
    }
    if (receiver.isActive()) {
      return "a state transfer";
    }
    if (deliverer.isBlocked() && !(phase instanceof Departed)) {
      return deliverer.obstacle().orElseThrow().waitingFor();
    }
    return switch (phase) {
      case Following _ when deliverer.unappliedMillis() > LONGEST_APPLY_LAG_MILLIS ->
          "its node to apply what it has been given";
      case Following(Follower follower) -> obstacleInEpoch(follower.sequencerStable());
      case Sequencing _ -> obstacleInEpoch(local.log().stable());
      case Wedged _, Flushing _, Unattached _ -> "a flush";
      case Departed _ -> "its host to drop it, since the group has moved away";
    };
  }

  private @Nullable String obstacleInEpoch(long stableIndex) {
    View view = local.log().lastView();
    if (!deliverer.keepsUpWith(stableIndex)
        || view == null
        || !view.epoch().equals(local.state().promised())) {
      return "its turn to catch up with the log";
    }
    if (!view.members().contains(local.self())) {
      return "a view that includes it";
    }
    View delivered = deliverer.delivered().view().orElse(null);
    if (delivered == null || !delivered.founded()) {
      return "every replica to take part in founding the group, and the directory to record that";
    }
    return local.groupClock().hasServedLately() ? null : "a majority to acknowledge the sequencer";
  }

  private Role role(Phase phase) {
    View view = deliverer.delivered().view().orElse(null);
    if (view == null
        || !view.members().contains(local.self())
        || !view.roster().incarnationOf(local.self()).equals(local.state().incarnation())) {
      return Role.JOINING;
    }
    return phase instanceof Sequencing ? Role.SEQUENCER : Role.FOLLOWER;
  }

  private @Nullable NodeId sequencer(Phase phase) {
    return switch (phase) {
      case Sequencing _ -> local.self();
      case Following(Follower follower) when phase.loss() == null -> follower.leader().node();
      default -> null;
    };
  }
}

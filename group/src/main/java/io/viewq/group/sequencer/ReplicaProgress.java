package io.viewq.group.sequencer;

import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.View;
import io.viewq.group.local.Local;
import io.viewq.group.local.Silence;
import io.viewq.group.message.Message;
import io.viewq.group.message.ReplicaReport;
import io.viewq.group.message.ReplicaTrust;
import org.jspecify.annotations.Nullable;

/** What the sequencer knows of one replica in its epoch, itself included. */
final class ReplicaProgress {
  private static final long RESPONSIVE_MILLIS = 1_000;

  /** A replica that lags and acknowledges nothing new for this long is not waited for. */
  private static final long PATIENCE_MILLIS = 100;

  /** So long may one be silent that is catching up, or each hiccup would spoil its snapshot. */
  private static final long ABSENCE_MILLIS = 10_000;

  private final Local local;
  private final NodeId node;
  private final Silence silence;
  private final long beganAt;

  private Incarnation incarnation = Incarnation.NONE;
  private ReplicaTrust standing = ReplicaTrust.BLANK;
  private long match;
  private long round;
  private int reach;

  private long advancedAt;
  private long healthyAt;
  private long unfitAt = Integer.MIN_VALUE;
  private long absentAt = Integer.MIN_VALUE;
  private boolean inStep;
  private boolean wasInStep;

  // The last answer of votesIn, which each acknowledgement asks of every replica.
  private @Nullable View judgedView;
  private boolean votes;

  ReplicaProgress(Local local, NodeId node) {
    this.local = local;
    this.node = node;
    silence = new Silence(local, node);
    beganAt = local.awake().now();
    healthyAt = local.awake().now();
  }

  NodeId node() {
    return node;
  }

  Incarnation incarnation() {
    return incarnation;
  }

  /** Returns how much of the sequencer's log the replica holds on disk. */
  long match() {
    return match;
  }

  /** Returns the last round in which the replica still followed this epoch. */
  long round() {
    return round;
  }

  int reach() {
    return reach;
  }

  void introduce(ReplicaReport report) {
    become(report.incarnation(), report.standing());
  }

  private void become(Incarnation incarnation, ReplicaTrust standing) {
    this.incarnation = incarnation;
    this.standing = standing;
    judgedView = null;
  }

  /** Takes an acknowledgement, and returns false if it is from the replica's earlier self. */
  boolean update(Message.Ack ack) {
    if (!ack.incarnation().equals(incarnation)) {
      if (ack.round() < round) {
        return false;
      }
      become(ack.incarnation(), ack.standing());
      match = 0;
      inStep = false;
    }
    if (ack.standing() == ReplicaTrust.VOTER && !isVoter()) {
      become(incarnation, ReplicaTrust.VOTER);
    }
    silence.restart();
    if (ack.match() > match) {
      match = ack.match();
      advancedAt = local.awake().now();
    }
    round = Math.max(round, ack.round());
    reach = ack.reach();
    if (reach == 0 && local.awake().since(beganAt) > RESPONSIVE_MILLIS) {
      unfitAt = local.awake().now();
    }
    return true;
  }

  void tick() {
    if (isResponsive()) {
      healthyAt = local.awake().now();
    } else {
      absentAt = local.awake().now();
    }
    if (!isResponsive() || match == 0) {
      inStep = false;
    } else if (local.log().bytesAfter(match) <= local.tuning().windowBytes()) {
      inStep = true;
    } else if (local.awake().since(advancedAt) > PATIENCE_MILLIS) {
      inStep = false;
    }
    if (isResponsive()) {
      wasInStep = inStep;
    }
  }

  /** Whether the log is to be kept for it. */
  boolean isWaitedFor() {
    return isResponsive() || (!wasInStep && unresponsiveMillis() < ABSENCE_MILLIS);
  }

  /** Whether it has acknowledged anything in this epoch. */
  boolean hasAnswered() {
    return round > 0;
  }

  boolean isAdmittedIn(Roster roster) {
    return roster.incarnationOf(node).equals(incarnation);
  }

  /** Whether it has the disk that is admitted for it, though it may have rebooted since. */
  boolean hasDiskIn(Roster roster) {
    return standing != ReplicaTrust.BLANK
        && roster.incarnationOf(node).disk() == incarnation.disk();
  }

  boolean isVoter() {
    return standing == ReplicaTrust.VOTER;
  }

  /** Whether its word counts towards a majority of that view. Every member has a seat. */
  @SuppressWarnings("ReferenceEquality") // An equal view only has it worked out again.
  boolean votesIn(View view) {
    if (view != judgedView) {
      judgedView = view;
      votes = isVoter() && isAdmittedIn(view.roster()) && view.members().contains(node);
    }
    return votes;
  }

  boolean isResponsive() {
    return !silence.exceeds(RESPONSIVE_MILLIS) && local.suspicions().trusts(node);
  }

  /** Like {@link #isResponsive}, but it may be waiting for a slow disk. */
  boolean isAlive() {
    return !silence.exceeds(RESPONSIVE_MILLIS) && local.suspicions().isWorthWaitingFor(node);
  }

  /** Whether it has caught up, and has kept moving since. */
  boolean isInStep() {
    return inStep;
  }

  /** Whether it has been unresponsive, in this epoch, within that time. */
  boolean wasAbsentWithin(long millis) {
    return local.awake().since(absentAt) < millis;
  }

  /**
   * Whether it has called itself unfit to take over within that time. All do as an epoch begins,
   * which does not count.
   */
  boolean wasUnfitWithin(long millis) {
    return local.awake().since(unfitAt) < millis;
  }

  long unresponsiveMillis() {
    return local.awake().since(healthyAt);
  }
}

package io.viewq.group.member;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.local.Leader;
import io.viewq.group.local.Local;
import io.viewq.group.log.GroupLog;
import io.viewq.group.message.Message;
import io.viewq.group.message.ReplicaTrust;

/**
 * Copies the sequencer's log and acknowledges what is on disk. Members and outsiders do the same.
 */
public final class Follower {
  private final Local local;
  private final GroupLog log;
  private final Leader sequencer;

  /** This log is known to equal the sequencer's up to here. */
  private long match;

  private long round;
  private long sequencerStable;
  private long wantedIndex;
  private long sparedIndex;

  private long ackedMatch;
  private ReplicaTrust ackedStanding;
  private boolean owesAck;
  private boolean owesMismatch;

  public Follower(Local local, NodeId sequencer, Epoch epoch) {
    this.local = local;
    this.log = local.log();
    this.sequencer = new Leader(local, sequencer, epoch);
    local.state().promise(epoch);
    ackedStanding = local.state().standing();
  }

  public Leader leader() {
    return sequencer;
  }

  public long sequencerStable() {
    return sequencerStable;
  }

  public long wantedIndex() {
    return wantedIndex;
  }

  /** Whether the sequencer's latest word is that the group can do without this log and vote. */
  public boolean isSpared() {
    return sequencer.loss() == null && sparedIndex > log.synced() && !local.outranked().isAtRisk();
  }

  /**
   * Takes an append.
   *
   * @param frozen whether the log is about to be replaced, and must not change
   * @param awaitsSnapshot whether the entries are of no use until a snapshot has come
   */
  public void onAppend(Message.Append append, boolean frozen, boolean awaitsSnapshot) {
    if (append.round() < round && !local.suspicions().trusts(sequencer.node())) {
      // If it is not just late, its machine has been put back, and is filling old places anew.
      return;
    }
    sequencer.heard();
    local.groupClock().follow(append.epoch(), append.times());
    if (append.round() >= round) {
      owesAck |= append.round() > round;
      round = append.round();
      wantedIndex = append.wantedIndex();
      sparedIndex = append.sparedIndex();
    }
    sequencerStable = Math.max(sequencerStable, append.stableIndex());
    if (awaitsSnapshot
        || log.refusesEntries()
        || !local.outranked().mayMerge(append.previous(), append.entries())
        || local.outranked().awaitsCopy()) {
      // A mismatch would only have the entries sent again and again. A later append will cause one.
      owesMismatch = false;
      return;
    }
    owesMismatch = frozen || !log.merge(append.previous(), append.entries());
    if (!owesMismatch) {
      match = Math.max(match, append.previous().index() + append.entries().size());
      log.stabilize(Math.min(sequencerStable, match));
    }
  }

  /** Starts over after a snapshot has replaced the log. */
  public void logReplaced() {
    match = 0;
    ackedMatch = 0;
    owesMismatch = true;
  }

  /**
   * Sends the answer that is due, if any.
   *
   * @param fit whether this replica could take over as the sequencer
   * @param snapshotIndex the place of the snapshot being received, or 0
   */
  public void step(boolean fit, long snapshotIndex) {
    // Holding acknowledgements back closes the sequencer's window until the application catches up.
    long held = log.isBacklogged() ? ackedMatch : Math.min(match, log.synced());
    ReplicaTrust standing = local.state().standing();
    if (!owesAck && !owesMismatch && held == ackedMatch && standing == ackedStanding) {
      return;
    }
    Message.Ack ack =
        new Message.Ack(
            sequencer.epoch(),
            round,
            local.state().incarnation(),
            standing,
            held,
            fit ? local.reach() : 0);
    local.send(
        sequencer.node(),
        owesMismatch ? new Message.Mismatch(ack, log.summary(), snapshotIndex) : ack);
    ackedMatch = held;
    ackedStanding = standing;
    owesAck = false;
    owesMismatch = false;
  }
}

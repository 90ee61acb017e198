package io.viewq.group.replica;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Pace;
import io.viewq.group.flush.Flush;
import io.viewq.group.flush.FlushRules;
import io.viewq.group.flush.Participant;
import io.viewq.group.flush.Search;
import io.viewq.group.local.Leader;
import io.viewq.group.local.Local;
import io.viewq.group.member.Follower;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message;
import io.viewq.group.message.Message.Append;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.Message.Wedge;
import io.viewq.group.replica.Phase.Flushing;
import io.viewq.group.replica.Phase.Following;
import io.viewq.group.replica.Phase.Sequencing;
import io.viewq.group.replica.Phase.Unattached;
import io.viewq.group.replica.Phase.Wedged;
import io.viewq.group.sequencer.Sequencer;
import io.viewq.group.transfer.SnapshotReceiver;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which epoch a replica serves, and in what {@link Phase}. Every change of phase is made here. */
final class PhaseMachine {
  /** A replica whose disk takes longer over a write declines a handover. */
  private static final long HEIRS_SYNC_MILLIS = 400;

  /**
   * A group without an entry or a request for this long is idle, and gains nothing from a quicker
   * sequencer.
   */
  private static final long IDLE_MILLIS = 2_000;

  private final Local local;
  private final Search search;
  private final SnapshotReceiver receiver;
  private final OutdatedEntries outdated;

  private Phase phase = new Unattached("the replicas restarted");
  private boolean retiring;
  private boolean isSeeking;
  private boolean isSlow;
  private boolean isTryingDisk;
  private boolean postponesCopy;
  private long requestedAt = -IDLE_MILLIS - 1;

  PhaseMachine(Local local, Search search, SnapshotReceiver receiver, OutdatedEntries outdated) {
    this.local = local;
    this.search = search;
    this.receiver = receiver;
    this.outdated = outdated;
  }

  Phase phase() {
    return phase;
  }

  void onAppend(NodeId from, Append append) {
    if (refuses(from, append.epoch())) {
      return;
    }
    Follower follower =
        phase instanceof Following(Follower same) && same.leader().epoch().equals(append.epoch())
            ? same
            : follow(from, append.epoch());
    outdated.lookFor(append.previous(), append.entries(), append.stableIndex());
    boolean needsSnapshot =
        outdated.isAnyMissingUpTo(Math.max(follower.sequencerStable(), append.stableIndex()));
    follower.onAppend(append, receiver.isCommitting(), needsSnapshot);
    if (needsSnapshot && !isCopyPostponed()) {
      receiver.start(List.of(from), follower.sequencerStable());
    }
  }

  void onFetched(NodeId from, Flush flush, Message.Fetched fetched) {
    if (outdated.lookFor(fetched.previous(), fetched.entries(), Long.MAX_VALUE)) {
      giveUp(local.self() + " was too far behind to take over");
      receiver.start(List.of(from), fetched.previous().index());
    } else {
      flush.onFetched(fetched);
    }
  }

  private Follower follow(NodeId sequencer, Epoch epoch) {
    search.noteEpoch(epoch);
    outdated.forget();
    if (local.suspicions().paceOf(sequencer) == Pace.LATE) {
      local.suspicions().setPace(sequencer, Pace.GOOD); // It has led a flush since that silence.
    }
    Follower follower = new Follower(local, sequencer, epoch);
    phase = new Following(follower);
    return follower;
  }

  void onWedge(NodeId from, Wedge wedge) {
    if (refuses(from, wedge.epoch())) {
      return;
    }
    if (wedge.epoch().isAfter(local.state().promised()) || phase instanceof Unattached) {
      search.noteEpoch(wedge.epoch());
      phase = new Wedged(new Participant(local, from, wedge.epoch()));
    }
    if (phase instanceof Wedged(Participant participant)) {
      participant.onWedge(wedge);
    }
  }

  private boolean refuses(NodeId from, Epoch epoch) {
    Epoch promised = local.state().promised();
    if (promised.isAfter(epoch)) {
      local.send(from, new Message.Superseded(promised));
      return true;
    }
    return false;
  }

  /** Notes that somebody now waits for the sequencer. */
  void noteRequest() {
    requestedAt = local.awake().now();
  }

  void onProbe(NodeId from, Probe probe) {
    if (probe.asks()) {
      noteRequest(); // It may be the only replica that knows of one.
    }
    search.onProbe(from, probe);
    Leader leader = phase.leader();
    if (leader != null) {
      leader.onProbe(from, probe);
    }
    if (probe.asks()) {
      local.send(from, new Probe(local.report(isWilling()), grievance() != null, false));
    }
  }

  void onHandover(Message.Handover handover) {
    if (!mayTakeOver(handover)) {
      return;
    }
    if (!handover.mayDecline()) {
      flush(Flush.Intent.handover(handover.reason()));
    } else if (!isTryingDisk && !local.isPoorSequencer(local.self())) {
      // The sequencer need not know of that: its own link to this node may have been good enough.
      takeOverIfDiskIsQuick(handover);
    }
  }

  /** A flush stops the group until the candidate's promise is on disk, so this times a write. */
  private void takeOverIfDiskIsQuick(Message.Handover handover) {
    isTryingDisk = true;
    long askedAt = local.awake().now();
    local.state().save();
    local
        .environment()
        .journal()
        .sync(
            () -> {
              isTryingDisk = false;
              if (local.awake().since(askedAt) <= HEIRS_SYNC_MILLIS && mayTakeOver(handover)) {
                flush(Flush.Intent.handover(handover.reason()));
              }
            });
  }

  private boolean mayTakeOver(Message.Handover handover) {
    return phase instanceof Following(Follower follower)
        && follower.leader().epoch().equals(handover.epoch())
        && isWilling();
  }

  /** A replica that has promised a newer epoch can never follow this one, so this one must end. */
  void onSuperseded(Epoch newer) {
    search.noteEpoch(newer);
    if ((phase instanceof Flushing || phase instanceof Sequencing)
        && newer.isAfter(local.state().promised())) {
      giveUp(local.self() + " learned of a newer epoch");
    }
  }

  void onNeedsSnapshot(Message.NeedsSnapshot needs) {
    if (needs.epoch().equals(local.state().promised())
        && needs.lastIndex() == local.log().last()
        && !(phase instanceof Sequencing)
        && !isCopyPostponed()) {
      if (phase instanceof Flushing) {
        giveUp(local.self() + " was too far behind to take over");
      }
      receiver.start(
          needs.donors(),
          phase instanceof Following(Follower follower) ? follower.sequencerStable() : 0);
    }
  }

  void postponeCopy(boolean postpone) {
    postponesCopy = postpone;
    if (isCopyPostponed()) {
      receiver.postpone();
    }
  }

  /** An outdated replica does not wait, since its own state may be what fills the disk. */
  private boolean isCopyPostponed() {
    return postponesCopy
        && !local.log().outline().holdsData()
        && phase instanceof Following(Follower follower)
        && follower.isSpared();
  }

  /** Goes on from a snapshot of that epoch, which has replaced the log. */
  void snapshotInstalled(Epoch epoch) {
    if (epoch.isAfter(local.state().promised())) {
      local.state().promise(epoch);
      phase = new Unattached("a snapshot came from a newer epoch");
    } else if (phase instanceof Following(Follower follower)) {
      follower.logReplaced();
    }
  }

  void tick(boolean lagsInApplying) {
    boolean wasSlow = isSlow;
    isSlow = local.isPoorSequencer(local.self());
    if (phase instanceof Sequencing(Sequencer sequencer)) {
      sequencer.tick(retiring, lagsInApplying);
      if (isSlow && !wasSlow && isNeededToReplaceItself()) {
        giveUp(local.self() + " is slower than the others");
      } else if (isOutranked()) {
        giveUp("the group has begun a later era");
      } else if (owesEra()) {
        giveUp("the host requires a new era");
      } else if (sequencer.mustResign()) {
        giveUp(local.self() + " resigned");
      } else if (sequencer.needsColdStart() && isWilling()) {
        flush(Flush.Intent.coldStart(local.location().latest().replicas()));
      }
    }
  }

  /** Old disks may have formed this view while cut off. Its host refuses all its requests. */
  private boolean isOutranked() {
    return local.location().assignment().lineup().era() > local.state().promised().era();
  }

  private boolean owesEra() {
    return local.location().leastEra() > 0 && local.location().owesEra(local.log().outline());
  }

  private boolean isNeededToReplaceItself() {
    return local.reach() > 1 && local.reach() == local.location().latest().majority();
  }

  /**
   * Says why this replica wants another sequencer, if it does. It goes on serving under one that is
   * only late or slow, since the bad link may be its own.
   */
  private @Nullable String grievance() {
    String loss = phase.loss();
    return loss != null ? loss : doubt();
  }

  /** Only a sequencer is doubted. A candidate's flush is quicker finished than begun again. */
  private @Nullable String doubt() {
    if (!(phase instanceof Following(Follower follower))) {
      return null;
    }
    NodeId sequencer = follower.leader().node();
    Pace pace = local.suspicions().paceOf(sequencer);
    if (pace == Pace.GOOD || (pace.isSlow() && local.isPoorSequencer(local.self()))) {
      return null;
    }
    // Behind a bad link, the group may only seem idle from here.
    if (local.groupClock().now() - local.log().lastTimeMillis() > IDLE_MILLIS
        && local.awake().since(requestedAt) > IDLE_MILLIS
        && (pace == Pace.LATE || local.flowTo(sequencer) == Flow.CLEAR)) {
      return null;
    }
    if (pace == Pace.BAD_LINK) {
      return sequencer + " has slow links";
    }
    return sequencer + (pace == Pace.LATE ? " went silent" : " is slower than the others");
  }

  /** Looks for a sequencer if there is none, and takes this replica's own flush further. */
  void step() {
    seekSequencer();
    if (phase instanceof Flushing(Flush flush)) {
      advance(flush);
    }
    if (phase instanceof Flushing || phase instanceof Sequencing) {
      search.leads();
    }
  }

  private void seekSequencer() {
    String loss = grievance();
    isSeeking = loss != null;
    if (loss == null) {
      search.end();
      return;
    }
    boolean isStillServed =
        phase.loss() == null
            && phase instanceof Following(Follower follower)
            && local.suspicions().paceOf(follower.leader().node()) == Pace.SLOW;
    Search.Candidacy candidacy = search.step(isWilling(), isStillServed);
    if (candidacy == null) {
      return;
    }
    FlushRules.Cut cut = candidacy.cut();
    if (local.log().last() < cut.log().floor() || outdated.isAnyMissingUpTo(cut.log().stable())) {
      // Others take their turns meanwhile, but this may be the only replica that reaches them all.
      receiver.start(List.of(cut.holder()), cut.log().floor());
    } else {
      flush(Flush.Intent.of(candidacy, loss));
    }
  }

  private void flush(Flush.Intent intent) {
    receiver.abandon();
    phase =
        new Flushing(new Flush(local, search.nextEpoch(intent.era()), intent, search.failures()));
    search.end();
  }

  private void advance(Flush flush) {
    Sequencer sequencer = flush.step();
    if (sequencer != null) {
      phase = new Sequencing(sequencer);
      search.installed();
    } else if (flush.hasFailed()) {
      giveUp(flush.reason());
    }
  }

  private void giveUp(String why) {
    search.backOff();
    phase = new Unattached(why);
  }

  void retire() {
    retiring = true;
  }

  void depart() {
    phase = new Phase.Departed();
  }

  /** Whether, as of the last {@link #step}, this replica wants no other sequencer. */
  boolean isAtRest() {
    return !isSeeking && !retiring;
  }

  /** Whether this replica would become the sequencer. */
  boolean isWilling() {
    return !retiring && local.suspicions().trusts(local.self()) && !receiver.isCommitting();
  }
}

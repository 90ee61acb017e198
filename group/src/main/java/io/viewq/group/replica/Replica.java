package io.viewq.group.replica;

import io.viewq.group.Application;
import io.viewq.group.Assignment;
import io.viewq.group.Checkpoint;
import io.viewq.group.DeliveryGate;
import io.viewq.group.Epoch;
import io.viewq.group.Group;
import io.viewq.group.GroupConfig;
import io.viewq.group.NodeId;
import io.viewq.group.RosterStatus;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.copy.CopySource;
import io.viewq.group.copy.StableLog;
import io.viewq.group.detector.Pace;
import io.viewq.group.flush.Consent;
import io.viewq.group.flush.Flush;
import io.viewq.group.flush.Participant;
import io.viewq.group.flush.Search;
import io.viewq.group.local.Environment;
import io.viewq.group.local.Leader;
import io.viewq.group.local.Local;
import io.viewq.group.local.StateFromParent;
import io.viewq.group.log.Entry;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import io.viewq.group.member.Barriers;
import io.viewq.group.member.CrossCheck;
import io.viewq.group.member.Deliverer;
import io.viewq.group.member.Follower;
import io.viewq.group.member.OwnMulticasts;
import io.viewq.group.member.RouteToSequencer;
import io.viewq.group.message.Message;
import io.viewq.group.message.Message.Append;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.Message.Wedge;
import io.viewq.group.replica.Phase.Departed;
import io.viewq.group.replica.Phase.Flushing;
import io.viewq.group.replica.Phase.Following;
import io.viewq.group.replica.Phase.Sequencing;
import io.viewq.group.replica.Phase.Unattached;
import io.viewq.group.replica.Phase.Wedged;
import io.viewq.group.sequencer.Sequencer;
import io.viewq.group.transfer.SnapshotDonor;
import io.viewq.group.transfer.SnapshotReceiver;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in one group. It owns no thread, socket, file or clock: a host feeds it events,
 * all on one thread, and calls {@link #drain} after each run of them.
 *
 * <p>This class routes the events. The rules are in the parts, and {@code
 * docs/internals/group-protocol.md} explains them.
 */
public final class Replica implements Group {
  /** How often the host calls {@link #tick}. */
  public static final int TICK_MILLIS = 10;

  /** Of so many ticks in a row, the host may {@linkplain #skipTickIfQuiet skip} all but one. */
  public static final int QUIET_TICKS = 5;

  private final Local local;
  private final Application application;
  private final Predicate<ByteBuffer> canTake;
  private final OwnMulticasts outbox;
  private final Barriers barriers;
  private final Consumer<Message.BarrierReply> ownBarrier;
  private final Deliverer deliverer;
  private final Search search;
  private final SnapshotDonor donor;
  private final SnapshotReceiver receiver;
  private final CrossCheck crossCheck;
  private final PhaseMachine phaseMachine;
  private final StatusReporter reporter;
  private final QuietWatch quiet;
  private final CatchUp catchUp;
  private final StableNotes stableNotes;
  private final ImageWitnesses witnesses;

  private CompletableFuture<Void> foundingRecorded = CompletableFuture.completedFuture(null);
  private boolean isDiskRefusing;
  private @Nullable RouteToSequencer route;
  private @Nullable Phase routedPhase;

  /** The route on which the last review found all in order, unless there has been news since. */
  private @Nullable RouteToSequencer steadyRoute;

  /**
   * Recovers from the journal. The application hears nothing before the first {@link #drain}. Every
   * peer starts out suspected.
   *
   * @param saved where the application's state stands
   * @throws IllegalArgumentException if the journal has been trimmed past {@code saved}
   */
  public Replica(
      GroupConfig config, Environment environment, Application application, Checkpoint saved) {
    local = Local.recover(config, environment, saved);
    this.application = application;
    canTake = application::canTake;
    crossCheck = new CrossCheck(local);
    outbox = new OwnMulticasts(local, application);
    barriers = new Barriers(local, application);
    ownBarrier = barriers::onReply;
    deliverer = new Deliverer(local, application, outbox, saved, config.firstPosition());
    search = new Search(local);
    donor = new SnapshotDonor(local, application);
    receiver = new SnapshotReceiver(local, application, deliverer, this::snapshotInstalled);
    phaseMachine =
        new PhaseMachine(
            local, search, receiver, new OutdatedEntries(local.log(), application::isOutdated));
    reporter = new StatusReporter(local, application, deliverer, search, receiver);
    quiet = new QuietWatch(local);
    catchUp = new CatchUp(local);
    stableNotes = new StableNotes(local);
    witnesses = new ImageWitnesses(local);
    local.log().onStable(this::onStable);
    noteStableView();
  }

  @Override
  public void multicast(byte[] message) {
    phaseMachine.noteRequest();
    outbox.add(message);
  }

  @Override
  public void multicastInLane(byte[] message, String lane) {
    phaseMachine.noteRequest();
    outbox.add(message, lane);
  }

  @Override
  public void barrier(long barrier) {
    phaseMachine.noteRequest();
    barriers.request(barrier);
  }

  @Override
  public void applied(Checkpoint checkpoint) {
    deliverer.applied(checkpoint);
  }

  @Override
  public void saved(Checkpoint checkpoint) {
    deliverer.saved(checkpoint);
  }

  @Override
  public void attest(Checkpoint checkpoint, long resultDigest) {
    if (!hasStopped()) {
      crossCheck.attest(checkpoint, resultDigest);
    }
  }

  /** Handles a message from any other node: the group may have moved there unbeknown to this. */
  public void receive(NodeId from, Message message) {
    if (from.equals(local.self()) || hasStopped()) {
      return;
    }
    if (!(message instanceof Append
        || message instanceof Message.Ack
        || message instanceof Message.Submit)) {
      steadyRoute = null;
    }
    Phase phase = phaseMachine.phase();
    switch (message) {
      case Append append -> phaseMachine.onAppend(from, append);
      case Wedge wedge -> phaseMachine.onWedge(from, wedge);
      case Probe probe -> onProbe(from, probe);
      case Message.Handover handover -> phaseMachine.onHandover(handover);
      case Message.Superseded(Epoch newer) -> phaseMachine.onSuperseded(newer);
      case Message.NeedsSnapshot needs -> phaseMachine.onNeedsSnapshot(needs);
      case Message.BarrierReply reply -> barriers.onReply(reply);
      case Message.Attestation attestation -> crossCheck.onAttestation(from, attestation);
      case Message.Submit submit when !submit.bundle().allMatch(canTake) -> {}
      case Message.Chunk chunk -> receiver.onChunk(chunk);
      case Message.ChunkRequest request when !receiver.isCommitting() ->
          donor.onRequest(from, request);
      case Message.Promise promise when phase instanceof Flushing(Flush flush) ->
          flush.onPromise(from, promise);
      case Message.Fetched fetched when phase instanceof Flushing(Flush flush) ->
          phaseMachine.onFetched(from, flush, fetched);
      case Message.Fetch fetch when phase instanceof Wedged(Participant participant) ->
          participant.onFetch(fetch);
      default -> {
        if (phase instanceof Sequencing(Sequencer sequencer)) {
          sequencer.receive(from, message);
        }
      }
    }
  }

  private void onProbe(NodeId from, Probe probe) {
    witnesses.onReport(from, probe.report());
    probe
        .report()
        .log()
        .stableView()
        .ifPresent(view -> local.state().claimInheritedSeat(view, local.self()));
    phaseMachine.onProbe(from, probe);
    if (probe.asks()) {
      resendTo(from);
    }
  }

  /**
   * Takes the place of a tick and its drain, if the replica has nothing under way, or only follows.
   * It only notes the time, so that the next event does not find the clock behind, and what is
   * stable.
   *
   * @return false, with nothing done, if the replica needs the tick
   */
  public boolean skipTickIfQuiet() {
    if (!quiet.isQuiet() && !onlyFollows()) {
      return false;
    }
    noteTime();
    stableNotes.tick();
    return true;
  }

  /**
   * Whether it has been quiet for seconds. The host may then skip twice as many ticks, if it calls
   * {@link #noteTime} in place of every {@link #QUIET_TICKS}th, and before each event.
   */
  public boolean mayRest() {
    return quiet.mayRest();
  }

  public void noteTime() {
    local.awake().tick();
  }

  /** Entries drive a follower that keeps up, and its timers are as long as a quiet one's. */
  private boolean onlyFollows() {
    return isSteady()
        && phaseMachine.phase() instanceof Following
        && deliverer.delivered().index() == local.log().stable()
        && catchUp.currentUntilMillis() != Long.MIN_VALUE;
  }

  /** Runs the timers. */
  public void tick() {
    if (hasStopped()) {
      releaseLog();
      return;
    }
    local.awake().tick();
    steadyRoute = null;
    crossCheck.tick();
    refuseEntries(isDiskRefusing);
    donor.tick();
    receiver.tick();
    phaseMachine.tick(deliverer.lags());
    local.groupClock().anchorWallClock();
    stableNotes.tick();
    if (reporter.status().serving()) {
      search.succeeded();
    }
    releaseLog();
    if (isNoLongerNeeded()) {
      depart();
    }
  }

  private boolean isNoLongerNeeded() {
    return local.location().hasLeft()
        && !receiver.isCommitting()
        && local.outranked().mayDrop(local.location().stable());
  }

  private void releaseLog() {
    local.environment().journal().release(deliverer.savedIndex(), wantedIndex());
  }

  private void depart() {
    donor.closeAll();
    if (!receiver.isCommitting()) {
      receiver.abandon();
    }
    phaseMachine.depart();
    local.memory().close();
    reporter.update(phaseMachine.phase());
  }

  /**
   * Acts on the events since the last call: orders, sends, acknowledges and delivers, in batches.
   * The journal's callbacks count as events.
   */
  public void drain() {
    if (hasStopped()) {
      local.memory().close();
      return;
    }
    if (isSteady()) {
      moveEntries(phaseMachine.phase());
      freeMemory();
      return;
    }
    phaseMachine.step();
    Phase phase = phaseMachine.phase();
    moveEntries(phase);
    receiver.step();
    local.outranked().step(application, deliverer.delivered());
    freeMemory();
    review(phase);
  }

  /**
   * Whether only entries and their acknowledgements have come since the last review. Those change
   * neither the status nor the wish for a sequencer, and the next tick brings a review in any case.
   */
  private boolean isSteady() {
    return steadyRoute != null && isRouteCurrent(steadyRoute);
  }

  private void moveEntries(Phase phase) {
    do {
      sendToSequencer();
      switch (phase) {
        case Sequencing(Sequencer sequencer) -> sequencer.step(ownBarrier);
        case Following(Follower follower) ->
            follower.step(
                phaseMachine.isWilling() && reporter.status().ready() && !deliverer.lags(),
                receiver.snapshotIndex());
        case Wedged(Participant participant) -> participant.step();
        case Flushing _, Unattached _, Departed _ -> {}
      }
      local.log().sync();
      if (foundingRecorded.isDone()) {
        deliverer.deliver();
      }
    } while (barriers.pass(deliverer.delivered().index()) || outbox.canSendMore());
  }

  private void freeMemory() {
    local.memory().endTurns();
    local.log().evict(Math.min(wantedIndex(), deliverer.delivered().index()));
  }

  private void review(Phase phase) {
    reporter.update(phase);
    if (reporter.status().serving()) {
      catchUp.noteServing(
          phase instanceof Following(Follower follower) ? follower.sequencerStable() : 0,
          deliverer.appliedIndex());
    }
    boolean isAtRest = reporter.status().ready() && phaseMachine.isAtRest();
    long deliveredIndex = deliverer.delivered().index();
    quiet.update(isAtRest, deliveredIndex);
    // A quiet replica's ticks are skipped, and only a review ends that.
    steadyRoute =
        isAtRest && !quiet.isQuiet() && route != null && route.view().index() <= deliveredIndex
            ? route
            : null;
  }

  private boolean hasStopped() {
    return crossCheck.isCondemned() || phaseMachine.phase() instanceof Departed;
  }

  private void sendToSequencer() {
    if (route == null || !isRouteCurrent(route)) {
      route = findRoute();
      routedPhase = phaseMachine.phase();
    }
    if (route == null) {
      outbox.interrupt();
      barriers.interrupt();
    } else {
      outbox.send(route);
      barriers.send(route);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal ones only have the route found again.
  private boolean isRouteCurrent(RouteToSequencer known) {
    return routedPhase == phaseMachine.phase()
        && known.view() == local.log().lastView()
        && known.view().epoch().equals(local.state().promised());
  }

  /** A member may send once its own log holds a view of the present epoch that includes it. */
  private @Nullable RouteToSequencer findRoute() {
    View view = local.log().lastView();
    if (view == null
        || !view.epoch().equals(local.state().promised())
        || !view.members().contains(local.self())) {
      return null;
    }
    return switch (phaseMachine.phase()) {
      case Sequencing(Sequencer sequencer) ->
          new RouteToSequencer(view, m -> sequencer.receive(local.self(), m));
      case Following _ -> new RouteToSequencer(view, m -> local.send(view.sequencer(), m));
      case Wedged _, Flushing _, Unattached _, Departed _ -> null;
    };
  }

  private void onStable(Entry entry) {
    switch (entry) {
      case Entry.Messages messages -> {
        outbox.stable(messages.bundle());
        stableNotes.onStable(entry);
      }
      case Entry.ViewChange change -> noteStable(change.view());
    }
  }

  private void noteStableView() {
    View view = local.log().stableView();
    if (view != null) {
      noteStable(view);
    }
  }

  private void noteStable(View view) {
    local.state().noteStable(view, local.self());
    if (view.founded()) {
      // The next tick's drain delivers what has waited for this.
      foundingRecorded = local.environment().records().founded();
    }
  }

  private void snapshotInstalled(Checkpoint checkpoint) {
    if (local.log().outline().holds(Mark.of(checkpoint))) {
      local.log().skipTo(checkpoint);
    } else {
      local.log().restartAt(checkpoint);
    }
    deliverer.restartAt(checkpoint);
    outbox.giveUp();
    noteStableView();
    phaseMachine.snapshotInstalled(Mark.of(checkpoint).epoch());
  }

  private long wantedIndex() {
    return switch (phaseMachine.phase()) {
      case Sequencing(Sequencer sequencer) -> sequencer.wantedIndex();
      case Following(Follower follower) -> follower.wantedIndex();
      case Wedged _, Flushing _, Unattached _, Departed _ -> 0;
    };
  }

  /** Passes on the host's record of where the group lives and should. Old news does no harm. */
  public void assign(Assignment assignment) {
    local.location().assign(assignment);
  }

  /**
   * Like {@link #assign}, for a group that is newly recovered, or not on record as founded. Its
   * record may have begun afresh, so this replaces all earlier ones, as a restart would.
   */
  public void reassign(Assignment assignment) {
    local.location().reassign(assignment);
  }

  /**
   * Has the group go on as after a recovery, in that era or a later one, unless it has done so. It
   * needs no consent, since the usual flush loses no entry. A host asks for it when others have
   * acted in the group's place.
   */
  public void requireEra(long least) {
    local.location().requireEra(least);
  }

  /**
   * Names a node outside the group that runs a replica on a backup, for a recovery to go on from.
   * The others count it among their peers, and it does not depart meanwhile.
   */
  public void setBackupHolder(Optional<NodeId> holder) {
    local.location().setBackupHolder(holder);
  }

  /** Returns what goes into the {@link GroupConfig} of a group that was split off this one. */
  public StateFromParent inheritanceOf(int child) {
    return new StateFromParent(local, child);
  }

  /** See {@link Search#isBlocked}. */
  public boolean isGroupBlocked() {
    return search.isBlocked();
  }

  /** Says that no later assignment will come, and that none will ever name this node again. */
  public void dismiss() {
    local.location().dismiss();
  }

  /**
   * Keeps this replica from founding the group on empty logs, and says what it waits for; an empty
   * value allows that again. Empty logs look the same whether the group is new or lives elsewhere,
   * so a host that is unsure calls this before the first {@link #drain}. {@link #recover} overrides
   * it.
   */
  public void deferFounding(Optional<String> forWhat) {
    local.location().deferFounding(forWhat);
  }

  /**
   * Says that the group has been founded, so that no replica founds it again with this one's help.
   * {@link #recover} overrides it.
   */
  public void forbidFounding() {
    local.location().forbidFounding();
  }

  /**
   * Says that a peer has seen this node further on than its disk, which is thus an old image, and
   * must not count as intact.
   */
  public void distrustDisk(NodeId witness) {
    witnesses.onExposure(witness);
  }

  /** Passes on the failure detector's suspicion of a peer that is out of contact. */
  public void suspect(NodeId node, String why) {
    local.suspicions().suspect(node, why);
    checkLeader();
  }

  /** Passes on the detector's word that a peer is in contact but stuck, or that this node is. */
  public void stuck(NodeId node) {
    local.suspicions().stuck(node);
    checkLeader();
  }

  /** Passes on how a node answers, compared with the others. It may be this one. */
  public void setPace(NodeId node, Pace pace) {
    local.suspicions().setPace(node, pace);
    steadyRoute = null;
  }

  private void checkLeader() {
    steadyRoute = null;
    quiet.disturb();
    Leader leader = phaseMachine.phase().leader();
    if (leader != null) {
      leader.checkSuspicion();
    }
  }

  /** Ends a suspicion. The host tells a new replica, or one with new peers, whom it trusts. */
  public void trust(NodeId node) {
    local.suspicions().trust(node);
  }

  /** Says that the link to a peer is new, so that what was sent before may be lost. */
  public void reconnected(NodeId peer) {
    if (!hasStopped() && local.location().peers().contains(peer)) {
      resendTo(peer);
      crossCheck.repeatTo(peer);
    }
  }

  private void resendTo(NodeId peer) {
    Phase phase = phaseMachine.phase();
    if (phase instanceof Sequencing(Sequencer sequencer)) {
      sequencer.poke(peer);
    } else if (phase instanceof Following(Follower follower)
        && follower.leader().node().equals(peer)) {
      outbox.interrupt();
      barriers.interrupt();
    }
  }

  /** Narrows how much the application is given before it has applied it; 0 stops deliveries. */
  public void limitDeliveries(long bytes) {
    deliverer.limitTo(bytes);
  }

  /**
   * Sets whether a sequencer orders no messages and a follower passes over the entries that it is
   * sent, for a host whose disk is nearly full. A follower still hears its sequencer, whose word it
   * needs in order to {@link #withdraw}.
   */
  public void refuseEntries(boolean refuse) {
    isDiskRefusing = refuse;
    // Entries behind one that cannot be delivered would pin the node's log.
    local.log().setRefusesEntries(refuse || deliverer.isBlocked());
  }

  /** Sets what may keep an entry from the application. Call it before the first {@link #drain}. */
  public void setDeliveryGate(DeliveryGate gate) {
    deliverer.setGate(gate);
  }

  /**
   * Sets whether a replica that has no data copies none, for as long as its group can spare it. A
   * copy that is under way is then given up.
   */
  public void postponeCopy(boolean postpone) {
    phaseMachine.postponeCopy(postpone);
  }

  /**
   * Departs though the group has not moved, so that the host can drop this replica's data and start
   * a blank one. It does so only on the sequencer's word that a majority of other voters are
   * answering, and hold more than this replica has ever acknowledged.
   *
   * @return false, with nothing changed, if that is not known
   */
  public boolean withdraw() {
    boolean isDispensable =
        phaseMachine.phase() instanceof Following(Follower follower)
            && follower.isSpared()
            && !receiver.isCommitting();
    if (isDispensable) {
      depart();
    }
    return isDispensable;
  }

  /**
   * Falls silent for the rest of this process, since the application cannot go on. To the group
   * that is a crash. The replica departs, and its host deletes its data, only if the group moves
   * away.
   */
  public void stop(String waitingFor) {
    if (!hasStopped()) {
      reporter.stop(waitingFor);
      depart();
    }
  }

  /**
   * Falls silent like {@link #stop}, since the group goes on elsewhere, and leaves the journal and
   * the state as they are.
   *
   * @return the last entry that is known to be stable. It is empty while a snapshot is replacing
   *     the state, and the host must then ask again
   */
  public Optional<Mark> fence() {
    stop("nothing, since its group goes on elsewhere");
    return Optional.of(local.log().outline().markAt(local.log().stable()))
        .filter(_ -> !receiver.isCommitting());
  }

  /** Prepares for shutdown: hands over if this is the sequencer, and never becomes it again. */
  public void retire() {
    phaseMachine.retire();
    steadyRoute = null;
  }

  /**
   * Vouches for the disks of the replicas that can be reached, so that a majority of them may form
   * a view even though the rules cannot show that they hold everything. Data may be lost.
   *
   * @return whether this replica is recovering the group. It begins only if the group is waiting,
   *     and it has a seat and reaches a majority and a log that the consent covers
   */
  public boolean recover(Consent consent) {
    return !hasStopped() && search.vouch(consent);
  }

  /** Returns where the log ends, unless it holds nothing of the group. */
  public Optional<Mark> logEnd() {
    return Optional.of(local.log().outline()).filter(LogOutline::holdsData).map(LogOutline::end);
  }

  public Status status() {
    return reporter.status();
  }

  /** See {@link CatchUp#currentUntilMillis}. */
  public long currentUntilMillis() {
    return catchUp.currentUntilMillis();
  }

  /** Says where the group lives and how its move goes. The host asks a few times a second. */
  public RosterStatus rosterStatus() {
    RosterStatus status = reporter.rosterStatus(phaseMachine.phase());
    return phaseMachine.phase() instanceof Departed && !status.departed() && isNoLongerNeeded()
        ? new RosterStatus(status.lineup(), status.peers(), "", /* departed= */ true)
        : status;
  }

  /** Returns what a standby's copy may take from this replica, unless that has stopped. */
  public Optional<CopySource> asSource() {
    if (hasStopped() || receiver.isCommitting()) {
      return Optional.empty();
    }
    // One that wakes from a pause calls itself serving before it has heard what it missed.
    boolean isCurrent =
        status().serving() && local.environment().clock().monotonicMillis() <= currentUntilMillis();
    long stableIndex =
        Math.max(
            local.log().stable(),
            phaseMachine.phase() instanceof Following(Follower follower)
                ? follower.sequencerStable()
                : 0);
    return Optional.of(
        new CopySource(
            new StableLog(local.log(), local.environment().journal()),
            Optional.of(new CopySource.Goal(stableIndex, /* ageMillis= */ 0))
                .filter(_ -> isCurrent),
            crossCheck.latest()));
  }

  /** Returns how far this replica has delivered. */
  public Checkpoint delivered() {
    return deliverer.delivered();
  }
}

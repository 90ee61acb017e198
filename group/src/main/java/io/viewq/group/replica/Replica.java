package io.viewq.group.replica;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.Group;
import io.viewq.group.GroupConfig;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.flush.Flush;
import io.viewq.group.flush.FlushRules;
import io.viewq.group.flush.Participant;
import io.viewq.group.flush.Search;
import io.viewq.group.local.Environment;
import io.viewq.group.local.Leader;
import io.viewq.group.local.Local;
import io.viewq.group.log.Entry;
import io.viewq.group.log.Mark;
import io.viewq.group.member.Barriers;
import io.viewq.group.member.CrossCheck;
import io.viewq.group.member.Deliverer;
import io.viewq.group.member.Follower;
import io.viewq.group.member.Outbox;
import io.viewq.group.member.Route;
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
import io.viewq.group.transfer.SnapshotDonor;
import io.viewq.group.transfer.SnapshotReceiver;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in one group. It owns no thread, socket, file or clock: a host feeds it events,
 * all on one thread, and calls {@link #drain} after each run of them.
 *
 * <p>This class routes the events and moves between {@link Phase}s. The rules are in the parts, and
 * {@code docs/group-protocol.md} explains them.
 */
public final class Replica implements Group {
  /** How often the host calls {@link #tick}. */
  public static final int TICK_MILLIS = 10;

  private final Local local;
  private final Outbox outbox;
  private final Barriers barriers;
  private final Deliverer deliverer;
  private final Search search;
  private final SnapshotDonor donor;
  private final SnapshotReceiver receiver;
  private final CrossCheck crossCheck;
  private final StatusReporter reporter;

  private Phase phase = new Unattached("the replicas restarted");
  private boolean retiring;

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
    crossCheck = new CrossCheck(local);
    outbox = new Outbox(local);
    barriers = new Barriers(local, application);
    deliverer = new Deliverer(local, application, outbox, saved);
    search = new Search(local);
    donor = new SnapshotDonor(local, application);
    receiver = new SnapshotReceiver(local, application, deliverer, this::snapshotInstalled);
    reporter = new StatusReporter(local, application, deliverer, search, receiver);
    local.log().onStable(this::onStable);
    noteStableView();
  }

  @Override
  public void multicast(byte[] message) {
    outbox.add(message);
  }

  @Override
  public void barrier(long barrier) {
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
    crossCheck.attest(checkpoint, resultDigest);
  }

  /** Handles a message from another replica. */
  public void receive(NodeId from, Message message) {
    if (!local.config().isPeer(from) || crossCheck.isCondemned()) {
      return;
    }
    switch (message) {
      case Append append -> onAppend(from, append);
      case Wedge wedge -> onWedge(from, wedge);
      case Probe probe -> onProbe(from, probe);
      case Message.Handover handover -> onHandover(handover);
      case Message.Superseded(Epoch newer) -> onSuperseded(newer);
      case Message.NeedsSnapshot needs -> onNeedsSnapshot(needs);
      case Message.BarrierReply reply -> barriers.onReply(reply);
      case Message.Attestation attestation -> crossCheck.record(from, attestation);
      case Message.Chunk chunk -> receiver.onChunk(chunk);
      case Message.ChunkRequest request when !receiver.isCommitting() ->
          donor.onRequest(from, request);
      case Message.Promise promise when phase instanceof Flushing(Flush flush) ->
          flush.onPromise(from, promise);
      case Message.Fetched fetched when phase instanceof Flushing(Flush flush) ->
          flush.onFetched(fetched);
      case Message.Fetch fetch when phase instanceof Wedged(Participant participant) ->
          participant.onFetch(fetch);
      default -> {
        if (phase instanceof Sequencing(Sequencer sequencer)) {
          sequencer.receive(from, message);
        }
      }
    }
  }

  private void onAppend(NodeId from, Append append) {
    if (refuses(from, append.epoch())) {
      return;
    }
    Follower follower =
        phase instanceof Following(Follower same) && same.leader().epoch().equals(append.epoch())
            ? same
            : follow(from, append.epoch());
    follower.onAppend(append, receiver.isCommitting());
  }

  private Follower follow(NodeId sequencer, Epoch epoch) {
    Follower follower = new Follower(local, sequencer, epoch);
    phase = new Following(follower);
    return follower;
  }

  private void onWedge(NodeId from, Wedge wedge) {
    if (refuses(from, wedge.epoch())) {
      return;
    }
    if (wedge.epoch().isAfter(local.state().promised()) || phase instanceof Unattached) {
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

  private void onProbe(NodeId from, Probe probe) {
    search.onProbe(from, probe);
    Leader leader = phase.leader();
    if (leader != null) {
      leader.onProbe(from, probe);
    }
    if (probe.asks()) {
      local.send(from, new Probe(local.report(isWilling()), phase.loss() != null, false));
      resendTo(from);
    }
  }

  private void onHandover(Message.Handover handover) {
    if (phase instanceof Following(Follower follower)
        && follower.leader().epoch().equals(handover.epoch())
        && isWilling()) {
      flush(new Flush.Intent(Cause.HANDOVER, handover.reason(), Set.of()));
    }
  }

  /** A replica that has promised a newer epoch can never follow this one, so this one must end. */
  private void onSuperseded(Epoch newer) {
    search.noteEpoch(newer);
    if ((phase instanceof Flushing || phase instanceof Sequencing)
        && newer.isAfter(local.state().promised())) {
      giveUp(local.self() + " learned of a newer epoch");
    }
  }

  private void onNeedsSnapshot(Message.NeedsSnapshot needs) {
    if (needs.epoch().equals(local.state().promised()) && !(phase instanceof Sequencing)) {
      if (phase instanceof Flushing) {
        giveUp(local.self() + " was too far behind to take over");
      }
      receiver.start(needs.donors());
    }
  }

  /** Runs the timers. */
  public void tick() {
    local.awake().tick();
    crossCheck.tick();
    donor.tick();
    receiver.tick();
    if (phase instanceof Sequencing(Sequencer sequencer)) {
      sequencer.tick(retiring);
      if (sequencer.mustResign()) {
        giveUp(local.self() + " resigned");
      }
    }
    local.groupClock().anchorWallClock();
    if (reporter.status().serving()) {
      search.succeeded();
    }
    local.environment().journal().release(deliverer.savedIndex(), wantedIndex());
  }

  /**
   * Acts on the events since the last call: orders, sends, acknowledges and delivers, in batches.
   * The journal's callbacks count as events.
   */
  public void drain() {
    if (crossCheck.isCondemned()) {
      return;
    }
    seekSequencer();
    if (phase instanceof Flushing(Flush flush)) {
      advance(flush);
    }
    do {
      sendToSequencer();
      switch (phase) {
        case Sequencing(Sequencer sequencer) -> sequencer.step(barriers::onReply);
        case Following(Follower follower) ->
            follower.step(isWilling() && reporter.status().ready(), receiver.snapshotIndex());
        case Wedged(Participant participant) -> participant.step();
        case Flushing _, Unattached _ -> {}
      }
      local.log().sync();
      deliverer.deliver();
    } while (barriers.pass(deliverer.delivered().index()) || outbox.canSendMore());
    receiver.step();
    local.log().evict(Math.min(wantedIndex(), deliverer.delivered().index()));
    reporter.update(phase);
  }

  private void seekSequencer() {
    String loss = phase.loss();
    if (loss == null) {
      search.end();
      return;
    }
    Search.Candidacy candidacy = search.step(isWilling());
    if (candidacy == null) {
      return;
    }
    FlushRules.Cut cut = candidacy.cut();
    if (local.log().last() < cut.log().floor()) {
      // Others take their turns meanwhile, but this may be the only replica that reaches them all.
      receiver.start(List.of(cut.holder()));
    } else {
      flush(new Flush.Intent(cut.cause(), loss, candidacy.expected()));
    }
  }

  private void flush(Flush.Intent intent) {
    receiver.abandon();
    phase = new Flushing(new Flush(local, search.nextEpoch(intent.cause()), intent));
    search.end();
  }

  private void advance(Flush flush) {
    Sequencer sequencer = flush.step();
    if (sequencer != null) {
      phase = new Sequencing(sequencer);
    } else if (flush.hasFailed()) {
      giveUp(flush.reason());
    }
  }

  private void giveUp(String why) {
    search.backOff();
    phase = new Unattached(why);
  }

  private void sendToSequencer() {
    Route route = route();
    if (route == null) {
      outbox.interrupt();
      barriers.interrupt();
    } else {
      outbox.send(route);
      barriers.send(route);
    }
  }

  /** A member may send once its own log holds a view of the present epoch that includes it. */
  private @Nullable Route route() {
    View view = local.log().lastView();
    if (view == null
        || !view.epoch().equals(local.state().promised())
        || !view.members().contains(local.self())) {
      return null;
    }
    return switch (phase) {
      case Sequencing(Sequencer sequencer) ->
          new Route(view, m -> sequencer.receive(local.self(), m));
      case Following _ -> new Route(view, m -> local.send(view.sequencer(), m));
      case Wedged _, Flushing _, Unattached _ -> null;
    };
  }

  private void onStable(Entry entry) {
    switch (entry) {
      case Entry.Messages messages -> outbox.stable(messages.bundle());
      case Entry.ViewChange change -> local.state().noteStable(change.view(), local.self());
    }
  }

  private void noteStableView() {
    View view = local.log().stableView();
    if (view != null) {
      local.state().noteStable(view, local.self());
    }
  }

  private void snapshotInstalled(Checkpoint checkpoint) {
    local.log().restartAt(checkpoint);
    deliverer.restartAt(checkpoint);
    outbox.giveUp();
    noteStableView();
    Epoch epoch = Mark.of(checkpoint).epoch();
    if (epoch.isAfter(local.state().promised())) {
      local.state().promise(epoch);
      phase = new Unattached("a snapshot came from a newer epoch");
    } else if (phase instanceof Following(Follower follower)) {
      follower.logReplaced();
    }
  }

  private long wantedIndex() {
    return switch (phase) {
      case Sequencing(Sequencer sequencer) -> sequencer.wantedIndex();
      case Following(Follower follower) -> follower.wantedIndex();
      case Wedged _, Flushing _, Unattached _ -> 0;
    };
  }

  private boolean isWilling() {
    return !retiring && local.suspicions().trusts(local.self()) && !receiver.isCommitting();
  }

  /** Passes on the failure detector's suspicion of a peer, or of this node's own disk. */
  public void suspect(NodeId node, String why) {
    if (local.config().replicas().contains(node)) {
      local.suspicions().suspect(node, why);
    }
    Leader leader = phase.leader();
    if (leader != null) {
      leader.checkSuspicion();
    }
  }

  /** Ends a suspicion. */
  public void trust(NodeId node) {
    local.suspicions().trust(node);
  }

  /** Says that the link to a peer is new, so that what was sent before may be lost. */
  public void reconnected(NodeId peer) {
    if (local.config().isPeer(peer)) {
      resendTo(peer);
      crossCheck.repeatTo(peer);
    }
  }

  private void resendTo(NodeId peer) {
    if (phase instanceof Sequencing(Sequencer sequencer)) {
      sequencer.poke(peer);
    } else if (phase instanceof Following(Follower follower)
        && follower.leader().node().equals(peer)) {
      outbox.interrupt();
      barriers.interrupt();
    }
  }

  /** Prepares for shutdown: hands over if this is the sequencer, and never becomes it again. */
  public void retire() {
    retiring = true;
  }

  /**
   * Vouches for the disks of the replicas that can be reached, so that a majority of them may form
   * a view even though the rules cannot show that they hold everything. Data may be lost.
   *
   * @return false, with nothing changed, unless the group is waiting and a majority can be reached
   */
  public boolean recover() {
    return search.vouch();
  }

  public Status status() {
    return reporter.status();
  }

  /** Returns how far this replica has delivered. */
  public Checkpoint delivered() {
    return deliverer.delivered();
  }
}

package io.viewq.group.sequencer;

import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.View;
import io.viewq.group.local.Local;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry;
import io.viewq.group.log.GroupLog;
import io.viewq.group.message.Message;
import io.viewq.group.message.ReplicaReport;
import io.viewq.group.message.ReplicaTrust;
import java.util.Map;
import java.util.function.Consumer;

/** The sequencer: it gives bundles and views their places, streams them, and finds them stable. */
public final class Sequencer {
  /** A sequencer that could not make anything stable for this long resigns. */
  private static final long RESIGN_MILLIS = 500;

  /** A view is left to the voters for this long, though a cold start could do without them. */
  private static final long COLD_START_MILLIS = 1_000;

  private final Local local;
  private final GroupLog log;
  private final Epoch epoch;
  private final ReplicaFeeds replicas;
  private final WaitingBundles intake = new WaitingBundles();
  private final Rounds rounds;
  private final Quorums quorums;
  private final RosterMoves moves;
  private final Membership membership;
  private final SequencerHandover sequencerHandover;
  private final ServiceWatch service;

  private View view;
  private long confirmedRound;
  private long ableAt;
  private long votersSufficedAt;

  /**
   * Installs a flush's view.
   *
   * @param reports what the replicas that promised said of themselves
   */
  public Sequencer(
      Local local, View first, WiderFlushQuorum widerQuorum, Map<NodeId, ReplicaReport> reports) {
    this.local = local;
    this.log = local.log();
    epoch = first.epoch();
    view = first;
    ableAt = local.awake().now();
    votersSufficedAt = ableAt;
    replicas = new ReplicaFeeds(local, first, reports);
    append(first);
    rounds = new Rounds(local);
    quorums = new Quorums(local, replicas.all(), first, widerQuorum);
    moves = new RosterMoves(local, replicas);
    membership = new Membership(local, replicas, quorums, moves);
    sequencerHandover = new SequencerHandover(local, replicas);
    service = new ServiceWatch(local, rounds);
  }

  /** See {@link ReplicaFeeds#wantedIndex}. */
  public long wantedIndex() {
    return replicas.wantedIndex();
  }

  /** Says what holds up a move that is under way. */
  public String moveWaitsFor() {
    return moves.waitingFor(view);
  }

  public void receive(NodeId from, Message message) {
    Feed feed = replicas.feedTo(from);
    switch (message) {
      case Message.Submit submit when submit.epoch().equals(epoch) -> intake.offer(submit, view);
      case Message.Ack ack when feed != null -> onAck(feed, ack);
      case Message.Mismatch mismatch when feed != null -> onMismatch(feed, mismatch);
      case Message.BarrierRequest request -> rounds.onBarrier(from, request);
      default -> {}
    }
  }

  private boolean onAck(Feed feed, Message.Ack ack) {
    if (!ack.epoch().equals(epoch) || !feed.replica().update(ack)) {
      return false;
    }
    Invariant.check(ack.match() <= log.last(), "a replica holds more than was ordered");
    feed.acknowledged();
    return true;
  }

  private void onMismatch(Feed feed, Message.Mismatch mismatch) {
    if (onAck(feed, mismatch.ack()) && !feed.rewind(mismatch, rounds)) {
      NodeId node = feed.replica().node();
      local.send(
          node,
          new Message.NeedsSnapshot(epoch, mismatch.log().last(), replicas.donorsFor(node, view)));
    }
  }

  /** Sends the replica news at once, since it may have missed some. */
  public void poke(NodeId peer) {
    Feed feed = replicas.feedTo(peer);
    if (feed != null) {
      feed.poke();
    }
  }

  /** Runs the timers. */
  public void tick(boolean retiring, boolean lagsInApplying) {
    replicas.tick(view);
    if (view.index() <= log.stable()) {
      membership.propose(view, service.outageToRecord()).ifPresent(this::change);
    }
    for (Feed feed : replicas.feeds()) {
      feed.spare(quorums.sparedIndex(feed.replica()));
    }
    sequencerHandover.step(view, retiring, lagsInApplying);
    if (quorums.canServeSlowly(view)) {
      ableAt = local.awake().now();
      if (!quorums.canServe(view)) {
        service.noteStall();
      }
    }
    if (!quorums.isHeldByColdQuorumAlone()) {
      votersSufficedAt = local.awake().now();
    }
  }

  /** See {@link Quorums#isHeldByColdQuorumAlone}. */
  public boolean needsColdStart() {
    return local.awake().since(votersSufficedAt) > COLD_START_MILLIS;
  }

  public boolean mustResign() {
    return local.awake().since(ableAt) > RESIGN_MILLIS || intake.isExhausted();
  }

  /** Acts on what has arrived. This replica's own barrier is answered to {@code ownBarrier}. */
  public void step(Consumer<Message.BarrierReply> ownBarrier) {
    if (rounds.call()) {
      replicas.feeds().forEach(Feed::poke);
    }
    Incarnation incarnation = local.state().incarnation();
    ReplicaTrust standing = local.state().standing();
    replicas
        .own()
        .update(new Message.Ack(epoch, rounds.current(), incarnation, standing, log.synced(), 0));
    if (log.stable() < log.last()) {
      log.stabilize(quorums.stableIndex());
    }
    if (confirmedRound < rounds.current()) {
      confirmedRound = quorums.confirmedRound();
    }
    service.update(confirmedRound);
    if (rounds.hasBarriers()) {
      rounds.answerBarriers(
          confirmedRound,
          (node, reply) -> {
            if (node.equals(local.self())) {
              ownBarrier.accept(reply);
            } else {
              awaits(node, reply.index());
              local.send(node, reply);
            }
          });
    }
    order();
    long wantedIndex = wantedIndex();
    for (Feed feed : replicas.feeds()) {
      feed.send(rounds.current(), wantedIndex);
    }
  }

  private void order() {
    if (intake.isEmpty()
        || !view.founded()
        || !local.groupClock().hasServedLately()
        || (service.owesWait() && view.index() <= log.stable())
        || sequencerHandover.isUnderWay()) {
      return;
    }
    Entry.Stamp stamp = stamp();
    long reserveMatch = quorums.reserveMatch();
    while (!intake.isEmpty() && hasRoom(reserveMatch)) {
      Bundle bundle = intake.next();
      log.append(stamp.on(bundle));
      awaits(bundle.node(), log.last());
    }
  }

  /** Bounds what the next flush would have to copy, and what this replica keeps in memory. */
  private boolean hasRoom(long reserveMatch) {
    Tuning tuning = local.tuning();
    return log.bytesAfter(Math.min(log.stable(), log.synced())) < tuning.windowBytes()
        && (reserveMatch == 0 || log.bytesAfter(reserveMatch) < tuning.tailBytes())
        && !log.isBacklogged()
        && !log.refusesEntries();
  }

  private void change(View next) {
    for (NodeId member : view.members()) {
      if (!next.members().contains(member)) {
        intake.remove(member, next);
      }
    }
    replicas.include(next, Map.of());
    append(next);
    if (next.cause() == View.Cause.FOUNDED || next.cause() == View.Cause.RESUMED) {
      service.opened();
    }
  }

  private void append(View next) {
    view = next;
    log.append(stamp().on(next));
    replicas.feeds().forEach(feed -> feed.awaits(log.last()));
  }

  private Entry.Stamp stamp() {
    return new Entry.Stamp(epoch, local.groupClock().now(), log.stable());
  }

  private void awaits(NodeId node, long index) {
    Feed feed = replicas.feedTo(node);
    if (feed != null) {
      feed.awaits(index);
    }
  }
}

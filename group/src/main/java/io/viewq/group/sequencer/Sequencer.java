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
import io.viewq.group.log.LogOutline;
import io.viewq.group.message.Message;
import io.viewq.group.message.Report;
import io.viewq.group.message.Standing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sequencer: it gives bundles and views their places, streams them, and finds them stable. */
public final class Sequencer {
  /** A sequencer that could not make anything stable for this long resigns. */
  private static final long RESIGN_MILLIS = 500;

  private final Local local;
  private final GroupLog log;
  private final Epoch epoch;
  private final Progress own;
  private final List<Progress> replicas = new ArrayList<>();
  private final List<Feed> feeds = new ArrayList<>();
  private final Intake intake = new Intake();
  private final Rounds rounds;
  private final Quorums quorums;
  private final Membership membership;
  private final Succession succession;
  private final ServiceWatch service;

  private View view;
  private long ableAt;

  /**
   * Installs a flush's view.
   *
   * @param seatedByFlush all whom a wider flush counted; empty after a normal one
   * @param reports what the replicas that promised said of themselves
   */
  public Sequencer(
      Local local, View first, List<NodeId> seatedByFlush, Map<NodeId, Report> reports) {
    this.local = local;
    this.log = local.log();
    epoch = first.epoch();
    view = first;
    ableAt = local.awake().now();
    own = new Progress(local, local.self());
    for (NodeId node : local.config().replicas()) {
      replicas.add(node.equals(local.self()) ? own : startFeed(node, reports.get(node)));
    }
    append(first);
    rounds = new Rounds(local);
    quorums = new Quorums(local, replicas, first, seatedByFlush);
    membership = new Membership(local, replicas, quorums);
    succession = new Succession(local, replicas);
    service = new ServiceWatch(local, rounds);
  }

  private Progress startFeed(NodeId node, @Nullable Report report) {
    Progress replica = new Progress(local, node);
    long common = LogOutline.UNKNOWN;
    if (report != null) {
      replica.introduce(report);
      common = log.outline().resumePoint(report.log());
    }
    feeds.add(new Feed(local, epoch, replica, common == LogOutline.UNKNOWN ? log.last() : common));
    return replica;
  }

  /** Returns the index after which some responsive replica still needs the log. */
  public long wantedIndex() {
    long wanted = log.stable();
    for (Feed feed : feeds) {
      if (feed.replica().isResponsive()) {
        wanted = Math.min(wanted, feed.wantedIndex());
      }
    }
    return wanted;
  }

  public void receive(NodeId from, Message message) {
    switch (message) {
      case Message.Submit submit when submit.epoch().equals(epoch) -> intake.offer(submit, view);
      case Message.Ack ack -> onAck(from, ack);
      case Message.Mismatch mismatch -> onMismatch(from, mismatch);
      case Message.BarrierRequest request -> rounds.onBarrier(from, request);
      default -> {}
    }
  }

  private boolean onAck(NodeId from, Message.Ack ack) {
    Feed feed = feedTo(from);
    if (!ack.epoch().equals(epoch) || !feed.replica().update(ack)) {
      return false;
    }
    Invariant.check(ack.match() <= log.last(), "a replica holds more than was ordered");
    feed.acknowledged();
    return true;
  }

  private void onMismatch(NodeId from, Message.Mismatch mismatch) {
    if (onAck(from, mismatch.ack()) && !feedTo(from).rewind(mismatch, rounds)) {
      local.send(from, new Message.NeedsSnapshot(epoch, donorsFor(from)));
    }
  }

  /**
   * Followers come first, in an order that spreads a rebuild over them; the sequencer is busier.
   */
  private List<NodeId> donorsFor(NodeId receiver) {
    List<NodeId> donors = new ArrayList<>();
    for (Feed feed : feeds) {
      if (feed.replica().isInStep() && !feed.replica().node().equals(receiver)) {
        donors.add(feed.replica().node());
      }
    }
    Collections.shuffle(donors, local.environment().random());
    donors.add(local.self());
    return donors;
  }

  /** Sends the replica news at once, since it may have missed some. */
  public void poke(NodeId peer) {
    feedTo(peer).poke();
  }

  /** Runs the timers. */
  public void tick(boolean retiring) {
    replicas.forEach(Progress::tick);
    feeds.forEach(Feed::tick);
    if (view.index() <= log.stable()) {
      membership.propose(view, service.awaitsOpening()).ifPresent(this::change);
    }
    succession.step(view, retiring);
    if (quorums.canServe(view)) {
      ableAt = local.awake().now();
    }
  }

  public boolean mustResign() {
    return local.awake().since(ableAt) > RESIGN_MILLIS || intake.isExhausted();
  }

  /** Acts on what has arrived. This replica's own barrier is answered to {@code ownBarrier}. */
  public void step(Consumer<Message.BarrierReply> ownBarrier) {
    if (rounds.call()) {
      feeds.forEach(Feed::poke);
    }
    Incarnation incarnation = local.environment().incarnation();
    Standing standing = local.state().standing();
    own.update(new Message.Ack(epoch, rounds.current(), incarnation, standing, log.synced(), 0));
    log.stabilize(quorums.stableIndex());

    long confirmedRound = quorums.confirmedRound();
    service.update(confirmedRound);
    if (rounds.hasBarriers()) {
      rounds.answerBarriers(
          confirmedRound,
          (node, reply) -> {
            if (node.equals(local.self())) {
              ownBarrier.accept(reply);
            } else {
              feedTo(node).awaits(reply.index());
              local.send(node, reply);
            }
          });
    }
    order();
    long wantedIndex = wantedIndex();
    for (Feed feed : feeds) {
      feed.send(rounds.current(), wantedIndex);
    }
  }

  private void order() {
    if (intake.isEmpty()
        || !view.founded()
        || !local.groupClock().hasServedLately()
        || succession.isUnderWay()) {
      return;
    }
    Entry.Stamp stamp = stamp();
    long reserveMatch = quorums.reserveMatch();
    while (!intake.isEmpty() && hasRoom(reserveMatch)) {
      Bundle bundle = intake.next();
      log.append(stamp.on(bundle));
      if (!bundle.node().equals(local.self())) {
        feedTo(bundle.node()).awaits(log.last());
      }
    }
  }

  /** Bounds what the next flush would have to copy, and what this replica keeps in memory. */
  private boolean hasRoom(long reserveMatch) {
    Tuning tuning = local.tuning();
    return log.bytesAfter(Math.min(log.stable(), log.synced())) < tuning.windowBytes()
        && (reserveMatch == 0 || log.bytesAfter(reserveMatch) < tuning.tailBytes())
        && !log.isBacklogged();
  }

  private void change(View next) {
    for (NodeId member : view.members()) {
      if (!next.members().contains(member)) {
        intake.remove(member, next);
      }
    }
    append(next);
    if (next.cause() == View.Cause.FOUNDED || next.cause() == View.Cause.RESUMED) {
      service.opened();
    }
  }

  private void append(View next) {
    view = next;
    log.append(stamp().on(next));
    feeds.forEach(feed -> feed.awaits(log.last()));
  }

  private Entry.Stamp stamp() {
    return new Entry.Stamp(epoch, local.groupClock().now(), log.stable());
  }

  private Feed feedTo(NodeId peer) {
    for (Feed feed : feeds) {
      if (feed.replica().node().equals(peer)) {
        return feed;
      }
    }
    throw new Invariant.Violation(peer + " is not a peer in this group");
  }
}

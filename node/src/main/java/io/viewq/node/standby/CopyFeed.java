package io.viewq.node.standby;

import static java.util.Comparator.comparing;

import io.viewq.api.backend.StandbyHealth;
import io.viewq.group.Assignment;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.copy.Copy;
import io.viewq.group.copy.CopySource;
import io.viewq.group.log.Entry;
import io.viewq.group.log.Mark;
import io.viewq.node.standby.CopyLink.Source;
import io.viewq.node.standby.StandbyMessage.Entries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one copy up to date: from another keeper if that is further on, and else, on the puller,
 * from a replica at the site. It takes a snapshot only if no source has the entries that it needs.
 */
final class CopyFeed {
  /** How often a copy that keeps up asks the site. Longer blocks compress little better. */
  private static final int POLL_MILLIS = 200;

  private static final int RETRY_MILLIS = 100;

  /** A snapshot that did not fit is unlikely to a moment later, and has crossed the uplink. */
  private static final int REST_MILLIS = 60_000;

  /** It waits at least this long for the source of a snapshot before it looks for another. */
  private static final int DONOR_PATIENCE_MILLIS = 10_000;

  /** It leaves a sequencer for a follower at most so often, in case no follower will do. */
  private static final int SPARING_MILLIS = 10_000;

  /** Whether the site's other copies let this one begin a snapshot from that source. */
  interface Turns {
    boolean mayTransferFrom(Source source);
  }

  private final KeptCopy kept;
  private final Copy copy;
  private final CopyLink link;
  private final Keepers keepers;
  private final Turns turns;
  private final Clock clock;
  private final Executor ordering;
  private final RandomGenerator random;

  /** The replicas that have been asked in vain since the last entries came, and their answers. */
  private final Map<NodeId, StandbyMessage> refusals = new TreeMap<>();

  private List<NodeId> replicas = List.of();
  private List<NodeId> nodesOfGroup = List.of();
  private int turn;
  private @Nullable CopyTransfer transfer;
  private @Nullable NodeId refusedDonor;
  private long askedAtMillis;
  private long nextAskMillis = Long.MIN_VALUE;
  private long sparedAtMillis = Long.MIN_VALUE / 2;
  private long probedAtMillis = Long.MIN_VALUE / 2;
  private boolean bypassesKeepers;
  private boolean isMending;
  private boolean hasBeenMended;
  private Optional<String> failure = Optional.empty();
  private boolean isClosed;

  CopyFeed(
      KeptCopy kept,
      CopyLink.Shared shared,
      Turns turns,
      Clock clock,
      Executor ordering,
      RandomGenerator random) {
    this.kept = kept;
    this.copy = kept.copy();
    this.link = new CopyLink(kept.group(), shared);
    this.keepers = shared.keepers();
    this.turns = turns;
    this.clock = clock;
    this.ordering = ordering;
    this.random = random;
  }

  KeptCopy kept() {
    return kept;
  }

  /** Takes where the group is. It asks the preferred sequencer last. */
  void follow(Assignment assignment) {
    replicas = assignment.lineup().replicas().reversed();
    nodesOfGroup = assignment.nodes();
    refusals.keySet().retainAll(replicas);
  }

  /** Whether it is the one that asks the site for this group. */
  boolean isPulling() {
    return keepers.pulls(nodesOfGroup);
  }

  /** Returns when it last had its turn. */
  long askedAtMillis() {
    return askedAtMillis;
  }

  /** Returns the source of the snapshot that is on its way, if one is. */
  Optional<Source> donor() {
    return Optional.ofNullable(transfer).map(CopyTransfer::source);
  }

  /** Says what keeps the copy from getting on, until an operator acts. */
  Optional<String> obstacle() {
    return kept.obstacle()
        .or(() -> failure)
        .or(
            () ->
                Optional.of("its digests have differed from a replica's twice; report a bug")
                    .filter(_ -> copy.isFaulty() && hasBeenMended));
  }

  /** Returns the index after which the site should keep entries for any of the keepers. */
  long neededAfter() {
    long own = transfer != null && transfer.index() > 0 ? transfer.index() : copy.end().index();
    Optional<Mark> best = keepers.best(kept.group()).map(it -> it.held().end());
    return transfer == null
        ? best.filter(it -> it.isAfter(copy.end())).map(Mark::index).orElse(own)
        : own;
  }

  /** Whether it holds the group as it was at some time. */
  boolean isWhole() {
    return kept.asSource().flatMap(CopySource::goal).isPresent();
  }

  void close() {
    isClosed = true;
    if (transfer != null) {
      transfer.abandon();
    }
  }

  /** Sends the next request, if it is time for one. */
  void step() {
    if (transfer != null) {
      follow(transfer);
    }
    if (transfer != null
        || link.isAsking()
        || clock.monotonicMillis() < nextAskMillis
        || kept.obstacle().isPresent()
        || kept.shouldWait()
        || (copy.isFaulty() && hasBeenMended)
        || !copy.hasRoomForEntries()) {
      return;
    }
    bypassesKeepers &= lacksLittle();
    Keepers.Neighbour best = bypassesKeepers ? null : keepers.best(kept.group()).orElse(null);
    int lead = best == null ? -1 : best.held().end().compareTo(copy.end());
    if (best != null && (lead > 0 || (lead == 0 && copy.isFaulty()))) {
      pull(new Source(best.node(), /* isAtSite= */ false));
      return;
    }
    if (best != null && lead == 0) {
      best.held().digests().ifPresent(copy::compareWith);
      best.held().goal().ifPresent(goal -> copy.expect(goal, best.toldAtMillis()));
    }
    if (isPulling() || bypassesKeepers) {
      pull(new Source(replicas.get(turn % replicas.size()), /* isAtSite= */ true));
    }
  }

  /** Whether its missing entries cost the uplink less than a snapshot would cost the keepers. */
  private boolean lacksLittle() {
    return !copy.isEmpty() && !copy.isFaulty() && copy.lagMillis() < StandbyHealth.CURRENT_MILLIS;
  }

  private void pull(Source source) {
    // A faulty copy asks as if it had nothing.
    Mark after = copy.isFaulty() ? Mark.ORIGIN : copy.end();
    long nowMillis = clock.monotonicMillis();
    if (link.tryToAsk(
        source,
        /* isSnapshot= */ false,
        bytes -> new StandbyMessage.Pull(kept.group(), after, bytes),
        answer -> take(source, after, answer, nowMillis))) {
      askedAtMillis = nowMillis;
    }
  }

  private void take(Source source, Mark after, StandbyMessage answer, long sentAtMillis) {
    if (isClosed) {
      return;
    }
    nextAskMillis = clock.monotonicMillis() + RETRY_MILLIS;
    if (answer instanceof Entries entries) {
      append(source, after, entries, sentAtMillis);
    } else if (!source.isAtSite()) {
      // The log of a keeper that was a replica a moment ago begins just after this copy's end.
      bypassesKeepers = answer instanceof StandbyMessage.Gone && lacksLittle();
      if (answer instanceof StandbyMessage.Gone && !bypassesKeepers) {
        beginTransfer(source);
      }
    } else {
      refusals.put(source.node(), answer);
      turn++;
      if (refusals.size() >= replicas.size() && !bypassesKeepers) {
        // No replica has the entries, not even in its spool.
        replicas.stream()
            .filter(node -> refusals.get(node) instanceof StandbyMessage.Gone)
            .min(comparing(node -> node.equals(refusedDonor)))
            .ifPresent(node -> beginTransfer(new Source(node, /* isAtSite= */ true)));
        refusals.clear();
        nextAskMillis = clock.monotonicMillis() + POLL_MILLIS;
      }
    }
  }

  private void append(Source source, Mark after, Entries answer, long sentAtMillis) {
    if (!copy.append(after, answer.entries().stream().map(Entry::decode).toList())) {
      return;
    }
    failure = Optional.empty();
    answer.goal().ifPresent(goal -> copy.expect(goal, sentAtMillis));
    answer.digests().ifPresent(copy::compareWith);
    boolean isBehind =
        link.wasFull() || answer.goal().filter(it -> it.index() > copy.end().index()).isPresent();
    if (!answer.entries().isEmpty() && (isBehind || !source.isAtSite())) {
      nextAskMillis = Long.MIN_VALUE;
    } else if (source.isAtSite()) {
      nextAskMillis = sentAtMillis + POLL_MILLIS;
    }
    if (!source.isAtSite()) {
      return;
    }
    if (!answer.entries().isEmpty() || answer.goal().isPresent()) {
      refusals.clear();
      bypassesKeepers = false;
    } else {
      refusals.put(source.node(), answer);
    }
    boolean spares = answer.isSequencer() && sentAtMillis - sparedAtMillis > SPARING_MILLIS;
    sparedAtMillis = spares ? sentAtMillis : sparedAtMillis;
    // One that does not serve may be cut off from its group.
    turn += spares || (answer.goal().isEmpty() && answer.entries().isEmpty()) ? 1 : 0;
  }

  private void beginTransfer(Source source) {
    if (turns.mayTransferFrom(source)) {
      transfer = new CopyTransfer(kept, link, source, clock, ordering, random.nextLong());
      isMending = copy.isFaulty();
    }
  }

  private void follow(CopyTransfer current) {
    if (kept.obstacle().isPresent()
        || (current.source().isAtSite() && (!isPulling() || hasKeeperOvertaken(current)))) {
      current.abandon();
    } else if (link.isAsking()) {
      return;
    } else if (current.isOverdue(DONOR_PATIENCE_MILLIS) && isProbeDue()) {
      lookForOtherDonor(current);
    } else if (!kept.shouldWait()) {
      current.step();
    }
    if (current.isOver()) {
      transfer = null;
      boolean hasFailed = current.stage() == CopyTransfer.Stage.FAILED;
      boolean isInstalled = current.stage() == CopyTransfer.Stage.INSTALLED;
      hasBeenMended |= isMending && isInstalled;
      failure =
          Optional.of("it cannot store a snapshot: " + current.failure()).filter(_ -> hasFailed);
      nextAskMillis =
          clock.monotonicMillis() + (hasFailed ? REST_MILLIS : isInstalled ? 0 : POLL_MILLIS);
      refusedDonor = isInstalled ? null : current.source().node();
    }
  }

  /**
   * Whether another keeper has turned up with a copy, as a replica does that leaves in a switch.
   * That one is near, and outlives the place that the snapshot comes from.
   */
  private boolean hasKeeperOvertaken(CopyTransfer current) {
    return keepers
        .best(kept.group())
        .map(it -> it.held().end())
        .filter(
            end -> end.isAfter(copy.end()) && (copy.isEmpty() || end.index() >= current.index()))
        .isPresent();
  }

  private boolean isProbeDue() {
    return clock.monotonicMillis() - probedAtMillis > DONOR_PATIENCE_MILLIS / 4;
  }

  /** If the whole site is silent, the uplink is cut, and what has been copied is worth keeping. */
  private void lookForOtherDonor(CopyTransfer current) {
    probedAtMillis = clock.monotonicMillis();
    NodeId other = replicas.get(++turn % replicas.size());
    if (!current.source().isAtSite()) {
      current.abandon();
    } else if (!other.equals(current.source().node())) {
      var _ =
          link.tryToAsk(
              new Source(other, /* isAtSite= */ true),
              /* isSnapshot= */ false,
              bytes -> new StandbyMessage.Pull(kept.group(), Mark.ORIGIN, bytes),
              answer -> {
                if (answer instanceof StandbyMessage.Gone) {
                  current.giveLastTry();
                }
              });
    }
  }
}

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
import io.viewq.node.standby.StandbyMessage.Gone;
import io.viewq.node.standby.StandbyMessage.Withheld;
import io.viewq.storage.disk.CopyRoom.Purpose;
import io.viewq.storage.disk.CopyRoom.Reservation;
import java.io.UncheckedIOException;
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

  /** A snapshot that was refused its room has cost nothing, and is asked for again this soon. */
  private static final int REFUSAL_MILLIS = 5_000;

  /** One that failed before it stored anything has only had its source take a snapshot. */
  private static final int UNSTORED_MILLIS = 60_000;

  /** The room must grow by this part for a snapshot that did not fit to be tried early. */
  private static final int GAIN_SHARE = 8;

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
  private final Rest rest;

  /** The replicas that have been asked in vain since the last entries came, and their answers. */
  private final Map<NodeId, StandbyMessage> refusals = new TreeMap<>();

  private List<NodeId> replicas = List.of();
  private List<NodeId> nodesOfGroup = List.of();
  private int turn;
  private @Nullable CopyTransfer transfer;
  private @Nullable NodeId refusedDonor;
  private long askedAtMillis;
  private long roomAtTransferBytes;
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
    this.rest = new Rest(clock);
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
        || !rest.isOver(roomBytes() - roomAtTransferBytes > roomAtTransferBytes / GAIN_SHARE)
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
      bypassesKeepers = (answer instanceof Gone || answer instanceof Withheld) && lacksLittle();
      if (!bypassesKeepers) {
        takeOffer(source, answer);
      }
    } else {
      refusals.put(source.node(), answer);
      turn++;
      if (refusals.size() >= replicas.size() && !bypassesKeepers) {
        // No replica has the entries, not even in its spool.
        nextAskMillis = clock.monotonicMillis() + POLL_MILLIS;
        replicas.stream()
            .filter(node -> refusals.get(node) instanceof Gone)
            .min(comparing(node -> node.equals(refusedDonor)))
            .or(
                () ->
                    replicas.stream()
                        .filter(it -> refusals.get(it) instanceof Withheld)
                        .findFirst())
            .ifPresent(
                node -> takeOffer(new Source(node, /* isAtSite= */ true), refusals.get(node)));
        refusals.clear();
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

  private void takeOffer(Source source, @Nullable StandbyMessage answer) {
    if (answer instanceof Withheld) {
      waitForRoom(
          "the disk of " + source.node() + " has too little room to hold a snapshot for it");
    } else if (answer instanceof Gone(long storedBytes) && turns.mayTransferFrom(source)) {
      try {
        Reservation room = kept.room().reserve(Purpose.STANDBY, storedBytes);
        roomAtTransferBytes = roomBytes();
        transfer = new CopyTransfer(kept, link, source, room, clock, ordering, random.nextLong());
        isMending = copy.isFaulty();
      } catch (UncheckedIOException e) {
        waitForRoom("it cannot store a snapshot: " + e.getMessage());
      }
    }
  }

  private void waitForRoom(String why) {
    failure = Optional.of(why);
    nextAskMillis = clock.monotonicMillis() + REFUSAL_MILLIS;
  }

  private long roomBytes() {
    return kept.room().roomBytes(Purpose.STANDBY);
  }

  private void follow(CopyTransfer current) {
    failure = failure.filter(_ -> !current.hasStoredAny());
    if (kept.obstacle().isPresent()) {
      current.fail(kept.obstacle().orElseThrow());
    } else if (current.source().isAtSite() && (!isPulling() || hasKeeperOvertaken(current))) {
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
      nextAskMillis = clock.monotonicMillis() + (isInstalled ? 0 : POLL_MILLIS);
      if (hasFailed && current.hasStoredAny()) {
        rest.begin(); // It has crossed the uplink, and is unlikely to fit a moment later.
      } else if (hasFailed) {
        nextAskMillis += UNSTORED_MILLIS;
      } else if (isInstalled) {
        rest.reset();
      }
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
                if (answer instanceof Gone) {
                  current.giveLastTry();
                }
              });
    }
  }
}

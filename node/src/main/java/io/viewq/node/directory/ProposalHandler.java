package io.viewq.node.directory;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.Clock;
import io.viewq.group.Group;
import io.viewq.group.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns proposals into versions of the map, at a replica of the directory. It offers the {@link
 * Register} one version at a time, with all that is waiting, and answers a proposal once making it
 * again would change nothing. So it need not know whose version was taken, or what a view change
 * lost.
 */
final class ProposalHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ProposalHandler.class);

  private static final int COMPLAINT_MILLIS = 60_000;

  /** Each version goes to every node, so they are spaced out, and changes share one. */
  private static final int LEAST_SPACING_MILLIS = 100;

  /** Well within a proposal's patience. */
  private static final int MOST_SPACING_MILLIS = 1_000;

  /** A version that has not come by now was given up with a snapshot, or waits for a majority. */
  private static final int REOFFER_MILLIS = 2_000;

  /** How long a proposal waits for its verdict, and a version for its place in the order. */
  static final int PATIENCE_MILLIS = 3_000;

  /** A proposal is judged only on a map as new as the directory's was when it arrived. */
  private record Waiting(
      Proposal proposal,
      long barrier,
      long takenMillis,
      CompletableFuture<ProposalResult> verdict) {}

  private final Editor editor;
  private final Clock clock;
  private final LongSupplier elapsedMillis;
  private final Consumer<Consumer<Group>> group;
  // Bounded by the directory, which gives up on each after a few seconds.
  private final List<Waiting> waiting = new ArrayList<>();
  private long leastVersion;
  private long lastBarrier;
  private long passedBarrier;
  private long offeredBarrier;
  private long offeredVersion;
  private long complainedMillis = Long.MIN_VALUE / 2;
  private long offeredMillis = Long.MIN_VALUE / 2;

  /**
   * {@code elapsedMillis} reads the group's clock, and {@code group} passes a call to the replica.
   */
  ProposalHandler(
      Editor editor, Clock clock, LongSupplier elapsedMillis, Consumer<Consumer<Group>> group) {
    this.editor = editor;
    this.clock = clock;
    this.elapsedMillis = elapsedMillis;
    this.group = group;
  }

  /** Takes a proposal, until its verdict is complete, whoever completes it. */
  void take(Proposal proposal, CompletableFuture<ProposalResult> verdict) {
    long barrier = ++lastBarrier;
    waiting.add(new Waiting(proposal, barrier, clock.monotonicMillis(), verdict));
    group.accept(to -> to.barrier(barrier));
  }

  /** Has the next version leap to this one, if the map is below it. */
  void leapTo(long version) {
    leastVersion = version;
  }

  void barrierPassed(long barrier) {
    passedBarrier = barrier;
  }

  /** Answers what the map settles, and offers a version with the rest if it is time for one. */
  void step(Topology map) {
    // After a pause, this may run before the timers that give proposals up.
    long oldestMillis = clock.monotonicMillis() - PATIENCE_MILLIS;
    waiting.removeIf(each -> each.verdict().isDone() || each.takenMillis() < oldestMillis);
    if (waiting.isEmpty() || isOffering(map)) {
      return;
    }
    List<Waiting> open =
        waiting.stream()
            .filter(each -> each.barrier() <= passedBarrier && !settle(each, map))
            .toList();
    if (!open.isEmpty() && sinceOfferMillis() >= spacingMillis(map, open.getFirst())) {
      try {
        offer(Editor.publish(withAll(open.stream().map(Waiting::proposal).toList(), map)));
      } catch (RuntimeException | Invariant.Violation e) {
        open.forEach(each -> fail(each, e));
      }
    }
  }

  /** Offers a new cluster's map as it stands, which tells its groups that they may be founded. */
  void publishFirst(Topology implied) {
    if (!isOffering(implied)) {
      offer(Editor.publish(implied));
    }
  }

  /** Returns the map with those of the proposals that it can take, and offers nothing. */
  Topology withAll(List<Proposal> proposals, Topology map) {
    // A change may note the version that it will be in, so any leap comes first.
    Topology edited = map.withVersion(Math.max(map.version(), leastVersion - 1));
    for (Proposal proposal : proposals) {
      try {
        edited = proposal.isDeniedBy(edited) ? edited : editor.apply(edited, proposal);
      } catch (ConfigException _) {
        // It conflicts with one before it, and is refused once that one has been made.
      }
    }
    return edited;
  }

  /**
   * A node takes longer to read a larger map, and all groups of a new cluster report at once. But a
   * proposal whose version lost to another replica's has waited its turn.
   */
  private int spacingMillis(Topology map, Waiting oldest) {
    return oldest.barrier() <= offeredBarrier
        ? LEAST_SPACING_MILLIS
        : Math.clamp(map.nodes().size(), LEAST_SPACING_MILLIS, MOST_SPACING_MILLIS);
  }

  private boolean isOffering(Topology map) {
    return map.version() < offeredVersion && sinceOfferMillis() < REOFFER_MILLIS;
  }

  private long sinceOfferMillis() {
    return clock.monotonicMillis() - offeredMillis;
  }

  private boolean settle(Waiting each, Topology map) {
    try {
      Topology edited = editor.apply(map, each.proposal());
      // A proposal that has revoked its own token changes nothing more, and is answered as usual.
      if (!edited.equals(map) && each.proposal().isDeniedBy(map)) {
        each.verdict().complete(new ProposalResult.Denied());
      } else if (edited.equals(map) || each.proposal().dryRun()) {
        boolean isReport = each.proposal().change() instanceof MapChange.Report;
        each.verdict()
            .complete(
                isReport
                    ? new ProposalResult.Noted(map.version())
                    : new ProposalResult.Accepted(edited));
      }
    } catch (ConfigException e) {
      each.verdict().complete(new ProposalResult.Refused(String.valueOf(e.getMessage())));
    } catch (RuntimeException | Invariant.Violation e) {
      fail(each, e);
    }
    return each.verdict().isDone();
  }

  /**
   * Working out a map changes nothing, so a bug there costs only the proposal. A halt would come
   * again at the next replica, since proposals are repeated. It is no refusal, on which a node
   * would give up the revocations that it proposes.
   */
  private void fail(Waiting each, Throwable thrown) {
    if (clock.monotonicMillis() - complainedMillis >= COMPLAINT_MILLIS) {
      complainedMillis = clock.monotonicMillis();
      LOG.error("a bug keeps the directory from changing the map; please report it", thrown);
    }
    each.verdict().complete(new ProposalResult.Unavailable());
  }

  private void offer(Topology published) {
    Topology next = published.withVersion(Math.max(published.version(), leastVersion));
    offeredBarrier = passedBarrier;
    offeredVersion = next.version();
    offeredMillis = clock.monotonicMillis();
    Register.Content content = new Register.Content(next.version(), TopologyJson.pack(next));
    byte[] message =
        new Register.Offer(content, elapsedMillis.getAsLong() + PATIENCE_MILLIS).encode();
    group.accept(to -> to.multicast(message));
  }
}

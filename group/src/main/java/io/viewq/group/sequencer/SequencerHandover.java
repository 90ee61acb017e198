package io.viewq.group.sequencer;

import static java.util.Comparator.comparing;

import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.local.Local;
import io.viewq.group.message.Message;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the sequencer hands over: as it shuts down, before it gives up its seat, once a
 * preferred replica is back, or if its own disk or application holds the group up.
 */
final class SequencerHandover {
  /** A preferred replica must be fit for one to two times this long, so groups move one by one. */
  private static final long SETTLE_MILLIS = 10_000;

  /** Ordering pauses for the heir's flush, and resumes after this long if that has not come. */
  private static final long PAUSE_MILLIS = 200;

  /** A replica that was late this recently is not fit. */
  private static final long LATELY_MILLIS = 1_000;

  /** A sequencer whose disk has been late for this long makes way for one that was not. */
  private static final long SLOW_MILLIS = 5_000;

  /** One that has lagged in applying for this long makes way too, since it runs the timers. */
  private static final long LAGGING_MILLIS = 1_000;

  private final Local local;
  private final LateReplicas lateReplicas;
  private final ReplicaFeeds replicas;
  private final long settleMillis;

  private @Nullable NodeId preferred;
  private long preferredSince;
  private long pausedUntil;
  private long keptUpAt;

  SequencerHandover(Local local, ReplicaFeeds replicas) {
    this.local = local;
    this.replicas = replicas;
    lateReplicas = new LateReplicas(local);
    keptUpAt = local.awake().now();
    settleMillis = local.environment().random().nextLong(SETTLE_MILLIS, 2 * SETTLE_MILLIS);
  }

  /** Whether an heir has been asked to take over, and would have to fetch any newer entry. */
  boolean isUnderWay() {
    return local.awake().now() < pausedUntil;
  }

  void step(View view, boolean retiring, boolean lagsInApplying) {
    lateReplicas.tick(replicas.all());
    if (!lagsInApplying) {
      keptUpAt = local.awake().now();
    }
    if (isUnderWay()) {
      return;
    }
    if (retiring) {
      heir(view, settledFirst(view), view.lineup().majority())
          .ifPresent(
              heir ->
                  handOver(
                      heir, view, local.self() + " is shutting down", /* mayDecline= */ false));
      return;
    }
    if (local.awake().since(keptUpAt) >= LAGGING_MILLIS) {
      // Replicas that are equally slow lag in turn.
      Stream<ReplicaProgress> steady =
          replicas.seatedIn(view).filter(it -> isFit(it) && !it.wasUnfitWithin(SETTLE_MILLIS));
      Optional<NodeId> heir = heir(view, steady, local.reach());
      if (heir.isPresent()) {
        keptUpAt = local.awake().now(); // Each try pauses the ordering.
        handOver(heir.get(), view, local.self() + " lags in applying", /* mayDecline= */ false);
        return;
      }
    }
    if (lateReplicas.staysLateFor(replicas.own(), SLOW_MILLIS)) {
      Stream<ReplicaProgress> punctual =
          replicas
              .seatedIn(view)
              .filter(it -> !lateReplicas.wasLateWithin(it, SLOW_MILLIS) && !isPoorSequencer(it));
      Optional<NodeId> heir = heir(view, punctual, local.reach());
      if (heir.isPresent()) {
        handOver(
            heir.get(),
            view,
            local.self() + " has a slower disk than the others",
            /* mayDecline= */ true);
        return;
      }
    }
    if (view.lineup().replicas().getFirst().equals(local.self())) {
      preferred = null;
      return;
    }
    // An heir that reaches fewer replicas would cut some off, so it does not get the role back.
    Stream<ReplicaProgress> ahead =
        replicas
            .seatedIn(view)
            .takeWhile(replica -> !replica.node().equals(local.self()))
            .filter(replica -> view.lineup().wish().wants(replica.node()))
            .filter(replica -> mustLeave(view) || isFit(replica));
    NodeId heir = heir(view, ahead, local.reach()).orElse(null);
    if (heir == null || !heir.equals(preferred)) {
      preferred = heir;
      preferredSince = local.awake().now();
    } else if (mustLeave(view)) {
      handOver(heir, view, local.self() + " is about to give up its seat", /* mayDecline= */ false);
    } else if (local.awake().since(preferredSince) >= settleMillis) {
      handOver(
          heir, view, local.self() + " handed over, to even out the load", /* mayDecline= */ true);
    }
  }

  private boolean isFit(ReplicaProgress replica) {
    return !lateReplicas.wasLateWithin(replica, LATELY_MILLIS) && !isPoorSequencer(replica);
  }

  /** A follower sends little, so a slow uplink does not make it late. */
  private boolean isPoorSequencer(ReplicaProgress replica) {
    return local.isPoorSequencer(replica.node());
  }

  /** Whether a move has come to the step that releases this replica. */
  private boolean mustLeave(View view) {
    Lineup lineup = view.lineup();
    return view.index() <= local.log().stable()
        && RosterMoves.hasSeatTooMany(lineup)
        && lineup.replicas().stream()
            .allMatch(node -> lineup.wish().wants(node) != node.equals(local.self()));
  }

  /** In a rolling restart, the preferred heir has often just started, and is still slow. */
  private Stream<ReplicaProgress> settledFirst(View view) {
    return replicas
        .seatedIn(view)
        .sorted(
            comparing(this::isPoorSequencer)
                .thenComparing(replica -> replica.wasAbsentWithin(SETTLE_MILLIS)));
  }

  private Optional<NodeId> heir(View view, Stream<ReplicaProgress> candidates, int reach) {
    return candidates
        .filter(replica -> replica.votesIn(view) && replica.isInStep() && replica.reach() >= reach)
        .map(ReplicaProgress::node)
        .filter(node -> !node.equals(local.self()))
        .findFirst();
  }

  private void handOver(NodeId heir, View view, String reason, boolean mayDecline) {
    preferred = null;
    pausedUntil = local.awake().now() + PAUSE_MILLIS;
    local.send(heir, new Message.Handover(view.epoch(), reason, mayDecline));
  }
}

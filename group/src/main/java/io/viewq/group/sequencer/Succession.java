package io.viewq.group.sequencer;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.local.Local;
import io.viewq.group.message.Message;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides when the sequencer hands over: as it shuts down, or once a preferred replica is back. */
final class Succession {
  /** A preferred replica must be fit for one to two times this long, so groups move one by one. */
  private static final long SETTLE_MILLIS = 10_000;

  /** Ordering pauses for the heir's flush, and resumes after this long if that has not come. */
  private static final long PAUSE_MILLIS = 200;

  private final Local local;
  private final List<Progress> byPreference;
  private final long settleMillis;

  private @Nullable NodeId preferred;
  private long preferredSince;
  private long pausedUntil;

  Succession(Local local, List<Progress> byPreference) {
    this.local = local;
    this.byPreference = byPreference;
    settleMillis = local.environment().random().nextLong(SETTLE_MILLIS, 2 * SETTLE_MILLIS);
  }

  /** Whether an heir has been asked to take over, and would have to fetch any newer entry. */
  boolean isUnderWay() {
    return local.awake().now() < pausedUntil;
  }

  void step(View view, boolean retiring) {
    if (isUnderWay()) {
      return;
    }
    if (retiring) {
      heir(view, byPreference, local.config().majority())
          .ifPresent(heir -> handOver(heir, view, local.self() + " is shutting down"));
      return;
    }
    // An heir that reaches fewer replicas would cut some off, so it does not get the role back.
    int rank = local.config().replicas().indexOf(local.self());
    NodeId heir =
        heir(view, byPreference.subList(0, rank), local.suspicions().trusted()).orElse(null);
    if (heir == null || !heir.equals(preferred)) {
      preferred = heir;
      preferredSince = local.awake().now();
    } else if (local.awake().since(preferredSince) >= settleMillis) {
      preferred = null;
      handOver(heir, view, local.self() + " handed over, to even out the load");
    }
  }

  private Optional<NodeId> heir(View view, List<Progress> candidates, int reach) {
    return candidates.stream()
        .filter(replica -> replica.votesIn(view) && replica.isInStep() && replica.reach() >= reach)
        .map(Progress::node)
        .filter(node -> !node.equals(local.self()))
        .findFirst();
  }

  private void handOver(NodeId heir, View view, String reason) {
    pausedUntil = local.awake().now() + PAUSE_MILLIS;
    local.send(heir, new Message.Handover(view.epoch(), reason));
  }
}

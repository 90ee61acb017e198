package io.viewq.node.directory;

import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a recovered directory what this node knows, and it has forgotten, until a map has that
 * again. It runs on the directory's thread.
 */
final class ReminderSender {
  private static final Logger LOG = LoggerFactory.getLogger(ReminderSender.class);

  private final MapCache cache;
  private final Function<Proposal, CompletableFuture<ProposalResult>> directory;
  private CompletableFuture<?> revoking = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> reminding = CompletableFuture.completedFuture(null);
  private long loggedVersion;

  /** {@code directory} passes a proposal on, and completes the verdict on this thread. */
  ReminderSender(MapCache cache, Function<Proposal, CompletableFuture<ProposalResult>> directory) {
    this.cache = cache;
    this.directory = directory;
  }

  void tick() {
    List<String> lost = cache.lostRevocations();
    if (!lost.isEmpty() && revoking.isDone()) {
      revoking =
          directory
              .apply(Proposal.of(new MapChange.Revoke(lost)))
              .thenAccept(verdict -> giveUpIfRefused(lost, verdict));
    }
    if (reminding.isDone()) {
      cache.reminder().ifPresent(this::remindOf);
    }
  }

  private void giveUpIfRefused(List<String> lost, ProposalResult verdict) {
    if (verdict instanceof ProposalResult.Refused(String reason)) {
      LOG.error("cannot revoke the tokens {} again: {}", lost, reason);
      cache.forgetLostRevocations();
    }
  }

  private void remindOf(Topology older) {
    if (loggedVersion != older.version()) {
      loggedVersion = older.version();
      LOG.warn(
          "the directory was recovered without parts of version {} of the cluster's map, so this"
              + " node gives them back",
          older.version());
    }
    // The revocations go by themselves, since they hold whichever history is kept.
    reminding = directory.apply(Proposal.of(new MapChange.Remind(older.withRevoked(List.of()))));
  }
}

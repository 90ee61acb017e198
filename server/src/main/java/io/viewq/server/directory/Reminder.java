package io.viewq.server.directory;

import io.viewq.server.topology.Change;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import io.viewq.server.topology.Verdict;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a recovered directory what this node knows, and it has forgotten, until a map has that
 * again. It runs on the directory's thread.
 */
final class Reminder {
  private static final Logger LOG = LoggerFactory.getLogger(Reminder.class);

  private final MapCache cache;
  private final Function<Proposal, CompletableFuture<Verdict>> directory;
  private CompletableFuture<?> revoking = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> reminding = CompletableFuture.completedFuture(null);
  private long loggedVersion;

  /** {@code directory} passes a proposal on, and completes the verdict on this thread. */
  Reminder(MapCache cache, Function<Proposal, CompletableFuture<Verdict>> directory) {
    this.cache = cache;
    this.directory = directory;
  }

  void tick() {
    List<String> lost = cache.lostRevocations();
    if (!lost.isEmpty() && revoking.isDone()) {
      revoking =
          directory
              .apply(Proposal.of(new Change.Revoke(lost)))
              .thenAccept(verdict -> giveUpIfRefused(lost, verdict));
    }
    if (reminding.isDone()) {
      cache.forgottenMap().ifPresent(this::remindOf);
    }
  }

  private void giveUpIfRefused(List<String> lost, Verdict verdict) {
    if (verdict instanceof Verdict.Refused(String reason)) {
      LOG.error("cannot revoke the tokens {} again: {}", lost, reason);
      cache.forgetLostRevocations();
    }
  }

  private void remindOf(Topology older) {
    if (loggedVersion != older.version()) {
      loggedVersion = older.version();
      LOG.warn(
          "the directory was recovered without parts of version {} of the cluster's map, so this"
              + " node gives them back. Nodes of viewq 0.3.0 cannot take them: upgrade any such",
          older.version());
    }
    // The revocations go by themselves, since nodes of 0.3.0 can pass those on.
    reminding = directory.apply(Proposal.of(new Change.Remind(older.withRevoked(List.of()))));
  }
}

package io.viewq.node.host;

import io.viewq.api.backend.RecoveryResult;
import io.viewq.group.NodeId;
import io.viewq.rows.Store;
import io.viewq.state.former.OldFormats;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Lets a recovery go on from a split's backup that some node, its <em>holder</em>, has set aside.
 * The holder runs a replica on it for as long as the operator's command asks, and the group's own
 * replicas count that among their peers. Its methods are for the ordering thread.
 */
final class BackupLoans {
  /** The command asks again after each survey, which silent nodes can make take seconds. */
  private static final int LOAN_MILLIS = 30_000;

  private record Loan(NodeId holder, long askedMillis) {}

  private final HostContext node;
  private final RunningReplicas running;
  private final IntConsumer onLoaded;
  private final Map<Integer, Loan> loans = new HashMap<>();
  private final Set<Integer> loading = new HashSet<>();
  private final Map<Integer, String> failures = new HashMap<>();

  /** {@code onLoaded} hears of each group whose store has got the backup. */
  BackupLoans(HostContext node, RunningReplicas running, IntConsumer onLoaded) {
    this.node = node;
    this.running = running;
    this.onLoaded = onLoaded;
  }

  /** Begins or prolongs loans. Returns those whose backups are being loaded here, or cannot be. */
  RecoveryResult ask(Map<Integer, NodeId> holders) {
    Map<Integer, String> refusals = new TreeMap<>();
    holders.forEach(
        (group, holder) -> {
          loans.put(group, new Loan(holder, node.clock().monotonicMillis()));
          String failure = failures.get(group);
          if (failure != null) {
            refusals.put(group, failure);
          } else if (holder.equals(node.self()) && running.reserve(group)) {
            load(group);
          }
        });
    return new RecoveryResult(
        holders.keySet().stream().filter(loading::contains).toList(), refusals);
  }

  void endUnasked() {
    long nowMillis = node.clock().monotonicMillis();
    loans.values().removeIf(loan -> nowMillis - loan.askedMillis() > LOAN_MILLIS);
    failures.keySet().retainAll(loans.keySet());
  }

  Optional<NodeId> holderFor(int group) {
    return Optional.ofNullable(loans.get(group)).map(Loan::holder);
  }

  private void load(int group) {
    loading.add(group);
    var _ =
        node.storage()
            .loadBackupSetAside(group, BackupLoans::requireServable)
            .whenCompleteAsync(
                (_, failure) -> {
                  loading.remove(group);
                  running.release(group);
                  if (failure == null) {
                    onLoaded.accept(group);
                  } else {
                    failures.put(group, describe(failure));
                  }
                },
                node.threads().ordering());
  }

  /** Otherwise the replica would halt this node, and so all its other groups. */
  private static void requireServable(Store backup) {
    if (!OldFormats.isServable(backup)) {
      throw new IllegalStateException("it is from before level 2, so only viewq 0.4.0 can run it");
    }
  }

  private String describe(Throwable failure) {
    return "%s cannot load the copy in its set-aside/ (%s). Mend that, and run this again in a minute"
        .formatted(
            node.self(), Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
  }
}

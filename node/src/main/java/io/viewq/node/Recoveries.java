package io.viewq.node;

import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.api.backend.RecoveryResult;
import io.viewq.cluster.topology.EraGrant;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.node.directory.Directory;
import io.viewq.node.host.Host;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Carries out an operator's order to recover. A group goes on from its own history at once. To
 * begin it again, empty or from a backup, takes more than the order, since the operator and this
 * node may both be going by old files.
 *
 * @param directoryGroup the directory's number
 */
record Recoveries(Host host, Directory directory, int directoryGroup) {
  private static final String NO_MAP =
      "no node that answers has the cluster's map in its data directory, and the files that hosts"
          + " are installed from may be of any age. Check each node's --data and its mount, and start"
          + " the missing nodes. If every disk is lost, so is the cluster: make a new one with 'viewq"
          + " init', and restore a backup";

  private static final String LEVEL_TOO_LOW =
      "the cluster must first be at level %d. The 'viewq recover' of this node's release sees to that"
          .formatted(EraGrant.LEVEL);

  CompletableFuture<RecoveryResult> carryOut(RecoveryOrder order) {
    if (directory.map().level() >= EraGrant.LEVEL) {
      directory
          .map()
          .dataGroups()
          .filter(group -> order.consentFor(group).isPresent())
          .forEach(group -> directory.recoveryTokens().note(group, order.token()));
      return lendAndVouch(order);
    }
    Map<Integer, String> refusals = new TreeMap<>();
    directory
        .map()
        .dataGroups()
        .filter(group -> order.consentFor(group).isPresent())
        .forEach(group -> refusals.put(group, LEVEL_TOO_LOW));
    return lendAndVouch(order.onlyFor(directoryGroup))
        .thenApply(result -> join(result, new RecoveryResult(List.of(), refusals)));
  }

  private CompletableFuture<RecoveryResult> lendAndVouch(RecoveryOrder order) {
    return host.lendBackups(order.backupHolders())
        .thenCompose(lent -> vouch(order).thenApply(vouched -> join(vouched, lent)));
  }

  /** A holder has no seat, so its refusal to lead says nothing, unlike a failure to load. */
  private static RecoveryResult join(RecoveryResult vouched, RecoveryResult lent) {
    Map<Integer, String> refusals = new TreeMap<>(vouched.refusals());
    refusals.putAll(lent.refusals());
    return new RecoveryResult(
        Stream.concat(vouched.groups().stream(), lent.groups().stream()).sorted().toList(),
        refusals);
  }

  private CompletableFuture<RecoveryResult> vouch(RecoveryOrder order) {
    return host.recover(group -> order.consentFor(group).map(it -> withoutInquiry(group, it)))
        .thenCompose(
            taken -> host.replicas().thenCompose(replicas -> beginAgain(order, taken, replicas)))
        .thenCombine(host.directoryReplica(), (result, replica) -> explain(order, result, replica));
  }

  private Consent withoutInquiry(int group, Consent given) {
    return group == directoryGroup && directory.isMapFromData() ? given : given.toOwnHistoryOnly();
  }

  private CompletableFuture<RecoveryResult> beginAgain(
      RecoveryOrder order, List<Integer> taken, List<ReplicaState> replicas) {
    List<Integer> doubtful =
        replicas.stream()
            .filter(replica -> !taken.contains(replica.group()) && mightBeginAgain(replica))
            .map(ReplicaState::group)
            .filter(group -> order.consentFor(group).isPresent())
            .toList();
    if (doubtful.isEmpty()) {
      return CompletableFuture.completedFuture(new RecoveryResult(taken, Map.of()));
    }
    return directory
        .obstaclesToBeginning(doubtful)
        .thenCompose(
            obstacles ->
                host.recover(
                        group ->
                            order
                                .consentFor(group)
                                .filter(
                                    _ -> doubtful.contains(group) && !obstacles.containsKey(group)))
                    .thenApply(
                        begun ->
                            new RecoveryResult(
                                Stream.concat(taken.stream(), begun.stream()).sorted().toList(),
                                obstacles)));
  }

  /** Adds why the directory was passed over, if that was for lack of a map. */
  private RecoveryResult explain(
      RecoveryOrder order, RecoveryResult result, Optional<ReplicaState> replica) {
    Map<Integer, String> refusals = new TreeMap<>(result.refusals());
    if (order.consentFor(directoryGroup).isPresent()
        && !result.groups().contains(directoryGroup)
        && replica.filter(Recoveries::mightBeginAgain).isPresent()
        && !directory.isMapFromData()) {
      refusals.put(directoryGroup, NO_MAP);
    }
    return new RecoveryResult(result.groups(), refusals);
  }

  /** Whether the group waits, and this replica has nothing of it, or only a backup. */
  private static boolean mightBeginAgain(ReplicaState replica) {
    boolean isAsRestored =
        replica.delivered().view().filter(view -> view.cause() == View.Cause.RESTORED).isPresent();
    return replica.status().sequencer() == null && (replica.logEnd().isEmpty() || isAsRestored);
  }
}

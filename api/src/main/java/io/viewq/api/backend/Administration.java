package io.viewq.api.backend;

import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.group.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The cluster's map and its directory, as the client ports see them. No call blocks. */
public interface Administration {
  /** Returns the newest map that this node knows, with the cluster's settings. */
  MapPage map();

  /** Returns the first node that added nodes must keep calling, if there is one. */
  Optional<Origin.Founder> founder();

  /** Returns the verdict, within a few seconds. */
  CompletableFuture<ProposalResult> propose(Proposal proposal);

  /** Returns this node's replica of the directory, if it has one. */
  CompletableFuture<Optional<Backend.ReplicaState>> replica();

  /** Returns, by group, the backups that splits have left in this node's {@code set-aside/}. */
  default CompletableFuture<Map<Integer, Checkpoint>> backupsSetAside() {
    return CompletableFuture.completedFuture(Map.of());
  }

  /** Returns the groups whose backups this node has yet to make, or to put there. */
  default CompletableFuture<List<Integer>> backupsUnderWay() {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Reads one of the {@link #tasksSetAside}, which must list what a recovery has left out. */
  default CompletableFuture<LeftOutEvents> leftOutEvents(String path) {
    return CompletableFuture.failedFuture(new IllegalStateException("it keeps no files"));
  }

  /** Returns the files of tasks there. */
  default CompletableFuture<List<String>> tasksSetAside() {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * Reads a page of this node's replica of the group, if a promotion has fenced that. It fails with
   * a message for the operator if that cannot be read yet.
   */
  default CompletableFuture<Optional<OldReplica>> oldReplica(
      int group, OldReplica.Question question) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Returns what this node knows, and a recovered directory does not. */
  CompletableFuture<ForgottenPage> forgotten();

  /**
   * Takes an operator's word that none of that is to be adopted. A fenced node saves its tasks,
   * ends a moment later, and sets its data aside at its next start.
   *
   * @return the {@link #tasksSetAside} afterwards
   */
  CompletableFuture<List<String>> discard();

  /**
   * Takes an operator's word that the cluster has never served. Any sign that it has still wins.
   */
  void permitFounding();

  /** Takes a command's word that it has a whole backup of that site, which began so long ago. */
  default void noteBackup(String site, long ageMillis) {}
}

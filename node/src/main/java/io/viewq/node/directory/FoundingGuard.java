package io.viewq.node.directory;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node may take a group for a new one. The directory needs a {@link
 * FoundingPermit} and a {@link FoundingPeers} that finds no sign of the cluster. Every other group
 * needs the running directory's word, since a map that was not confirmed may be of any age.
 *
 * <p>The directory's thread changes it, and any may ask it.
 */
final class FoundingGuard {
  /** How long after the roll call a {@link Sentry} has to show that the cluster is not new. */
  private static final int TICKS_FOR_SENTRIES = 1_000 / Directory.TICK_MILLIS;

  private static final long UNCONFIRMED = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(FoundingGuard.class);

  private final NodeId self;
  private final ClusterConfig cluster;
  private final Supplier<Topology> map;
  private final FoundingPermit permit;
  private final FoundingPeers foundingPeers;
  private volatile int ticksSinceRollCall;
  private volatile boolean wasCalledByAddedNode;
  private volatile long confirmedVersion = UNCONFIRMED;
  private long settledVersion;
  private boolean isAsking;
  private boolean hasAskedForPermit;

  FoundingGuard(NodeConfig node, Supplier<Topology> map, FoundingPermit permit) {
    this.self = node.self();
    this.cluster = node.cluster();
    this.map = map;
    this.permit = permit;
    this.foundingPeers = new FoundingPeers(self, map.get());
  }

  /** Returns the nodes that the roll call has yet to hear. */
  List<NodeId> absent() {
    return foundingPeers.absent();
  }

  void heard(NodeId node) {
    foundingPeers.heard(node);
  }

  void linkedTo(NodeId peer) {
    Topology known = map.get();
    if (!known.isPublished()
        && !known.groups().isEmpty()
        && known.find(peer).isEmpty()
        && !wasCalledByAddedNode) {
      wasCalledByAddedNode = true;
      LOG.warn(
          "{} has called, which was added to this cluster after this node's files were written. So"
              + " the cluster is not new, and this node will not found it again",
          peer);
    }
  }

  /** {@code directory} passes a proposal on, and completes the verdict on this thread. */
  void tick(Function<Proposal, CompletableFuture<ProposalResult>> directory) {
    Topology known = map.get();
    if (!known.isPublished()) {
      countDown(known);
    } else if (confirmedVersion == UNCONFIRMED && !isAsking && hasGroupsToFound(known)) {
      isAsking = true;
      var _ = directory.apply(Proposal.of(new MapChange.Ask())).thenAccept(this::take);
    }
  }

  /** A node is ticked off only once its map has been taken, so the map must be read second. */
  boolean isClusterNew() {
    return ticksSinceRollCall >= TICKS_FOR_SENTRIES
        && !wasCalledByAddedNode
        && !map.get().isPublished();
  }

  /** See {@link Directory#forbidsFounding}. */
  boolean forbids(int group) {
    return wasCalledByAddedNode && group == cluster.directory();
  }

  /** See {@link Directory#foundingAwaits}. */
  Optional<String> awaits(int group, Topology followed, boolean hasBackup) {
    if (group == cluster.directory()) {
      return followed.isPublished() || !(isClusterNew() && permit.isValid())
          ? Optional.of(obstacleToDirectory())
          : Optional.empty();
    }
    if (cluster.isRestored() && !hasBackup) {
      return Optional.of(
          "'viewq restore' on one of its nodes, since the cluster begins from a backup");
    }
    return followed.version() >= confirmedVersion
        ? Optional.empty()
        : Optional.of(obstacleToDirectory());
  }

  private String obstacleToDirectory() {
    if (!map.get().isPublished() && !permit.isValid()) {
      return lackOfPermit();
    }
    String word = "the directory's word that the group is new, which may need every node to be up";
    if (map.get().isPublished()) {
      return word + ", or 'viewq recover' if the directory's data is lost";
    }
    return absent().isEmpty()
        ? word
        : "%s to start, so that the directory can tell whether the cluster is new"
            .formatted(absent());
  }

  private String lackOfPermit() {
    return (cluster.isRestored()
            ? "the cluster's other nodes, or 'viewq restore', since no node has been restored in the last day"
            : "the cluster's other nodes, since this node's files are undated or over a day old")
        + ": check each node's --data and its mount; or, only if the cluster has never served, run"
        + " 'viewq cluster found'";
  }

  private void countDown(Topology implied) {
    if (absent().isEmpty()) {
      ticksSinceRollCall = Math.min(ticksSinceRollCall + 1, TICKS_FOR_SENTRIES);
    }
    if (isClusterNew()
        && !permit.isValid()
        && !hasAskedForPermit
        && implied.directoryReplicas().contains(self)) {
      hasAskedForPermit = true;
      LOG.warn("this node begins no cluster, and waits for {}", lackOfPermit());
    }
  }

  /** Each version is looked through once. */
  private boolean hasGroupsToFound(Topology known) {
    if (settledVersion != known.version()
        && known.groupsOf(self).stream().allMatch(known::showsFounded)) {
      settledVersion = known.version();
    }
    return settledVersion != known.version();
  }

  /**
   * The word never has to be renewed: a group is founded by all of its nodes, so this one would
   * know of a later founding.
   */
  private void take(ProposalResult verdict) {
    isAsking = false;
    if (verdict instanceof ProposalResult.Noted(long version) && Topology.isPublished(version)) {
      confirmedVersion = version;
    }
  }
}

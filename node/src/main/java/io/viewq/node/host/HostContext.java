package io.viewq.node.host;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Member;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.node.directory.FoundedGroups;
import io.viewq.node.directory.MapSource;
import io.viewq.node.peer.Peers;
import io.viewq.node.standby.StandbyMeans;
import io.viewq.storage.Admissions;
import io.viewq.storage.NodeDisk;
import io.viewq.storage.log.SharedLog;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What all of a node's groups share, and all that they use of the world outside. A real node and
 * the simulator differ only in what they put here.
 *
 * @param random makes a new generator at each call
 * @param process drawn at random at each start
 * @param failed stops the node
 */
public record HostContext(
    NodeConfig config,
    HostTuning tuning,
    HostThreads threads,
    Peers peers,
    StandbyMeans standby,
    NodeDisk storage,
    MapSource directory,
    FoundedGroups founded,
    Clock clock,
    Supplier<RandomGenerator> random,
    long process,
    ReplicaTap tap,
    Consumer<Throwable> failed) {
  NodeId self() {
    return config.self();
  }

  ClusterConfig cluster() {
    return config.cluster();
  }

  /**
   * Says why no group may move to this node, if none may. A group's only copy that moved to a wrong
   * path would be deleted at its source, and be missing on the right one. For any thread.
   */
  public Optional<String> arrivalObstacle() {
    return cluster().replicas() == 1
            && directory.map().groups().stream()
                .noneMatch(group -> group.replicas().contains(self()))
            && isOnAnotherDisk()
        ? Optional.of(
            "%1$s takes no group's only copy, since it has served from another data directory. If its path is wrong or its disk is not mounted, restart it on the right one. If the disk is new, give its place to a new node: 'viewq cluster undrain %1$s --no-wait', and 'viewq cluster replace %1$s %2$s'"
                .formatted(self(), config.address()))
        : Optional.empty();
  }

  /**
   * Whether groups have admitted a disk of this node, which has no seat now, but not the present
   * one. A first node needs no file to show that: its groups of one could only be copied from it.
   */
  private boolean isOnAnotherDisk() {
    Admissions admissions = storage.directory().admissions();
    boolean hasServed =
        !directory.firstMap().groupsOf(self()).isEmpty()
            || directory.map().find(self()).filter(Member::emptied).isPresent();
    return admissions.isSubstitute() || (!admissions.hasAny() && hasServed);
  }

  SharedLog log() {
    return storage.directory().log();
  }
}

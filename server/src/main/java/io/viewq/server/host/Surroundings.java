package io.viewq.server.host;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.directory.Directory;
import io.viewq.server.directory.FoundingRecord;
import io.viewq.server.peer.Identity;
import io.viewq.storage.NodeStorage;
import io.viewq.storage.log.SharedLog;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What all of a node's groups share.
 *
 * @param failed stops the node
 */
public record Surroundings(
    Identity identity,
    Clock clock,
    NodeStorage storage,
    Directory directory,
    FoundingRecord founded,
    Consumer<Throwable> failed) {
  NodeId self() {
    return identity.self();
  }

  ClusterConfig cluster() {
    return identity.config().cluster();
  }

  /**
   * Says why no group may move to this node, if none may. A group's only copy that moved to a wrong
   * path would be deleted at its source, and be missing on the right one. For any thread.
   */
  public Optional<String> arrivalObstacle() {
    return cluster().replicas() == 1
            && storage.directory().admissions().isSubstitute()
            && directory.map().groups().stream()
                .noneMatch(group -> group.replicas().contains(self()))
        ? Optional.of(
            "%1$s takes no group's only copy, since it has served from another data directory. If its path is wrong or its disk is not mounted, restart it on the right one. If the disk is new, give its place to a new node: 'viewq cluster undrain %1$s --no-wait', and 'viewq cluster replace %1$s %2$s'"
                .formatted(self(), identity.config().address()))
        : Optional.empty();
  }

  SharedLog log() {
    return storage.directory().log();
  }
}

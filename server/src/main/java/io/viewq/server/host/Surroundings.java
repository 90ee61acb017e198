package io.viewq.server.host;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.directory.Directory;
import io.viewq.server.directory.FoundingRecord;
import io.viewq.server.peer.Identity;
import io.viewq.storage.NodeStorage;
import io.viewq.storage.log.SharedLog;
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

  SharedLog log() {
    return storage.directory().log();
  }
}

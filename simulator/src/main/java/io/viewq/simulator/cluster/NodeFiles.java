package io.viewq.simulator.cluster;

import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Topology;
import java.util.Optional;
import java.util.Set;

/**
 * A node's directory, without its data. A machine that has one runs the real directory in place of
 * the {@link Registry}, under the name in those settings. Two machines may have the same.
 *
 * @param seed the map beside the settings
 * @param founded the groups that are on record as founded
 */
public record NodeFiles(NodeConfig config, Optional<Topology> seed, Set<Integer> founded) {
  public NodeFiles {
    founded = Set.copyOf(founded);
  }

  /** Describes those that {@code viewq init} or {@code viewq cluster add} has just written. */
  public NodeFiles(NodeConfig config) {
    this(config, Optional.empty(), Set.of());
  }
}

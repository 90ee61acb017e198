package io.viewq.group;

import io.viewq.group.local.StateFromParent;
import java.util.List;
import java.util.Optional;

/**
 * What a replica is told about its group as it starts.
 *
 * @param assignment the newest that the host knows
 * @param inheritance if the group was split off one that runs on this node
 * @param firstPosition that of the log's first entry. It must be the same for all replicas, always
 */
public record GroupConfig(
    NodeId self,
    Assignment assignment,
    Tuning tuning,
    Optional<StateFromParent> inheritance,
    long firstPosition) {
  public GroupConfig(NodeId self, Assignment assignment, Tuning tuning) {
    this(self, assignment, tuning, Optional.empty(), /* firstPosition= */ 1);
  }

  /** For a group that never moves from these replicas, which are in order of preference. */
  public GroupConfig(NodeId self, List<NodeId> replicas, Tuning tuning) {
    this(self, Assignment.founding(replicas), tuning);
  }
}

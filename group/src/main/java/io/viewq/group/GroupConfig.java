package io.viewq.group;

import java.util.List;

/**
 * What a replica is told about its group as it starts.
 *
 * @param assignment the newest that the host knows
 */
public record GroupConfig(NodeId self, Assignment assignment, Tuning tuning) {
  /** For a group that never moves from these replicas, which are in order of preference. */
  public GroupConfig(NodeId self, List<NodeId> replicas, Tuning tuning) {
    this(self, Assignment.founding(replicas), tuning);
  }
}

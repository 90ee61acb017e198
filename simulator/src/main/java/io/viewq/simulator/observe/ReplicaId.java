package io.viewq.simulator.observe;

import io.viewq.group.NodeId;

/** One node's place in one group, across restarts. */
public record ReplicaId(NodeId node, int group) {
  @Override
  public String toString() {
    return node + "/g" + group;
  }
}

package io.viewq.storage.identity;

import io.viewq.group.NodeId;

/** The node to which a data directory belongs. */
public record Owner(String clusterId, NodeId node) {
  @Override
  public String toString() {
    return "node " + node + " of cluster " + clusterId;
  }
}

package io.viewq.group.local;

import io.viewq.group.GroupConfig;
import io.viewq.group.NodeId;
import java.util.HashMap;
import java.util.Map;

/** The failure detector's present verdicts on one group's replicas, this one included. */
public final class Suspicions {
  private final Map<NodeId, String> reasons = new HashMap<>();
  private final int replicas;

  Suspicions(GroupConfig config) {
    replicas = config.replicas().size();
    config.peers().forEach(peer -> reasons.put(peer, "has not been heard from"));
  }

  public void suspect(NodeId node, String why) {
    reasons.put(node, why);
  }

  public void trust(NodeId node) {
    reasons.remove(node);
  }

  public boolean trusts(NodeId node) {
    return !reasons.containsKey(node);
  }

  public int trusted() {
    return replicas - reasons.size();
  }

  /** Says what is wrong with a node, as in "n3 went silent". */
  public String describe(NodeId node) {
    return node + " " + reasons.getOrDefault(node, "stopped answering for this group");
  }
}

package io.viewq.group.local;

import io.viewq.group.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The failure detector's present verdicts on the nodes that it watches, this one included. */
public final class Suspicions {
  private final Set<NodeId> trusted = new HashSet<>();
  private final Map<NodeId, String> reasons = new HashMap<>();

  Suspicions(NodeId self) {
    trusted.add(self);
  }

  public void suspect(NodeId node, String why) {
    trusted.remove(node);
    reasons.put(node, why);
  }

  public void trust(NodeId node) {
    trusted.add(node);
    reasons.remove(node);
  }

  public boolean trusts(NodeId node) {
    return trusted.contains(node);
  }

  int trustedAmong(List<NodeId> nodes) {
    int count = 0;
    for (NodeId node : nodes) {
      count += trusts(node) ? 1 : 0;
    }
    return count;
  }

  /** Says what is wrong with a node, as in "n3 went silent". */
  public String describe(NodeId node) {
    String why = trusts(node) ? "stopped answering for this group" : "has not been heard from";
    return node + " " + reasons.getOrDefault(node, why);
  }
}

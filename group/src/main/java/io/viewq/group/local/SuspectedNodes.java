package io.viewq.group.local;

import io.viewq.group.AwakeClock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.FailureDetector;
import io.viewq.group.detector.Pace;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The failure detector's present verdicts on the nodes that it watches, this one included.
 *
 * <p>A disk whose syncs take seconds makes its node stuck for a part of each. The group goes on
 * without such a <em>slow</em> node if it can, and otherwise waits for it: to start over would only
 * ask it for another sync.
 */
public final class SuspectedNodes {
  /** A node is slow for this long after a stall, and frozen once a stall has lasted this long. */
  private static final long SLOW_MILLIS = 10_000;

  private final AwakeClock awake;
  private final BitSet trusted = new BitSet();
  private final Map<NodeId, String> reasons = new HashMap<>();
  private final Map<NodeId, Long> stuckSince = new HashMap<>();
  private final Map<NodeId, Long> stuckUntil = new HashMap<>();
  private final Map<NodeId, Pace> paces = new HashMap<>();

  SuspectedNodes(NodeId self, AwakeClock awake) {
    this.awake = awake;
    trusted.set(self.number());
  }

  public void suspect(NodeId node, String why) {
    trusted.clear(node.number());
    reasons.put(node, why);
    stuckSince.remove(node);
    stuckUntil.remove(node);
  }

  /** Suspects a node that is still in contact. */
  public void stuck(NodeId node) {
    trusted.clear(node.number());
    reasons.put(node, FailureDetector.STUCK);
    stuckSince.putIfAbsent(node, awake.now());
  }

  public void trust(NodeId node) {
    trusted.set(node.number());
    reasons.remove(node);
    if (stuckSince.remove(node) != null) {
      stuckUntil.put(node, awake.now());
    }
  }

  public void setPace(NodeId node, Pace pace) {
    paces.put(node, pace);
  }

  public Pace paceOf(NodeId node) {
    return paces.getOrDefault(node, Pace.GOOD);
  }

  public boolean trusts(NodeId node) {
    return trusted.get(node.number());
  }

  /** Whether the two nodes hear each other, and so have compared their milestones. */
  public boolean isInContact(NodeId node) {
    return trusts(node) || stuckSince.containsKey(node);
  }

  /** Whether it is stuck or lately was, and is not frozen. */
  public boolean isSlow(NodeId node) {
    Long changedAt = stuckSince.getOrDefault(node, stuckUntil.get(node));
    return changedAt != null && awake.since(changedAt) < SLOW_MILLIS;
  }

  public boolean isFrozen(NodeId node) {
    return stuckSince.containsKey(node) && !isSlow(node);
  }

  /** Whether it is trusted, or only slow. */
  public boolean isWorthWaitingFor(NodeId node) {
    return trusts(node) || isSlow(node);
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

package io.viewq.group.detector;

import io.viewq.group.NodeId;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How far a node has seen each of its peers come. Its host keeps this through restarts, since a
 * machine is most often put back to an image while the others are down too. An entry may be of any
 * age, or missing, but is never ahead of an honest disk. Its own entry has the furthest count by
 * which it has been exposed as an image, and the process that last was. Any thread may use it.
 */
public final class PeerMilestones {
  /** Far more than a node has neighbours. Only peers that left while it was down pile up. */
  public static final int MOST = 4_096;

  private final Map<NodeId, Milestone> seen = new ConcurrentHashMap<>();

  public PeerMilestones(Map<NodeId, Milestone> saved) {
    saved.forEach(this::note);
  }

  Milestone of(NodeId peer) {
    return seen.getOrDefault(peer, Milestone.NONE);
  }

  public void note(NodeId peer, Milestone milestone) {
    if (seen.size() < MOST || seen.containsKey(peer)) {
      seen.put(peer, milestone);
    }
  }

  void forget(NodeId peer) {
    seen.remove(peer);
  }

  public SortedMap<NodeId, Milestone> snapshot() {
    return new TreeMap<>(seen);
  }
}

package io.viewq.server.peer;

import io.viewq.group.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the bytes that come from each peer, on all of its links. It is for any thread. */
public final class Arrivals {
  private final Map<NodeId, Long> counts = new ConcurrentHashMap<>();

  void add(NodeId from, long bytes) {
    counts.merge(from, bytes, Long::sum);
  }

  /** Returns what has come since the last call, with a zero for any of those that sent nothing. */
  public Map<NodeId, Integer> take(Collection<NodeId> expected) {
    Map<NodeId, Integer> taken = new HashMap<>();
    expected.forEach(peer -> taken.put(peer, 0));
    for (NodeId peer : List.copyOf(counts.keySet())) {
      Long bytes = counts.remove(peer);
      taken.put(peer, bytes == null ? 0 : Math.clamp(bytes, 0, Integer.MAX_VALUE));
    }
    return taken;
  }
}

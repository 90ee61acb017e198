package io.viewq.node.directory;

import io.viewq.cluster.topology.Proposal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * By group, the token of the last order to recover it at this node. That goes with the request for
 * the new era, so the directory refuses an admin whose revocation the node has missed. For any
 * thread.
 */
public final class RecoveryTokens {
  private final Map<Integer, String> byGroup = new ConcurrentHashMap<>();

  /** Takes a group of the map, and a {@link Proposal#token}. */
  public void note(int group, String token) {
    byGroup.put(group, token);
  }

  public String of(int group) {
    return byGroup.getOrDefault(group, "");
  }
}

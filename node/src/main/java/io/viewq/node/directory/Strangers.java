package io.viewq.node.directory;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The addresses of the nodes that have lately called from another history of the cluster. No map of
 * the directory lists them, so an operator could not find them otherwise. For the directory's
 * thread.
 */
final class Strangers {
  /** Longer than such a node takes to call again, and than it stays with one stand-in parent. */
  private static final int MEMORY_MILLIS = 30_000;

  private final Clock clock;
  private final SequencedMap<Address, Long> lastSeenMillis = new LinkedHashMap<>();

  Strangers(Clock clock) {
    this.clock = clock;
  }

  void saw(Address address) {
    lastSeenMillis.putLast(address, clock.monotonicMillis());
    if (lastSeenMillis.size() > ClusterConfig.MAX_NODES) {
      lastSeenMillis.pollFirstEntry();
    }
  }

  List<Address> recent() {
    lastSeenMillis.values().removeIf(millis -> clock.monotonicMillis() - millis > MEMORY_MILLIS);
    return List.copyOf(lastSeenMillis.keySet());
  }
}

package io.viewq.admin.nodes;

import io.viewq.admin.connect.Reached;
import io.viewq.protocol.wire.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds out how far a version of the cluster's map has spread. */
public final class MapSpread {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(100);

  private MapSpread() {}

  /**
   * Returns the nodes that are not known to have that version. Those that answer with an older one
   * get a little time, since it may be on its way.
   */
  public static List<String> nodesWithout(long version, Reached cluster)
      throws InterruptedException {
    List<NodeAddress> without = new ArrayList<>(cluster.map().getNodesList());
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    try (Nodes nodes = Nodes.of(cluster)) {
      while (true) {
        Map<NodeAddress, Long> versions = nodes.mapVersionsAt(without);
        without.removeIf(node -> versions.getOrDefault(node, 0L) >= version);
        if (without.stream().noneMatch(versions::containsKey) || System.nanoTime() - endNanos > 0) {
          return without.stream().map(node -> "n" + node.getNumber()).toList();
        }
        Thread.sleep(POLL);
      }
    }
  }
}

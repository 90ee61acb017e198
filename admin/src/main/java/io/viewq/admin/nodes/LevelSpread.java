package io.viewq.admin.nodes;

import io.viewq.admin.connect.Reached;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Finds out how far the nodes and their replicas have followed a rise of the cluster's level. */
public final class LevelSpread {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(200);

  private LevelSpread() {}

  /** Returns the nodes that have not shown, after a while, that all their replicas have it. */
  public static List<String> nodesBelow(int level, Reached cluster) throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    try (Nodes nodes = Nodes.of(cluster)) {
      while (true) {
        Health health = nodes.survey();
        List<String> done =
            health.nodesWhose(it -> it.level() >= level && it.replicasBehind() == 0);
        if (done.containsAll(health.running()) || Instant.now().isAfter(deadline)) {
          return health.nodes().stream()
              .map(Health.Node::node)
              .filter(node -> !done.contains(node))
              .toList();
        }
        Thread.sleep(POLL);
      }
    }
  }
}

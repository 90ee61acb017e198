package io.viewq.node.host;

import io.viewq.group.detector.Health;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Has enqueues held back in each group that would add to a crowded log: this node's, or that of
 * another of its replicas. A log is shared, so the group that is catching up may be any other.
 */
final class LogGuard {
  static final int PERIOD_MILLIS = 50;

  private final BooleanSupplier isOwnCrowded;
  private final NodeSuspicions suspicions;
  private final List<HostedGroup> groups;
  private final Set<HostedGroup> holding = new HashSet<>();

  LogGuard(BooleanSupplier isOwnCrowded, NodeSuspicions suspicions, List<HostedGroup> groups) {
    this.isOwnCrowded = isOwnCrowded;
    this.suspicions = suspicions;
    this.groups = groups;
  }

  /** For the ordering thread. */
  void check() {
    if (holding.isEmpty()
        && !isOwnCrowded.getAsBoolean()
        && !suspicions.hasAnyReported(Health::logCrowded)) {
      return;
    }
    holding.retainAll(groups);
    for (HostedGroup group : groups) {
      boolean hold =
          isOwnCrowded.getAsBoolean()
              || group.replica().roster().stream().anyMatch(suspicions::isLogCrowded);
      if (hold ? holding.add(group) : holding.remove(group)) {
        group.execute(dispatcher -> dispatcher.setLogCrowded(hold));
      }
    }
  }
}

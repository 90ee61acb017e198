package io.viewq.node.host;

import io.viewq.cluster.topology.Site;
import java.util.List;

/**
 * Tells the log whether anyone is away who may come back for its old entries. It is for the
 * ordering thread.
 */
final class AbsenceWatch {
  /** That of other checks, so that it adds no wake-up. */
  static final int PERIOD_MILLIS = LogGuard.PERIOD_MILLIS;

  /**
   * A replica answers some time after its node is trusted again. By the end of this it has done so,
   * or has been removed from its view.
   */
  private static final int CALM_MILLIS = 10_000;

  private final HostContext node;
  private final NodeSuspicions suspicions;
  private final List<HostedGroup> groups;
  private long lastAbsenceMillis;

  AbsenceWatch(HostContext node, NodeSuspicions suspicions, List<HostedGroup> groups) {
    this.node = node;
    this.suspicions = suspicions;
    this.groups = groups;
    this.lastAbsenceMillis = node.clock().monotonicMillis();
  }

  void check() {
    long nowMillis = node.clock().monotonicMillis();
    if (suspicions.watched().stream().anyMatch(suspicions::isSuspected)
        || !groups.stream().allMatch(AbsenceWatch::isWhole)
        || hasStandby()) {
      lastAbsenceMillis = nowMillis;
    }
    node.log().setAllPresent(nowMillis - lastAbsenceMillis >= CALM_MILLIS);
  }

  private static boolean isWhole(HostedGroup group) {
    return group.status().ready()
        && group.views().members().orElse(List.of()).containsAll(group.replica().nodes());
  }

  /** No sequencer knows how far a standby's copy is, so it always counts as absent. */
  private boolean hasStandby() {
    return node.directory().map().sites().stream().map(Site::standby).anyMatch(it -> it != null);
  }
}

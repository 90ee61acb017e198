package io.viewq.node;

import java.util.function.BooleanSupplier;

/**
 * Finds out whether a node without a seat reaches any group. It has no replica whose readiness
 * would show that, and a load balancer must stop using it once it is cut off.
 */
final class RelayCheck {
  static final int PERIOD_MILLIS = 1_000;

  /** Enough for a failover, or for the search to widen in full. */
  private static final int CHECKS_OF_PATIENCE = 5;

  /**
   * Neighbouring groups share nodes, so they die in runs. Each check without an answer reads from
   * four times as many as the last, up to this.
   */
  private static final int WIDEST_SEARCH = 64;

  private final BooleanSupplier hasSeat;
  private final GroupProbe probe;
  private volatile int unanswered;

  RelayCheck(BooleanSupplier hasSeat, GroupProbe probe) {
    this.hasSeat = hasSeat;
    this.probe = probe;
  }

  /** For one thread. */
  void check() {
    if (hasSeat.getAsBoolean()) {
      unanswered = 0;
    } else if (probe.takeAnswer()) {
      unanswered = 0;
      probe.found().ifPresent(probe::read);
    } else {
      unanswered = Math.min(unanswered + 1, CHECKS_OF_PATIENCE);
      probe.lookFurther(Math.min(Math.powExact(4, unanswered - 1), WIDEST_SEARCH));
    }
  }

  /** For any thread. */
  boolean isCutOff() {
    return unanswered == CHECKS_OF_PATIENCE;
  }
}

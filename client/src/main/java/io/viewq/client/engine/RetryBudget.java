package io.viewq.client.engine;

/**
 * Limits the extra copies that go to nodes which are alive but slow or refusing, so that a client
 * cannot multiply an overload. Time alone refills it, by enough for each pending exchange to be
 * sent once a second, so it only ever delays.
 */
final class RetryBudget {
  private static final int MIN_COPIES_PER_SECOND = 10;

  private double copies = MIN_COPIES_PER_SECOND;
  private long refilledAt;

  boolean trySpend(long now, int pending) {
    double perSecond = Math.max(MIN_COPIES_PER_SECOND, pending);
    copies = Math.min(perSecond, copies + perSecond * (now - refilledAt) / 1_000);
    refilledAt = now;
    if (copies < 1) {
      return false;
    }
    copies--;
    return true;
  }
}

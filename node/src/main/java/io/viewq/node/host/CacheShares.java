package io.viewq.node.host;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * Divides the node's row cache among its groups: half evenly, and half by their recent load. With
 * even shares alone, a busy group would write and reread its rows while the others' shares lay
 * idle.
 */
final class CacheShares {
  /** How often the host calls {@link #rebalance}, on the ordering thread. */
  static final int PERIOD_MILLIS = 1_000;

  /** What is left of a load after one period, so that a short lull costs a group few rows. */
  private static final double DECAY = 0.8;

  /** Every group counts as this busy at least, so an idle node returns to even shares. */
  private static final double MIN_LOAD = 1;

  private final long totalBytes;
  private final long[] lastPositions;
  private final double[] loads;

  /** Takes the positions that the groups have reached so far. */
  CacheShares(long totalBytes, long[] positions) {
    this.totalBytes = totalBytes;
    this.lastPositions = positions.clone();
    this.loads = new double[positions.length];
  }

  static long[] positionsOf(Collection<HostedState> groups) {
    return groups.stream().mapToLong(group -> group.delivered().get().position()).toArray();
  }

  void rebalance(List<HostedState> groups) {
    long[] shares = nextShares(positionsOf(groups));
    for (int i = 0; i < shares.length; i++) {
      long bytes = shares[i];
      groups.get(i).execute(dispatcher -> dispatcher.setCacheBytes(bytes));
    }
  }

  /** Takes the groups' positions after one more period, and returns their shares in bytes. */
  long[] nextShares(long[] positions) {
    for (int i = 0; i < loads.length; i++) {
      loads[i] = Math.max(MIN_LOAD, DECAY * loads[i] + (positions[i] - lastPositions[i]));
      lastPositions[i] = positions[i];
    }
    double totalLoad = Arrays.stream(loads).sum();
    return Arrays.stream(loads)
        .mapToLong(load -> (long) (totalBytes / 2.0 * (1.0 / loads.length + load / totalLoad)))
        .toArray();
  }
}

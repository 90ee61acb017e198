package io.viewq.lab.load;

import java.util.List;

/**
 * The part of a workload that one fleet carries out.
 *
 * @param finishedAreKept whether the cluster must still know the tasks that earlier runs finished
 */
public record Assignment(Workload workload, List<ZoneShare> shares, boolean finishedAreKept) {
  public Assignment withShares(List<ZoneShare> others) {
    return new Assignment(workload, others, finishedAreKept);
  }

  public int devices() {
    return ZoneShare.devices(shares);
  }

  /** Returns the number of devices that are not parked. */
  public int workers() {
    return shares.stream().mapToInt(workload.profile()::workers).sum();
  }

  public long backlog() {
    return shares.stream().mapToLong(ZoneShare::backlog).sum();
  }
}

package io.viewq.lab.bench;

import io.viewq.admin.local.Usage;
import io.viewq.lab.measure.Figures;

/**
 * What some processes used while they were measured.
 *
 * @param peakResidentBytes of the largest process, over its whole life
 */
record Cost(double cpuSecondsPerMillion, double cores, long peakResidentBytes) {
  static Cost between(Usage before, Usage after, Figures figures) {
    double cpuSeconds = after.cpu().minus(before.cpu()).toMillis() / 1e3;
    return new Cost(
        cpuSeconds * 1e6 / Math.max(1, figures.operations()),
        cpuSeconds / figures.seconds(),
        after.peakResidentBytes());
  }
}

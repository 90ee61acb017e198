package io.viewq.lab.audit;

import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.audit.model.Step;
import java.util.Comparator;
import java.util.List;

/** Checks that positions agree with the order in which clients sent and heard. */
final class RealTime {
  private RealTime() {}

  /**
   * Sorts steps of one order by position, and checks them. Returns, for each, when a client first
   * heard of it or of any later one.
   */
  static long[] sortAndCheck(List<Step> steps, Findings findings) {
    steps.sort(
        Comparator.comparingLong(Step::position)
            .thenComparing(step -> !step.isWrite())
            .thenComparingLong(Step::sentNanos));
    long[] knownByNanos = new long[steps.size()];
    Step firstHeard = null;
    for (int i = steps.size() - 1; i >= 0; i--) {
      Step step = steps.get(i);
      // Reads of one position are sorted by sending, so none precedes one that ended before it.
      if (firstHeard != null && firstHeard.receivedNanos() < step.sentNanos()) {
        findings.violation(Rule.REAL_TIME, step + ", though earlier " + firstHeard);
      }
      if (i > 0 && step.isWrite() && steps.get(i - 1).position() == step.position()) {
        findings.violation(Rule.REAL_TIME, step + " shares its position with " + steps.get(i - 1));
      }
      if (firstHeard == null || step.receivedNanos() < firstHeard.receivedNanos()) {
        firstHeard = step;
      }
      knownByNanos[i] = firstHeard.receivedNanos();
    }
    return knownByNanos;
  }
}

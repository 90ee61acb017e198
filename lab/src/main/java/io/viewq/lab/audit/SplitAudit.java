package io.viewq.lab.audit;

import io.viewq.lab.audit.Findings.Evidence;
import io.viewq.lab.audit.model.Step;
import io.viewq.lab.history.Entry.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the order between zones that splits have parted. Both sides go on from the same position,
 * so only what came before a split is in the order of both.
 */
final class SplitAudit {
  private final Map<Integer, Integer> parents;
  private final Findings findings;

  /** By child, the last position that it shares with its parent. */
  private final Map<Integer, Long> forkPositions = new HashMap<>();

  SplitAudit(
      Map<Integer, Integer> parents, Map<Integer, List<Replica>> reports, Findings findings) {
    this.parents = parents;
    this.findings = findings;
    for (int child : parents.keySet()) {
      reports.getOrDefault(child, List.of()).stream()
          .flatMap(report -> report.views().stream())
          .filter(view -> view.id() == 1)
          .findAny()
          .ifPresentOrElse(
              first -> forkPositions.put(child, first.position()),
              () ->
                  findings.gap(
                      "the order between the zones of group %d and its parent: no node listed its first view"
                          .formatted(child)));
    }
  }

  /** Takes the steps of one first group, by the group in which their zones have ended. */
  void check(Map<Integer, List<Step>> stepsByGroup) {
    for (int group : stepsByGroup.keySet()) {
      List<Step> order = new ArrayList<>();
      stepsByGroup.forEach(
          (other, steps) -> {
            long shared = lastSharedPosition(group, other);
            for (Step step : steps) {
              // A read of that very position may have come after the split.
              if (step.position() < shared || (step.position() == shared && step.isWrite())) {
                order.add(step);
                if (other != group) {
                  findings.saw(Evidence.STEPS_ORDERED_ACROSS_A_SPLIT);
                }
              }
            }
          });
      var _ = RealTime.sortAndCheck(order, findings);
    }
  }

  /** A child has a higher number than its parent. */
  private long lastSharedPosition(int one, int other) {
    if (one == other) {
      return Long.MAX_VALUE;
    }
    int child = Math.max(one, other);
    Integer parent = parents.get(child);
    return parent == null
        ? 0
        : Math.min(
            forkPositions.getOrDefault(child, 0L),
            lastSharedPosition(parent, Math.min(one, other)));
  }
}

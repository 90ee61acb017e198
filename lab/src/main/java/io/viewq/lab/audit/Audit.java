package io.viewq.lab.audit;

import static java.util.stream.Collectors.groupingBy;

import io.viewq.lab.audit.Findings.Evidence;
import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.audit.model.Step;
import io.viewq.lab.history.Entry.Fault;
import io.viewq.lab.history.Entry.Regrouped;
import io.viewq.lab.history.Entry.Replica;
import io.viewq.lab.history.Entry.Settled;
import io.viewq.lab.history.Entry.Trouble;
import io.viewq.lab.history.History;
import io.viewq.lab.history.Text;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks a whole record. */
public final class Audit {
  private Audit() {}

  public static Findings of(Path record) throws IOException {
    History history = new History(record);
    Findings findings = new Findings();
    history.notes(Fault.class).forEach(_ -> findings.saw(Evidence.FAULTS));
    for (Trouble trouble : history.notes(Trouble.class)) {
      findings.violation(
          Rule.PROGRESS, "at " + Text.time(trouble.atNanos()) + ", " + trouble.what());
    }
    long settledNanos =
        history.notes(Settled.class).stream()
            .mapToLong(Settled::atNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    if (settledNanos == Long.MAX_VALUE) {
      findings.violation(Rule.PROGRESS, "the run did not reach its final state");
    }
    Regrouped end =
        history.notes(Regrouped.class).stream()
            .findAny()
            .orElse(new Regrouped(Map.of(), Map.of(), history.setup().lastGroup()));
    Map<Integer, List<Replica>> reports =
        history.notes(Replica.class).stream().collect(groupingBy(Replica::group));
    SplitAudit splits = new SplitAudit(end.parents(), reports, findings);
    for (int group : history.groups()) {
      // Zones that end in one group have always shared one, and positions go on across a split.
      Map<Integer, List<Step>> steps = new TreeMap<>();
      history.exchanges(group).stream()
          .collect(groupingBy(it -> end.groupsByZone().getOrDefault(it.request().getZone(), group)))
          .forEach(
              (last, exchanges) ->
                  steps.put(last, new GroupAudit(history, findings).check(exchanges)));
      if (steps.size() > 1) {
        splits.check(steps);
      }
    }
    for (int group = 0; group <= end.lastGroup(); group++) {
      new ReplicaAudit(group, history.setup().replicas(), findings)
          .check(reports.getOrDefault(group, List.of()), settledNanos);
    }
    return findings;
  }
}

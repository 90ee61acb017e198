package io.viewq.lab.bench;

import io.viewq.lab.load.Verdict;
import io.viewq.lab.measure.Figures;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints a report for people. */
record TextReport(PrintWriter out) {
  void print(Report report) {
    Figures figures = report.figures();
    out.println();
    Plan plan = report.plan();
    SharedRows shared = new SharedRows(out);
    shared.load(plan.workload(), plan.rate(), report.part());
    shared.clients(plan.access(), report.security());
    shared.backlog(plan.workload(), report.loading());
    row(
        "throughput",
        "%,.0f operations a second (%,d in %.1f s; %,d empty claims, %,d replays)"
            .formatted(
                figures.operationsPerSecond(),
                figures.operations(),
                figures.seconds(),
                figures.emptyClaims(),
                figures.replays()));
    waits(figures);
    row("longest wait", "%,.1f ms".formatted(figures.waits().longestMillis()));
    row("view changes", Integer.toString(report.viewChanges()));
    if (report.servers() != null) {
      cost("servers", report.servers());
    }
    cost("driver", report.driver());
    shared.nodes(report.nodes());
    check(report.check());
  }

  private void waits(Figures figures) {
    out.println();
    row("wait in ms", "%11s %9s %9s %9s %9s".formatted("count", "p50", "p99", "p99.9", "longest"));
    figures
        .waitsByVerb()
        .forEach((verb, w) -> waits(verb.name().toLowerCase(Locale.ROOT).replace('_', '-'), w));
    waits("all", figures.waits());
    out.println();
  }

  private void waits(String label, Figures.Waits waits) {
    row(
        "  " + label,
        "%,11d %9.2f %9.2f %9.2f %9.2f"
            .formatted(
                waits.count(),
                waits.p50Millis(),
                waits.p99Millis(),
                waits.p999Millis(),
                waits.longestMillis()));
  }

  private void cost(String label, Cost cost) {
    row(
        label,
        "%,.1f CPU-seconds per million operations, %.1f cores, at most %,d MiB a process"
            .formatted(cost.cpuSecondsPerMillion(), cost.cores(), cost.peakResidentBytes() >> 20));
  }

  private void check(Verdict verdict) {
    row("check", verdict.passed() ? "passed: every answer was right" : "FAILED");
    if (verdict.passed()) {
      row(
          "tasks",
          "%,d enqueued = %,d completed + %,d cancelled + %,d ready + %,d held, as the cluster also counts"
              .formatted(
                  verdict.tasks().total(),
                  verdict.tasks().completed(),
                  verdict.tasks().cancelled(),
                  verdict.tasks().ready(),
                  verdict.tasks().held()));
    }
    verdict.complaints().forEach(complaint -> out.println("  " + complaint));
  }

  private void row(String label, String text) {
    new SharedRows(out).row(label, text);
  }
}

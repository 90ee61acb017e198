package io.viewq.lab.bench;

import io.viewq.lab.link.Counts;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.measure.Minute;
import io.viewq.lab.scenario.Scenario;
import io.viewq.lab.stage.Outcome;
import io.viewq.lab.stage.Score;
import io.viewq.lab.stage.Setup;
import java.io.PrintWriter;
import java.text.DecimalFormat;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Prints a scenario's report for people. */
record ScenarioText(PrintWriter out) {
  private static final DateTimeFormatter CLOCK =
      DateTimeFormatter.ofPattern("HH:mm", Locale.ROOT).withZone(ZoneId.systemDefault());

  void print(ScenarioReport report) {
    Outcome outcome = report.outcome();
    out.println();
    row("scenario", report.scenario() + (report.tls() ? ", with TLS" : ", without TLS"));
    boolean hasFleet = outcome.drivers() > 0;
    if (hasFleet) {
      fleet(report);
    }
    if (report.setup().spareCores() > 0) {
      row("spare cores", report.setup().spareCores() + ", which only a returning node uses");
    }
    out.println();
    outcome.scores().forEach(this::score);
    new SharedRows(out).nodes(outcome.nodes());
    if (outcome.nodes().isEmpty()) {
      out.println();
    }
    if (report.scenario().equals(Scenario.EXTERNAL.toString()) && !outcome.minutes().isEmpty()) {
      minutes(outcome.minutes());
    }
    if (outcome.scores().stream().anyMatch(score -> !score.targets().isEmpty())) {
      row("targets", report.metTargets() ? "all met" : "MISSED");
    }
    if (hasFleet) {
      Counts tasks = outcome.tasks();
      row(
          "tasks",
          "%,d ready, %,d held, %,d completed, %,d cancelled"
              .formatted(tasks.ready(), tasks.held(), tasks.completed(), tasks.cancelled()));
    }
    row(
        "check",
        report.passed()
            ? "passed: all %,d answers were right".formatted(outcome.operations())
            : "FAILED");
    outcome.complaints().forEach(complaint -> out.println("  " + complaint));
  }

  private void fleet(ScenarioReport report) {
    Setup setup = report.setup();
    Outcome outcome = report.outcome();
    SharedRows shared = new SharedRows(out);
    shared.load(setup.workload(), setup.rate(), report.part());
    shared.clients(setup.access(), report.security());
    row(
        "connections",
        "%s; driver processes: %d"
            .formatted(
                outcome.connections() == 0
                    ? "not counted"
                    : "%,d open after the warm-up".formatted(outcome.connections()),
                outcome.drivers()));
    shared.backlog(setup.workload(), outcome.loading());
  }

  private void minutes(List<Minute> minutes) {
    out.printf(
        "%-14s%12s%10s%10s%10s%10s%n", "minute", "claims", "p50, ms", "p99", "p99.9", "longest");
    minutes.forEach(
        minute -> waits(CLOCK.format(Instant.ofEpochMilli(minute.startMillis())), minute.claims()));
    waits("all", Minute.overall(minutes));
    out.println();
  }

  private void waits(String label, Waits waits) {
    row(
        label,
        "%,12d%,10.1f%,10.1f%,10.1f%,10.1f"
            .formatted(
                waits.count(),
                waits.p50Millis(),
                waits.p99Millis(),
                waits.p999Millis(),
                waits.longestMillis()));
  }

  /** One line: each trial's value, and then how they stand to the targets. */
  private void score(Score score) {
    out.printf(
        "%s: %s",
        score.name(),
        score.values().stream().map(ScenarioText::number).collect(Collectors.joining("  ")));
    for (Score.Target target : score.targets()) {
      out.printf(
          "  [%s%s %s, target %s]",
          target.met() ? "" : "MISSED: ",
          target.bound() == Score.Bound.MEDIAN_AT_MOST ? "median" : "worst",
          target.measured() == null ? "not measured" : number(target.measured()),
          number(target.limit()));
    }
    out.println();
  }

  private static String number(double value) {
    return new DecimalFormat(Math.abs(value) < 10 ? "0.##" : "#,##0.#").format(value);
  }

  private void row(String label, String text) {
    new SharedRows(out).row(label, text);
  }
}

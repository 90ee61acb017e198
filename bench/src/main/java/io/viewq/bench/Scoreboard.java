package io.viewq.bench;

import static java.util.stream.Collectors.joining;

import io.viewq.bench.load.Result;
import io.viewq.bench.systems.Contender;
import io.viewq.cli.text.Table;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The results so far, and what they say of the targets. What was not measured is not a number. */
final class Scoreboard {
  private record Run(Workload workload, Contender contender, Result result) {}

  private final List<Run> runs = new ArrayList<>();

  void add(Workload workload, Contender contender, Result result) {
    runs.add(new Run(workload, contender, result));
  }

  /** A target counts only if viewq and all its rivals ran, and viewq made no mistake at all. */
  boolean meetsAllTargets() {
    return isFlawless() && Target.ALL.stream().allMatch(this::isMet);
  }

  void print(PrintWriter out) {
    for (Target target : Target.ALL) {
      Table table = new Table(target.name(), "median", "runs", "viewq is better by");
      for (Contender contender : Contender.values()) {
        double[] figures = figures(target, contender);
        if (figures.length > 0) {
          table.row(
              contender,
              format(median(target, contender)),
              Arrays.stream(figures).mapToObj(Scoreboard::format).collect(joining("; ")),
              contender == Contender.VIEWQ ? "" : format(advantage(target, contender)));
        }
      }
      out.println();
      table.print(out);
      out.printf(
          "%s: %s times %s, for a target of %s%n",
          isMet(target) ? "Met" : "Not met",
          format(advantage(target)),
          target.rivals(),
          format(target.factor()));
    }
    if (!isFlawless()) {
      out.println("viewq failed some requests or gave wrong answers, so nothing counts.");
    }
  }

  static String format(double figure) {
    return Double.isNaN(figure)
        ? "-"
        : String.format(Locale.ROOT, figure < 100 ? "%.2f" : "%,.0f", figure);
  }

  private boolean isFlawless() {
    return runs.stream()
        .filter(run -> run.contender == Contender.VIEWQ)
        .allMatch(run -> run.result.errors() == 0 && run.result.wrongClaims() == 0);
  }

  private boolean isMet(Target target) {
    return advantage(target) >= target.factor();
  }

  private double advantage(Target target) {
    return target.rivals().stream().mapToDouble(it -> advantage(target, it)).min().orElseThrow();
  }

  private double advantage(Target target, Contender rival) {
    return target.advantage(median(target, Contender.VIEWQ), median(target, rival));
  }

  private double median(Target target, Contender contender) {
    double[] sorted = Arrays.stream(figures(target, contender)).sorted().toArray();
    return sorted.length == 0
        ? Double.NaN
        : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }

  private double[] figures(Target target, Contender contender) {
    return runs.stream()
        .filter(run -> run.workload == target.workload() && run.contender == contender)
        .map(Run::result)
        .mapToDouble(target.figure())
        .toArray();
  }
}

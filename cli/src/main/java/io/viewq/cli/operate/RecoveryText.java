package io.viewq.cli.operate;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.viewq.admin.nodes.RecoveryPlan;
import io.viewq.admin.nodes.RecoveryPlan.Source;
import io.viewq.admin.nodes.RecoveryPlan.Step;
import io.viewq.cli.text.Table;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Prints a recovery's plan for people. */
final class RecoveryText {
  private RecoveryText() {}

  /** Prints one row for all the groups that are in the same condition. */
  static void print(RecoveryPlan plan, PrintWriter out) {
    Table table = new Table("TO-RECOVER", "GOES-ON-FROM", "OTHER-COPIES", "NO-DATA", "ABSENT");
    plan.steps().stream()
        .collect(
            groupingBy(RecoveryText::cells, LinkedHashMap::new, mapping(Step::group, toList())))
        .forEach(
            (cells, groups) ->
                table.row(
                    Stream.concat(Stream.of(plan.describe(groups)), cells.stream()).toArray()));
    table.print(out);
  }

  private static List<String> cells(Step step) {
    return List.of(
        step.newest().hasData() ? step.newest().node().name() : "nothing",
        names(step.sources().stream().skip(1).filter(Source::hasData)),
        names(step.sources().stream().filter(source -> !source.hasData())),
        String.join(",", step.absent()));
  }

  private static String names(Stream<Source> sources) {
    return sources.map(source -> source.node().name()).sorted().collect(joining(","));
  }
}

package io.viewq.cli.operate;

import static java.util.Comparator.reverseOrder;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.viewq.admin.nodes.RecoveryPlan;
import io.viewq.admin.nodes.RecoveryPlan.Source;
import io.viewq.admin.nodes.RecoveryPlan.Step;
import io.viewq.cli.text.Table;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Topology;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Prints a recovery's plan, and what follows it, for people. */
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

  /** Prints the steps of "Checking the floor" in docs/operating/recovery.md, in short. */
  static void printNextSteps(Topology map, List<Integer> quarantined, PrintWriter out) {
    out.printf(
        """

        What is left to do, as an admin (see 'Checking the floor' in docs/operating/recovery.md):
        1. Stop the robots of those groups' zones, and compare the tasks with the floor.
        2. Complete the held tasks that were done, with the tokens that 'viewq worker' shows. Do not
           cancel a task that was done: that would cancel its later steps too.
        3. Release the held tasks that nobody has, and enqueue again what is missing.
        4. With the robots still stopped, run %s.
        5. Claim each other task that was done by its id, and complete it. Then start the robots.
        6. Start or replace the nodes that 'viewq status' shows as missing.
        """,
        resumeCommands(map, quarantined));
  }

  /** A site whose old nodes are not fenced needs a word of its own, before any wider resume. */
  private static String resumeCommands(Topology map, List<Integer> quarantined) {
    return quarantined.stream()
        .map(group -> Fences.unfencedSiteOf(map, group).orElse(""))
        .distinct()
        .sorted(reverseOrder())
        .map(
            site ->
                site.isEmpty()
                    ? "'viewq resume'"
                    : "'viewq resume --site %s --old-nodes-stopped' once its old nodes are stopped"
                        .formatted(site))
        .collect(joining(", and "));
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

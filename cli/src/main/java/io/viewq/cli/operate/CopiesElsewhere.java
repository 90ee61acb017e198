package io.viewq.cli.operate;

import static java.util.Objects.requireNonNull;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.HeldCopies;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.RecoveryPlan;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import java.io.PrintWriter;
import java.util.List;

/**
 * The standbys' copies and the promotions' old data. A recovery looks at neither, though they may
 * be further on than the disks that are left.
 */
record CopiesElsewhere(RecoveryPlan plan) {
  void hintAtStandbys(PrintWriter out) {
    for (Site site : Standbys.fedSitesOf(plan.map())) {
      if (plan.health().waiting().stream()
          .anyMatch(it -> Standbys.covers(plan.map(), site.name(), it.group()))) {
        out.printf(
            "The standby of %s may have more than its own nodes: see 'viewq standby promote %1$s --to %s --dry-run'.%n",
            site.name(), hostOf(site));
      }
    }
  }

  /**
   * Refuses to begin a group empty whose old data is in reach. A gap lists only what followed the
   * promotion, so it would omit those tasks, and the discard would delete their last copy.
   */
  void requireNoOldDataPassedOver(Nodes nodes) {
    Topology map = plan.map();
    for (Site site : Standbys.sitesOf(map)) {
      List<Integer> emptied =
          Standbys.groupsOf(map, site.name()).stream()
              .filter(plan.withoutData()::contains)
              .toList();
      if (emptied.isEmpty() || !Fences.keepsOldData(map, site.name())) {
        continue;
      }
      HeldCopies copies = copiesAt(hostOf(site), nodes);
      List<Integer> kept =
          emptied.stream()
              .filter(
                  group ->
                      SplitLineage.of(map, group).line().stream()
                          .anyMatch(it -> !copies.of(it).isEmpty()))
              .toList();
      if (!kept.isEmpty()) {
        throw new CommandException(
            ExitCode.REFUSED,
            "%s would begin empty, though the nodes of %s have the tasks from before %s was promoted, so nothing was changed. Go on from those with 'viewq standby promote %3$s --to %2$s', or give them up with 'viewq standby remove %3$s --force'"
                .formatted(plan.describe(kept), hostOf(site), site.name()));
      }
    }
  }

  private HeldCopies copiesAt(String place, Nodes nodes) {
    List<String> running = plan.health().running();
    return HeldCopies.at(
        plan.map().nodes().stream()
            .filter(it -> it.site().equals(place))
            .map(Member::node)
            .filter(it -> running.contains(it.toString()))
            .toList(),
        nodes);
  }

  private static String hostOf(Site site) {
    return requireNonNull(site.standby()).host();
  }
}

package io.viewq.cli.operate;

import static java.util.Objects.requireNonNull;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.RecoveryPlan;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Site;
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
   * Refuses to begin a promoted group empty. A gap lists only what followed the promotion, so it
   * would omit the earlier tasks, and the discard would delete their last copy.
   */
  void requireNoOldDataPassedOver() {
    Topology map = plan.map();
    for (Site site : Standbys.sitesOf(map)) {
      List<Integer> emptied =
          Standbys.groupsOf(map, site.name()).stream()
              .filter(it -> plan.withoutData().contains(it) && !map.group(it).owesEra())
              .toList();
      if (!emptied.isEmpty() && Fences.keepsOldData(map, site.name())) {
        throw new CommandException(
            ExitCode.REFUSED,
            "%s would begin empty, though the nodes of %s may have the tasks from before %s was promoted, so nothing was changed. Start those, and go on from them with 'viewq standby promote %3$s --to %2$s'. Only if they are lost too, give them up with 'viewq standby remove %3$s --force'%4$s"
                .formatted(
                    plan.describe(emptied),
                    hostOf(site),
                    site.name(),
                    plan.health().directory().serves()
                        ? ""
                        : ". Both need the directory, so first run 'viewq cluster recover'"));
      }
    }
  }

  private static String hostOf(Site site) {
    return requireNonNull(site.standby()).host();
  }
}

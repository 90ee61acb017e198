package io.viewq.cli.operate;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.text.Terminal;
import io.viewq.cluster.topology.EraGrant;
import io.viewq.cluster.topology.Majority;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;

/**
 * Takes a cluster to the level at which groups can be recovered. Below it a recovered group would
 * not be quarantined, since its replicas must apply entries as release 0.4.0 does.
 */
public record LevelForRecovery(Health health) {
  /**
   * Says what the operator is about to accept, or throws if a running node is too old, or a group
   * that is not being given up has most of its nodes away.
   *
   * @param lostSite the site whose disks the command gives up, or empty
   * @param waivesAbsent whether the operator has given {@code --without-absent-groups}
   */
  public void explain(String lostSite, boolean waivesAbsent, PrintWriter out) {
    if (health.level() >= EraGrant.LEVEL) {
      return;
    }
    List<String> upgraded = health.nodesWhose(it -> it.highestLevel() >= EraGrant.LEVEL);
    List<String> older = health.running().stream().filter(it -> !upgraded.contains(it)).toList();
    if (!older.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "a recovery needs level %d, which the release on %s lacks, so nothing was changed. Start viewq %s there, and run this again. If they then still run 0.4.0, for data from before level 2, use 'viewq 0.4.0 recover'."
              .formatted(EraGrant.LEVEL, String.join(", ", older), Program.CURRENT.version()));
    }
    List<Integer> absent = groupsThatAreAway(lostSite);
    if (!absent.isEmpty() && !waivesAbsent) {
      throw new CommandException(
          ExitCode.REFUSED,
          "a recovery needs level %d, but most nodes of groups %s are away, and cannot start at that level if their data is from before level 2. So nothing was changed. Start those nodes, and run this again. If that cannot wait, add --without-absent-groups: they keep their data, and may need a further step, which their logs then name."
              .formatted(EraGrant.LEVEL, Terminal.ranges(absent)));
    }
    out.printf(
        """
        The cluster first goes from level %d to %d, and no node can go back after that. A missing
        node that still has an earlier release is refused, and learns nothing, until it is upgraded.

        """,
        health.level(), EraGrant.LEVEL);
  }

  private List<Integer> groupsThatAreAway(String lostSite) {
    List<String> away =
        health.nodes().stream()
            .filter(it -> !it.answered())
            .filter(it -> lostSite.isEmpty() || !health.siteOf(it).equals(lostSite))
            .map(Health.Node::node)
            .toList();
    return health.waiting().stream()
        .filter(
            group -> {
              int seats = group.ready().size() + group.notReady().size();
              return Majority.spare(seats - (int) away.stream().filter(group::isOn).count(), seats)
                  < 0;
            })
        .map(Health.Group::group)
        .toList();
  }

  /** The directory must serve. */
  public void raise(DirectoryClient directory) throws IOException, InterruptedException {
    if (health.level() >= EraGrant.LEVEL) {
      return;
    }
    try {
      directory.propose(
          new Proposal(new MapChange.Upgrade(List.of()), /* dryRun= */ false, /* force= */ true));
    } catch (DirectoryClient.Refusal | ClusterException e) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the level has not risen, so no zone's group was recovered: " + e.getMessage());
    }
  }
}

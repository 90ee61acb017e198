package io.viewq.cli.operate;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Health;
import io.viewq.cluster.topology.EraGrant;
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
  /** Says what the operator is about to accept, or throws if a running node is too old. */
  public void explain(PrintWriter out) {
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
    out.printf(
        """
        The cluster first goes from level %d to %d, and no node can go back after that. A missing
        node that still has an earlier release is refused, and learns nothing, until it is upgraded.

        """,
        health.level(), EraGrant.LEVEL);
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

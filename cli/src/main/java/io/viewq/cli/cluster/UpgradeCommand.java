package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.LevelSpread;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code viewq cluster upgrade}. */
@Command(
    name = "upgrade",
    description =
        "Turns a release's new formats and verbs on, once every node runs it. No node can go back after that.")
final class UpgradeCommand extends DirectoryCommand {
  private static final String ABOUT_OLD_DATA =
      "A node with data from before level 2 runs 0.4.0 until that level is reached, and then needs another restart";

  /**
   * What {@code --json} prints.
   *
   * @param highestLevel this release's. Below it, each node has yet to be restarted for another
   *     step
   * @param unconfirmed the nodes that have yet to show that they have the level
   */
  private record Result(int formerLevel, int level, int highestLevel, List<String> unconfirmed) {
    Result(int formerLevel, int level, List<String> unconfirmed) {
      this(formerLevel, level, Program.CURRENT.highestLevel(), unconfirmed);
    }
  }

  @Option(names = "--dry-run", description = "Only check that every node is ready for it.")
  private boolean dryRun;

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    Proposal proposal = Proposal.of(new MapChange.Upgrade(List.of()));
    int former = MapCommands.newest(directory).level();
    int planned = plannedLevel(directory, proposal);
    if (planned == former && planned < Program.CURRENT.highestLevel()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "the cluster stays at level %s, since its nodes do not run viewq %s yet. Upgrade them one at a time, and run this again. %s"
              .formatted(former, Program.CURRENT.version(), ABOUT_OLD_DATA));
    }
    if (dryRun) {
      output.print(
          new Result(former, planned, List.of()), out -> out.println(describe(former, planned)));
      return;
    }
    MapPage made = commit(directory, proposal);
    int level = made.map().level();
    updateMaps(made);
    List<String> unconfirmed =
        reached.tunnel().isEmpty() ? LevelSpread.nodesBelow(level, reached) : List.of();
    if (!unconfirmed.isEmpty()) {
      output.warn(
          "some replicas on %s have yet to show that they have the level. They follow by themselves once they run and are in reach"
              .formatted(MapText.list(unconfirmed)));
    }
    output.print(
        new Result(former, level, unconfirmed), out -> out.println(describe(former, level)));
  }

  private static int plannedLevel(DirectoryClient directory, Proposal proposal)
      throws IOException, InterruptedException {
    try {
      return directory.propose(proposal.asDryRun()).map().level();
    } catch (DirectoryClient.Refusal e) {
      if (e.isNotUnderstood()) {
        throw new CommandException(
            ExitCode.REFUSED,
            "the nodes run a release before 0.3.0, which has no levels. Stop all of them, and start them on the new one");
      }
      if (!e.isDenial()) {
        throw new CommandException(ExitCode.REFUSED, e.getMessage() + ". " + ABOUT_OLD_DATA);
      }
      throw e;
    }
  }

  private String describe(int former, int level) {
    if (level == former) {
      return "The cluster is at level %s already, the highest of viewq %s. Nothing was changed."
          .formatted(level, Program.CURRENT.version());
    }
    String outcome =
        dryRun
            ? "Every node is ready to go from level %s to %s. Nothing was changed."
                .formatted(former, level)
            : "The cluster has gone from level %s to %s. No node can go back now."
                .formatted(former, level);
    return level == Program.CURRENT.highestLevel()
        ? outcome
        : "%s%nThat is the first of two steps, in which the nodes run an earlier release. After it, restart them on viewq %s, one at a time, and run this again for level %s."
            .formatted(outcome, Program.CURRENT.version(), Program.CURRENT.highestLevel());
  }
}

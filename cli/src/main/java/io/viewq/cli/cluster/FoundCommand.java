package io.viewq.cli.cluster;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.text.Terminal;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code viewq cluster found}. */
@Command(
    name = "found",
    description = {
      "Lets running nodes begin a new cluster though their files are over a day old.",
      "Use it only for a cluster that has never served."
    })
final class FoundCommand extends DirectoryCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(250);

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    Topology map = directory.map(0).map();
    if (map.isPublished()) {
      requireServing(directory);
      conclude(map, "The cluster has been founded already, so nothing was changed.");
      return;
    }
    List<Member> founders = MapCommands.keepers(map);
    Instant deadline = Instant.now().plus(PATIENCE);
    while (!permitAtAll(directory, founders)) {
      if (Instant.now().isAfter(deadline)) {
        for (Member founder : founders) {
          String role = directory.roleAt(founder.address());
          output.progress().println(founder.node() + ": " + Terminal.escape(role));
        }
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "the cluster has not begun, for the reasons above. Nodes that run keep the word for a day, and begin once nothing else stands in the way");
      }
      Thread.sleep(POLL);
    }
    conclude(
        directory.map(map.version() + 1).map(),
        "The cluster has been founded. 'viewq status' shows when its groups serve.");
  }

  /** The map may come from old files, and success would say that the cluster runs. */
  private static void requireServing(DirectoryClient directory)
      throws IOException, InterruptedException {
    try {
      var _ = MapCommands.newest(directory);
    } catch (ClusterException _) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "this cluster has served before, so it is not founded again, but its directory gives no answer. 'viewq status' says what that waits for");
    }
  }

  /** Returns whether any of them says that the cluster has been founded. */
  private static boolean permitAtAll(DirectoryClient directory, List<Member> founders)
      throws IOException, InterruptedException {
    for (Member founder : founders) {
      if (directory.permitFoundingAt(founder.address())) {
        return true;
      }
    }
    return false;
  }
}

package io.viewq.cli.cluster;

import io.viewq.cli.CommandException;
import io.viewq.cli.ExitCode;
import io.viewq.cli.text.Table;
import io.viewq.fleet.cluster.DirectoryClient;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.MapPage;
import io.viewq.server.topology.Member;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import io.viewq.server.topology.TopologyJson;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that look after the map without changing it. */
final class MapCommands {
  private MapCommands() {}

  @Command(
      name = "show",
      description =
          "Shows the nodes, their racks and replicas, the moves under way and the directory.")
  static final class ShowCommand extends DirectoryCommand {
    @Option(names = "--json", description = "Print the whole map as JSON.")
    private boolean json;

    @Override
    void run(DirectoryClient directory) throws IOException, InterruptedException {
      MapPage page = directory.map(0);
      if (json) {
        out().println(TopologyJson.MAPPER.writeValueAsString(page));
        return;
      }
      out()
          .printf(
              "Version %d of the map. %s%n%n", page.map().version(), MapText.progress(page.map()));
      MapText.nodes(out(), page.map());
      MapText.moves(out(), page.map());
      Table table = new Table("DIRECTORY", "ROLE");
      for (Member member : keepers(page.map())) {
        table.row(member.node(), directory.roleAt(member.address()));
      }
      out().println();
      table.print(out());
    }
  }

  @Command(name = "wait", description = "Shows the moves' progress until all are over.")
  static final class WaitCommand extends DirectoryCommand {
    @Override
    void run(DirectoryClient directory) throws IOException, InterruptedException {
      // A node's own copy might lack the last change, but the answer to an empty one cannot.
      MapPage newest = directory.propose(Proposal.of(new Change.Drain(List.of())));
      awaitSettled(directory, newest.map().version());
    }
  }

  @Command(
      name = "recover",
      description = "Restarts a directory that has lost most of its disks. It touches no task.")
  static final class RecoverCommand extends DirectoryCommand {
    @Override
    void run(DirectoryClient directory) throws IOException, InterruptedException {
      for (Member member : keepers(directory.map(0).map())) {
        if (directory.recoverAt(member.address())) {
          out().println(member.node() + " is recovering the directory.");
          return;
        }
      }
      throw new CommandException(
          ExitCode.REFUSED,
          "the directory is serving, or most of its nodes are not running; 'viewq cluster show' says which");
    }
  }

  private static List<Member> keepers(Topology map) {
    return map.groups().getLast().replicas().stream()
        .flatMap(node -> map.find(node).stream())
        .toList();
  }
}

package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.map.FiledMaps;
import io.viewq.admin.nodes.ZoneLoad;
import io.viewq.cli.operate.AbsentGroups;
import io.viewq.cli.text.Table;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ObjectNode;

/** The commands that look after the map without changing it. */
final class MapCommands {
  private MapCommands() {}

  @Command(
      name = "show",
      description =
          "Shows the nodes, their racks and replicas, the moves under way and the directory.")
  static final class ShowCommand extends DirectoryCommand {
    @Override
    void run(DirectoryClient directory) throws IOException, InterruptedException {
      MapPage page = directory.map(0);
      Topology map = page.map();
      Table roles = new Table("DIRECTORY", "ROLE");
      for (Member member : keepers(map)) {
        roles.row(
            member.node(),
            reached.tunnel().isEmpty()
                ? directory.roleAt(member.address())
                : "not asked, since %s is beyond this command's reach".formatted(member.address()));
      }
      List<ZoneLoad.Crowded> crowded =
          reached.tunnel().isEmpty() ? ZoneLoad.crowdedAmong(ZoneLoad.allIn(reached)) : List.of();
      ObjectNode json = TopologyJson.MAPPER.valueToTree(page);
      if (!crowded.isEmpty()) {
        json.set("crowded_zones", TopologyJson.MAPPER.valueToTree(crowded));
      }
      output.print(
          json,
          out -> {
            print(out, map, roles);
            advise(out, crowded);
          });
    }

    private static void advise(PrintWriter out, List<ZoneLoad.Crowded> crowded) {
      if (!crowded.isEmpty()) {
        out.printf(
            "%nThese zones are busy, and hold up others. Give each a group of its own: viewq zone move ZONE%n");
        Table table = new Table("ZONE", "GROUP", "WRITES/S", "OTHERS-WRITES/S");
        crowded.forEach(
            it ->
                table.row(it.zone(), it.group(), it.writesPerSecond(), it.othersWritesPerSecond()));
        table.print(out);
      }
    }

    private static void print(PrintWriter out, Topology map, Table roles) {
      out.printf("Version %d of the map. %s%n%n", map.version(), MapText.progress(map));
      MapText.nodes(out, map);
      if (!map.splits().isEmpty()) {
        out.println();
        MapText.splits(out, map);
      }
      MapText.moves(out, map);
      out.println();
      roles.print(out);
    }
  }

  @Command(name = "wait", description = "Shows the moves' progress until all are over.")
  static final class WaitCommand extends DirectoryCommand {
    @Override
    void run(DirectoryClient directory) throws IOException, InterruptedException {
      Topology settled = awaitSettled(directory, newest(directory).version());
      conclude(settled, MapText.settled(settled));
    }
  }

  @Command(
      name = "recover",
      description = "Restarts a directory that has lost most of its disks. It touches no task.")
  static final class RecoverCommand extends DirectoryCommand {
    @Mixin private final AbsentGroups absentGroups = new AbsentGroups();

    @Override
    void run(DirectoryClient directory) throws IOException, InterruptedException {
      reached.requireNoTunnel("A recovery must ask each of the directory's nodes");
      absentGroups.requireConsent(reached, output.progress());
      FiledMaps filed =
          FiledMaps.of(cluster.directory(), reached.map().getClusterId(), output::warn);
      String refusal = "";
      Topology known = directory.map(0).map();
      filed.describeDisputed(known).ifPresent(output::warn);
      filed.leaveForRecovery(directory, known);
      for (Member member : keepers(known)) {
        DirectoryClient.Recovery answer = directory.recoverAt(member.address());
        if (answer.hasBegun()) {
          noteChange();
          output.progress().println(member.node() + " is recovering the directory.");
          Topology map = filed.remind(directory, newest(directory));
          conclude(
              map,
              "It serves again, with version %d of the map. If some nodes are not running, repeat any drain, removal or revocation that was made just before the failure."
                  .formatted(map.version()));
          return;
        }
        refusal = answer.refusal().isEmpty() ? refusal : answer.refusal();
      }
      if (refusal.isEmpty() && filed.knowMoreThan(known)) {
        // An earlier run was interrupted, or had older files.
        Topology reminded = filed.remind(directory, known);
        if (filed.knowMoreThan(reminded)) {
          throw new CommandException(
              ExitCode.UNAVAILABLE,
              "the directory still lacks groups or nodes that the maps under --cluster know of");
        }
        conclude(reminded, "The directory has what the maps under --cluster know.");
        return;
      }
      throw new CommandException(
          ExitCode.REFUSED,
          refusal.isEmpty()
              ? "the directory is serving, or most of its nodes are not running; 'viewq cluster show' says which"
              : "the directory cannot begin again: " + refusal);
    }
  }

  /** A node's own copy might lack the last change, but the answer to an empty one cannot. */
  static Topology newest(DirectoryClient directory) throws IOException, InterruptedException {
    return directory.propose(Proposal.of(new MapChange.Drain(List.of()))).map();
  }

  static List<Member> keepers(Topology map) {
    return map.directoryReplicas().stream().flatMap(node -> map.find(node).stream()).toList();
  }
}

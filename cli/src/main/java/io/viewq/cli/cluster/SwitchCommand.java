package io.viewq.cli.cluster;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.StandbyPage;
import io.viewq.admin.text.Terminal;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Switches;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq standby switch}. */
@Command(
    name = "switch",
    description =
        "Moves a serving site to its standby's host, or back, and loses nothing. The place that it leaves becomes the standby.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class SwitchCommand extends DirectoryCommand {
  /** What {@code --json} prints. */
  private record Result(String site, String servesAt, boolean changed) {}

  @Parameters(paramLabel = "SITE", converter = NotEmpty.class, description = "The site to move.")
  private String site;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "SITE",
      converter = NotEmpty.class,
      description = "Where it is to serve: its standby's host, or its own name for the way back.")
  private String to;

  @Option(names = "--dry-run", description = "Only check that it could begin.")
  private boolean dryRun;

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    Topology before = MapCommands.newest(directory);
    StandbyCommands.requireLevel(before);
    Proposal proposal = Proposal.of(new MapChange.SwitchSite(site, to));
    var _ = directory.propose(proposal.asDryRun());
    boolean isNews = !placeIn(before).equals(to);
    boolean isUnderWay = Switches.isUnderWay(before, site);
    if (!isNews && !isUnderWay) {
      say(
          before,
          /* changed= */ false,
          "%s serves at %s. Nothing was changed.".formatted(site, to));
      return;
    } else if (!isUnderWay) {
      requireCurrentStandby(before); // One that is turned back may be stuck for want of that.
    }
    if (dryRun) {
      say(
          before,
          /* changed= */ false,
          "The %d groups of %s %s to %s, one at a time. Nothing was changed."
              .formatted(
                  Standbys.groupsOf(before, site).size(),
                  site,
                  isNews ? "would move" : "are moving",
                  to));
      return;
    }
    MapPage made = commit(directory, proposal);
    updateMaps(made);
    Topology after =
        awaitSettled(
            directory,
            made.map().version(),
            map -> !placeIn(map).equals(to) || Switches.groupsToMove(map, site).isEmpty());
    if (!placeIn(after).equals(to)) {
      throw new CommandException(
          ExitCode.FAILED, "a later change has sent %s to %s".formatted(site, placeIn(after)));
    }
    say(
        after,
        /* changed= */ true,
        "%s serves at %s.".formatted(site, to)
            + Standbys.of(after, site)
                .map(it -> " Its standby is at " + it.host() + ".")
                .orElse(""));
  }

  /** Each keeper is about to be a replica, and one that lags would hold up all the groups. */
  private void requireCurrentStandby(Topology map) {
    StandbyHealth standby;
    try (Nodes nodes = Nodes.of(reached)) {
      standby =
          StandbyPage.askFor(nodes, output::warn).standbys().stream()
              .filter(it -> it.site().equals(site))
              .findFirst()
              .orElseThrow(
                  () ->
                      new CommandException(
                          ExitCode.UNAVAILABLE,
                          "no node said how the standby stands, so nothing was changed"));
    }
    // A former keeper, which may be dead, gets no seat.
    List<String> heirs =
        Standbys.of(map, site).orElseThrow().nodes().stream().map(NodeId::toString).toList();
    List<StandbyHealth.Keeper> lagging =
        standby.keepers().stream()
            .filter(it -> heirs.contains(it.node()) && it.state() != StandbyHealth.State.CURRENT)
            .toList();
    if (!lagging.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "a switch needs every keeper within 5 s of %s (%s), so nothing was changed. See 'viewq status'. If it is lost, use 'viewq standby promote'"
              .formatted(
                  site,
                  lagging.stream()
                      .map(
                          it ->
                              it.node()
                                  + ": "
                                  + (it.problem().isEmpty()
                                      ? Terminal.word(it.state())
                                      : it.problem()))
                      .collect(joining(", "))));
    }
  }

  private String placeIn(Topology map) {
    return map.site(site).orElseThrow().place();
  }

  private void say(Topology map, boolean changed, String words) {
    output.print(new Result(site, placeIn(map), changed), out -> out.println(words));
  }
}

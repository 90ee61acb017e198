package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq standby discard}. */
@Command(
    name = "discard",
    description = "Deletes a promoted site's old data. Its old nodes then keep its standby.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class DiscardCommand extends DirectoryCommand {
  /** What {@code --json} prints. */
  private record Result(String site, boolean changed) {}

  @Parameters(paramLabel = "SITE", converter = NotEmpty.class, description = "The promoted site.")
  private String site;

  @Option(names = "--dry-run", description = "Only say what would be deleted.")
  private boolean dryRun;

  @Mixin private SiteLoss loss;

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    Topology map = MapCommands.newest(directory);
    StandbyCommands.requireSite(map, site);
    Fence fence = KeptPositions.fenceIn(map, site).orElse(null);
    if (fence == null) {
      say(/* changed= */ false, "%s has no old data. Nothing was changed.".formatted(site));
      return;
    }
    Proposal proposal = Proposal.of(new MapChange.DiscardOldData(site, fence.version()));
    var _ = directory.propose(proposal.asDryRun());
    Health health = SiteLoss.survey(reached);
    requireServing(fence, health);
    String risk =
        """
        The nodes of %s delete what they had of %s, with all that 'viewq standby gap' lists.
        The promotion can then no longer be undone.\
        """
            .formatted(fence.place(), site);
    if (dryRun) {
      say(/* changed= */ false, risk + " Nothing was changed.");
      return;
    }
    loss.accept(site, risk, health, directory, output.progress());
    updateMaps(commit(directory, proposal));
    say(
        /* changed= */ true,
        "The old data of %s is being deleted.".formatted(site)
            + Standbys.of(map, site)
                .map(
                    it ->
                        " Its standby at %s copies it anew. Once 'viewq status' shows that as current, 'viewq standby switch %s --to %1$s' leads there."
                            .formatted(it.host(), site))
                .orElse(""));
  }

  private void requireServing(Fence fence, Health health) {
    List<Integer> waiting =
        health.waiting().stream()
            .map(Health.Group::group)
            .filter(it -> fence.group(it).isPresent())
            .toList();
    if (!waiting.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s is not seen serving its groups %s, so the old data may be their last copy. Nothing was changed; see 'viewq status'"
              .formatted(site, Terminal.ranges(waiting)));
    }
  }

  private void say(boolean changed, String words) {
    output.print(new Result(site, changed), out -> out.println(words));
  }
}

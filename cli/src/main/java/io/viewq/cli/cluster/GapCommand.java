package io.viewq.cli.cluster;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.OldGroup;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.cluster.GapList.Conflict;
import io.viewq.cli.options.NotEmpty;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq standby gap}. It prints each event as it comes, so a long gap takes no memory. */
@Command(
    name = "gap",
    description = "Lists what a promoted site's old nodes did that its standby did not have.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class GapCommand extends DirectoryCommand {
  /**
   * The last line that {@code --json} prints.
   *
   * @param doubts why the list may lack something
   */
  private record Summary(
      @JsonUnwrapped KeptPositions kept,
      long events,
      long maybe,
      long completed,
      long stopped,
      long held,
      long missing,
      List<String> files,
      List<String> doubts) {}

  @Parameters(paramLabel = "SITE", converter = NotEmpty.class, description = "The promoted site.")
  private String site;

  @Option(
      names = "--export",
      paramLabel = "DIR",
      converter = NotEmpty.class,
      description = "Write the unfinished tasks that only the old nodes have, for 'viewq import'.")
  private Optional<String> exportTo;

  @Option(names = "--dry-run", description = "Write no files.")
  private boolean dryRun;

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    Optional<GapExport> export = exportTo.map(Path::of).map(GapExport::new).filter(_ -> !dryRun);
    Topology map = MapCommands.newest(directory);
    Fence fence = requireFence(map);
    reached.requireNoTunnel("It must ask the site's old nodes");
    Summary summary;
    try (ViewqClient client = cluster.client();
        Nodes nodes = Nodes.of(reached);
        var _ = export.orElse(null)) {
      KeptPositions kept = KeptPositions.of(map, site, SiteQueues.of(client, map, site).queues());
      output.printWords(
          out -> {
            kept.print(out);
            out.println();
          });
      GapList list = new GapList(client, output, export);
      List<OldGroup> groups = OldGroup.allOf(fence, map, nodes);
      for (OldGroup group : groups) {
        group.read(export.isPresent(), list);
      }
      List<Path> files = export.isPresent() ? export.get().finish() : List.of();
      summary =
          new Summary(
              kept,
              list.events(),
              list.unsure(),
              list.count(Conflict.COMPLETED),
              list.count(Conflict.STOPPED),
              list.count(Conflict.HELD),
              list.count(Conflict.MISSING),
              files.stream().map(Path::toString).toList(),
              doubtsAbout(groups, map));
    }
    output.print(summary, out -> print(summary, out));
    if (!summary.doubts().isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE, "more may be missing: " + String.join("; ", summary.doubts()));
    }
  }

  private Fence requireFence(Topology map) {
    StandbyCommands.requireSite(map, site);
    Fence fence =
        KeptPositions.fenceIn(map, site)
            .orElseThrow(
                () ->
                    new CommandException(
                        ExitCode.REFUSED,
                        "%s has not been promoted, or its old data has been discarded"
                            .formatted(site)));
    if (fence.groups().stream().anyMatch(it -> it.keptTo() == Fence.UNKNOWN)) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the promotion of %s is unfinished; run 'viewq standby promote %1$s --to %s' again"
              .formatted(site, map.site(site).orElseThrow().place()));
    }
    return fence;
  }

  private static List<String> doubtsAbout(List<OldGroup> groups, Topology map) {
    Map<String, List<Integer>> byDoubt = new LinkedHashMap<>();
    for (OldGroup group : groups) {
      int number = group.number();
      boolean hasListedParent =
          map.splitOf(number)
              .filter(split -> groups.stream().anyMatch(it -> it.number() == split.parent()))
              .isPresent();
      group
          .doubt(hasListedParent)
          .ifPresent(it -> byDoubt.computeIfAbsent(it, _ -> new ArrayList<>()).add(number));
    }
    return byDoubt.entrySet().stream()
        .map(it -> "in groups %s, %s".formatted(Terminal.ranges(it.getValue()), it.getKey()))
        .toList();
  }

  private void print(Summary summary, PrintWriter out) {
    if (summary.events() == 0) {
      out.println(
          summary.doubts().isEmpty()
              ? "The old nodes changed no task after those positions."
              : "No later event was found.");
      return;
    }
    out.printf(
        """

        Events after those positions: %d. Marked 'maybe', which no client may have been told of: %d.
        conflict=completed %d  Done there, and unfinished here. Complete them before robots start, and do not cancel them: see docs/operating/losing-a-site.md.
        conflict=stopped   %d  Cancelled or dead there, and would run here.
        conflict=held      %d  Held when the old side stopped. Devices may be carrying them out.
        conflict=missing   %d  Unfinished there, and not here.%s
        Changes of queues' and locks' settings are not listed.
        """,
        summary.events(),
        summary.maybe(),
        summary.completed(),
        summary.stopped(),
        summary.held(),
        summary.missing(),
        summary.files().isEmpty() && summary.missing() > 0 ? " --export DIR writes them." : "");
    summary.files().forEach(file -> out.println("  " + Terminal.escape(file)));
    if (!summary.files().isEmpty()) {
      out.println(
          "Cancel the stopped tasks first. Then 'viewq import --reopen-cancelled' these, the blocked ones last. It refuses a task until you take its \"state\" out.");
    }
  }
}
